package replay_test

import (
	"slices"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/disktime"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// The end of the log is left as a failed write leaves it: on two nodes, in two sites. Then both copies rot.
func TestRotInASegmentThatWasPartlyStoredLetsEmptyLedgersOpen(t *testing.T) {
	labtest.Simulate(t, onRealFiles, func(t *testing.T, c *labtest.Cluster) {
		object, end := endWithADelete(t, c, 0)
		keptIn := make(map[stripe.ID][]topology.SiteID)
		fixture.FreeAsHealers(t, c, func(id stripe.ID, site topology.SiteID, _ code.Position) bool {
			if len(keptIn[id]) < 2 && !slices.Contains(keptIn[id], site) {
				keptIn[id] = append(keptIn[id], site)
				return false
			}
			return slices.ContainsFunc(end, func(f stripe.File) bool { return f.Ref.ID == id })
		})
		c.Lab("restart", gateways(c)...) // since none would remember a write that had failed
		rot(c, end)
		fixture.EraseMembers(c, "catalog")
		time.Sleep(30 * time.Second)
		if err := c.Clients[0].Get(t.Context(), object); load.StatusOf(err) == 503 {
			t.Errorf("two rotten nodes keep the catalog closed: %v", err)
		}
	})
}

// Once the healers have taken the new disks in, the nodes' lists are the same as in the test above.
func TestEmptyLedgersStayClosedIfTheEndOfTheLogIsPartlyErasedAndPartlyRotten(t *testing.T) {
	labtest.Simulate(t, onRealFiles, func(t *testing.T, c *labtest.Cluster) {
		deleted, end := endWithADelete(t, c, disktime.Turn) // so that its volume has nothing else to repair
		holders := holdersOfTheEnd(t, c)
		erased, healers := holders[1:len(holders)-1], labtest.Names(c.Processes("healer", ""))
		c.Lab("kill", healers...) // or they would record a gap
		rot(c, end)
		fixture.EraseMembers(c, "catalog")
		time.Sleep(20 * time.Second) // in which their reads have the nodes drop it
		c.Lab("destroy", erased...)
		c.Lab("restart", append(holders, healers...)...)
		time.Sleep(time.Minute) // for the healers
		if err := c.Clients[0].Get(t.Context(), deleted); load.StatusOf(err) != 503 {
			t.Errorf("a read of the deleted object gives %v", err)
		}
	})
}
