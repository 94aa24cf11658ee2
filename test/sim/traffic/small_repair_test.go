package traffic_test

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// Promise 5 names no least size of object. With copies_up_to: 0, small ones are coded like any other. These have fragments of about 350 bytes.
// The same disk is emptied again when its volumes have many more stripes, so the difference leaves out what each volume costs.
// As in `bench faults`, etcd's bytes are left out. They go by the volumes, of which each repair opens more, and not by the stripes.
func TestRepairOfSmallCodedObjectsKeepsPromise5(t *testing.T) {
	flags := "--profile mbr --copies-up-to 0 --nodes-per-site 4 --racks-per-site 4 --fragments-per-site 4 --gateways-per-site 1" +
		" --node-capacity 64GiB --audit-every 1000h --scrub-rate 0"
	labtest.Simulate(t, flags, func(t *testing.T, c *labtest.Cluster) {
		const size, period = 3e3, 4 * time.Second
		node := c.Nodes(c.Sites[1])[0]
		meter := func() int64 { return c.Meter().Total - c.Sim.Network.Charged() }
		repair := func() (crossed, rebuilt int64) {
			before := c.Healed().Repair
			time.Sleep(period - time.Since(time.Now().Truncate(period)))
			start := meter()
			c.Lab("destroy", node)
			c.Lab("start", node)
			time.Sleep(3 * time.Second) // with no status call: one costs as much as 30 of these stripes, and more after each repair
			end, after := meter(), c.Status()
			if !after.Healthy {
				t.Fatal("the repair has not ended")
			}
			rebuilt = after.Repair.RebuiltBytes - before.RebuiltBytes
			kept := max(0, rebuilt-(after.Repair.CrossSiteBytes-before.CrossSiteBytes)) // pieces that the gateway still had, from the last repair
			c.Note("%d bytes crossed, %d more would have, and %d were rebuilt", end-start, kept, rebuilt)
			return end - start + kept, rebuilt
		}
		c.Fill(100*size, load.Sizes{Large: size})
		repair() // opens the connections
		crossedFew, few := repair()
		c.Fill(3000*size, load.Sizes{Large: size})
		crossedMany, many := repair()
		const optimum = 1
		further := float64(crossedMany-crossedFew) / float64(many-few)
		fixture.AtMost(t, "cross-site bytes for each further byte rebuilt", further, 1.05*optimum+0.02)
	})
}

// The status counts only answers. The questions come on top.
func TestRepairOfAStripeWithoutProofsKeepsPromise5(t *testing.T) {
	flags := "--profile mbr --copies-up-to 32kB --nodes-per-site 4 --racks-per-site 4 --fragments-per-site 4 --gateways-per-site 1"
	labtest.Simulate(t, flags, func(t *testing.T, c *labtest.Cluster) {
		c.Stored = []load.Object{{Key: "old", Size: 40e3}}
		c.Must(c.Clients[0].Put(t.Context(), c.Stored[0]))
		c.Healed()
		f, fragment := dropProofs(t, c)

		lost := f.File.Node(f.Was.Nodes[0]).Name
		c.Lab("destroy", lost)
		c.Lab("start", lost)
		c.Await("it is rebuilt", func(s *report.Status) bool { return s.Healthy && s.Repair.RebuiltFragments > 0 })
		repair := c.Healed().Repair
		const optimum = 1 // and the log's segments are whole copies, which cost the links nothing
		fixture.AtMost(t, "cross-site bytes for each byte of the fragment", float64(repair.CrossSiteBytes)/float64(len(fragment)), 1.05*optimum+0.02)
	})
}

// Each of the six holders tests what it is sent against all the other sites' fragments. With a read for each, and one for the
// worker, the disks would move 25 bytes for each one rebuilt.
func TestASitesRebuildOfStripesWithoutProofsKeepsPromise5AndSharesItsReads(t *testing.T) {
	labtest.Simulate(t, smallSites+" --disk hdd", func(t *testing.T, c *labtest.Cluster) {
		c.Fill(24e6, load.Sizes{Large: 4e6})
		c.Healed()
		// A stripe is rewritten a fragment at a time. On slow disks, the cluster could meet it with two manifests, which no writer leaves.
		setDisks := func(factor float64) {
			for _, node := range c.Nodes("") {
				c.Sim.Disk(node).SetFactor(factor)
			}
		}
		setDisks(0)
		dropProofs(t, c)
		setDisks(1)
		keepsPromise5(t, c, 0, func() { fixture.SwapDisks(t, c, c.Nodes("a")...) })
		r := c.Healed().Repair.Totals
		fixture.AtMost(t, "bytes on disks for each byte rebuilt", fixture.PerRebuilt(r, r.DiskBytes), 21)
	})
}

// dropProofs makes all stripes ones that 0.1.0 could have written. It gives the last one's forger, and one of its fragments.
func dropProofs(t *testing.T, c *labtest.Cluster) (f *fixture.Forger, fragment []byte) {
	_, file := fixture.Stolen(c, "admin")
	for _, ref := range fixture.StoredStripes(t, c) {
		f = &fixture.Forger{Cluster: c, T: t, File: file, Victim: ref, Was: c.Map().Volumes[ref.Volume]}
		var err error
		f.Manifest, err = f.ManifestAt(0)
		c.Must(err)
		m, err := stripe.ParseManifest(f.Manifest)
		c.Must(err)
		m.Proofs = nil
		for p := range f.Was.Everywhere().All() {
			fragment, _ = f.CopyOn(p)
			f.ReplaceCopy(p, fragment, m)
		}
	}
	return f, fragment
}
