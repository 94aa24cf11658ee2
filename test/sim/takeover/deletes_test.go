package takeover_test

import (
	"slices"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// A site that still believed in the others' old sizes would take itself for the emptiest.
func TestNoShareMovesOnceEverythingIsDeleted(t *testing.T) {
	labtest.Simulate(t, fixture.SmallSites+" --sites 6 --reclaim-after 1s", func(t *testing.T, c *labtest.Cluster) {
		c.Fill(45e6, load.Sizes{Large: 1.5e6})
		time.Sleep(20 * time.Second)
		for _, o := range c.Stored {
			c.Must(c.Clients[0].Delete(t.Context(), o.Key))
		}
		c.Await("the disks are empty", func(s *report.Status) bool { return s.FragmentBytes < 1e6 })
		time.Sleep(30 * time.Second)
		before := c.Map().Volumes
		time.Sleep(20 * time.Second)
		for id, was := range before {
			if v := c.Map().Volumes[id]; !v.Shape.Whole() && (v.Epoch != was.Epoch || !slices.Equal(v.Sites, was.Sites)) {
				t.Errorf("the empty volume %d went from epoch %d in %v to %d in %v", id, was.Epoch, was.Sites, v.Epoch, v.Sites)
			}
		}
		if r := c.Status().Repair; r.SharesToMove > 0 {
			t.Errorf("%d shares of %d bytes are to move", r.SharesToMove, r.BytesToMove)
		}
	})
}
