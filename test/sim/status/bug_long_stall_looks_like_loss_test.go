package status_test

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestObjectsOnNodesThatAreOnlyFrozenAreNotCalledUnreadable(t *testing.T) {
	bug.Known(t, "long_stall_looks_like_loss")
	labtest.Simulate(t, fixture.TinySites+" --dead-after 5s", func(t *testing.T, c *labtest.Cluster) {
		c.Must(c.Clients[0].Put(t.Context(), load.Object{Key: "intact", Size: 2 << 20}))
		for _, site := range c.Sites {
			c.Lab("pause", c.Nodes(site)[1:]...)
		}
		if s, named := fixture.StatusWithin(c, 90*time.Second, func(s *report.Status) bool { return fixture.Warns(s, report.Unreadable) }); named {
			t.Errorf("the status names %v", s.Check.Unreadable)
		}
	})
}
