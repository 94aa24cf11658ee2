package test

import (
	"testing"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/labtest"
)

// The status counts only answers. The questions come on top.
func TestRepairOfAStripeWithoutProofsKeepsPromise5(t *testing.T) {
	bug.Known(t, "old_stripes_exceed_promise_5")
	flags := "--profile mbr --copies-up-to 0 --nodes-per-site 4 --racks-per-site 4 --fragments-per-site 4 --gateways-per-site 1"
	labtest.Simulate(t, flags, func(t *testing.T, c *labtest.Cluster) {
		c.Stored = []load.Object{{Key: "old", Size: 40e3}}
		c.Must(c.Clients[0].Put(t.Context(), c.Stored[0]))
		c.Healed()
		_, file := stolen(c, "admin")
		ref := storedStripes(t, c)[0]
		f := &forger{Cluster: c, t: t, file: file, victim: ref, was: c.Map().Volumes[ref.Volume]}
		var err error
		f.manifest, err = f.manifestAt(0)
		c.Must(err)
		m, err := stripe.ParseManifest(f.manifest)
		c.Must(err)
		m.Proofs = nil
		for p := range f.was.Everywhere().All() {
			data, _ := f.copyOn(p)
			f.replaceCopy(p, data, m)
		}

		lost := file.Node(f.was.Nodes[0]).Name
		c.Lab("destroy", lost)
		c.Lab("start", lost)
		c.Await("it is rebuilt", func(s *report.Status) bool { return s.Healthy && s.Repair.RebuiltFragments > 0 })
		repair := c.Healed().Repair
		const optimum = 1
		atMost(t, "cross-site bytes for each byte rebuilt", float64(repair.CrossSiteBytes)/float64(repair.RebuiltBytes), 1.05*optimum+0.02)
	})
}
