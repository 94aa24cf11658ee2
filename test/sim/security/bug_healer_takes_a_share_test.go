package security_test

import (
	"slices"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// The healer of the site that a volume is not in takes a share which nobody has offered, and then erases its own site.
func TestAHealerErasesNoShareOfAnotherSite(t *testing.T) {
	bug.Known(t, "healer_takes_a_share")
	labtest.Simulate(t, forgeable+" --sites 5", func(t *testing.T, c *labtest.Cluster) {
		ref := writeOnceOf(t, c, 1)[0]
		_, file := fixture.Stolen(c, "admin")
		was, sites := c.Map().Volumes[ref.Volume], file.Sites
		taker := sites[slices.IndexFunc(sites, func(s *topology.Site) bool { return !was.Touches(s.ID) })]
		var moves []volume.Move
		for p := range was.Positions(was.Sites[0]).All() {
			moves = append(moves, volume.Move{Position: p, To: taker.Nodes[len(moves)].ID})
		}
		taking := was.Take(taker.ID, was.Sites[0], moves)
		taken, err := taking.Swap(taker.ID, taking.Epoch, volume.Findings{})
		c.Must(err)
		if !taking.Follows(was, taker.ID) || !taken.Follows(taking, taker.ID) {
			return // the built-in etcd would refuse it, which ForgeVolume does not
		}
		fixture.ForgeVolume(t, c, taken)
		time.Sleep(grace / 2)

		thief := &fixture.Forger{Cluster: c, T: t, File: file, Was: taken}
		for _, m := range moves {
			c.Must(fixture.Victim{Forger: thief, At: m.Position, Node: m.To}.Free(taker.Healers[0].Name, ref.ID))
		}
		if left := fixture.FragmentsOf(t, c, ref, was); left < len(was.Nodes) {
			t.Errorf("within half a grace period, the other sites have %d of a write-once stripe's %d fragments, and %d are left in all",
				left, len(was.Nodes), fixture.FragmentsOf(t, c, ref, taken))
		}
	})
}
