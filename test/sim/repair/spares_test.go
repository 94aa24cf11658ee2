package repair_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// A stripe has eight fragments in each site, counting its spares, so a rack has at most two of those.
const sparedSites = "--nodes-per-site 12 --racks-per-site 4 --fragments-per-site 4 --gateways-per-site 1 --dead-after 3s --spares 2"

func TestARackAndANodeCostTheLinksNothingWithSpares(t *testing.T) {
	labtest.Simulate(t, sparedSites+" --copies-up-to 0 --pack-up-to 0", func(t *testing.T, c *labtest.Cluster) {
		c.Fill(24e6, load.Sizes{Large: 1e6})
		c.SparesReady()
		dying := rackAndNode(c, "a")
		c.Lab("destroy", dying...)
		c.AwaitState("dead", dying...)
		r := c.Healed().Repair
		if r.PlannedCrossSiteBytes < r.RebuiltBytes/10 {
			t.Fatalf("the links would hardly have been needed without spares: %+v", r.Totals)
		}
		if r.FromSparesBytes*3 < r.PlannedCrossSiteBytes*9/10 {
			t.Errorf("each byte from a spare saves three between sites, but the status has %+v", r.Totals)
		}
		fixture.AtMost(t, "bytes between sites for each byte rebuilt", fixture.PerRebuilt(r.Totals, r.CrossSiteBytes), 0.005)
		c.VerifyAtTolerance("a")
	})
}

// That is beyond the promised tolerance. Afterwards the ledgers are erased too, so the catalog must come from its log on the nodes.
func TestSparesOutlastASiteARackAndANode(t *testing.T) {
	for name, test := range map[string]struct {
		flags  string
		atOnce bool // the erased processes start again before anything is dead
	}{
		"that stay away":         {},
		"that start again empty": {atOnce: true},
		"with a coded log":       {flags: " --copies-up-to 0 --pack-up-to 0"}, // which loses its end, until a ledger has stored that again
	} {
		t.Run(name, func(t *testing.T) {
			labtest.Simulate(t, sparedSites+test.flags, func(t *testing.T, c *labtest.Cluster) {
				c.Fill(24e6, load.Sizes{Large: 1.5e6, SmallShare: 0.5})
				c.SparesReady()
				erased, left := slices.Concat(labtest.Names(c.Processes("", "d")), rackAndNode(c, "b")), c.At("a", "b", "c")
				deleted := c.Stored[:8] // so the end of the log has no spares
				c.Must(left.DeleteAll(t.Context(), deleted, load.Batch{Workers: 1}).Err())
				c.Stored = c.Stored[len(deleted):]
				c.Lab("destroy", erased...)
				if !test.atOnce {
					if left.GetAll(t.Context(), c.Stored, labtest.Batch).Err() == nil {
						t.Fatal("every object can be read without spares")
					}
					c.Eventually("every object is back", func() error { return left.GetAll(t.Context(), c.Stored, labtest.Batch).Err() })
					c.FillAt(left, 3e6, labtest.Mixed)
				}
				c.Lab("start", erased...)
				c.Await("healthy", func(s *report.Status) bool {
					if len(s.Check.Unreadable) > 0 {
						t.Fatalf("the status calls objects lost: %v", s.Check.Unreadable)
					}
					return s.Healthy
				})
				c.Verify(c.Clients)

				ledgers := labtest.Names(c.Processes("ledger", ""))
				c.Lab("destroy", ledgers...)
				c.Lab("start", ledgers...)
				c.Healed()
				if back := left.GetAll(t.Context(), deleted, labtest.Batch); back.Summary().Failed != len(deleted) {
					t.Error("a deleted object is back")
				}
				c.VerifyAtTolerance("d")
			})
		})
	}
}

// rackAndNode picks the node with which a site's first rack has three fragments of the most coded volumes.
func rackAndNode(c *labtest.Cluster, site string) []string {
	rack, unwritten, thirds := c.Rack(site, 0), c.Unwritten(), make(map[string]int)
	volumes := c.Map().Volumes
	for _, id := range slices.Sorted(maps.Keys(volumes)) {
		holders := c.Holders(id, site)
		others := slices.DeleteFunc(slices.Clone(holders), func(name string) bool { return slices.Contains(rack, name) })
		for _, name := range others {
			if !volumes[id].Shape.Whole() && !slices.Contains(unwritten, id) && len(others) == len(holders)-2 {
				thirds[name]++
			}
		}
	}
	return append(rack, slices.MaxFunc(c.Nodes(site), func(a, b string) int { return thirds[a] - thirds[b] }))
}

// While a batch waits for the network the disks are free, so the wait must not make its rest longer.
func TestLateNodesDoNotMultiplyTheRestsBetweenSpares(t *testing.T) {
	labtest.Simulate(t, sparedSites+" --copies-up-to 0 --pack-up-to 0 --disk hdd", func(t *testing.T, c *labtest.Cluster) {
		const delay = 200 * time.Millisecond
		c.Run("repair", "pause")
		c.Fill(48e6, load.Sizes{Large: 1e6})
		c.Lab("slow", append(c.Nodes(""), "--by", delay.String())...)
		reads := c.Clients.Start(t.Context(), load.Mix{Seed: 1, ReadRate: 20, Objects: c.Stored, Range: labtest.Ranges})
		time.Sleep(5 * time.Second) // for the healers to hear that clients use the disks
		began := time.Now()
		c.Run("repair", "resume")
		volumes := c.SparesReady().Sites[0].Volumes
		// A site this small visits one volume at a time. A visit is two lists, an order, its reads and its delivery, and each is late both ways.
		fixture.AtMost(t, "delays for each volume", time.Since(began).Seconds()/delay.Seconds()/float64(volumes), 12)
		c.Must(reads.Stop().Err())
	})
}
