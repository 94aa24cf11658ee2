package status_test

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestObjectsOnNodesThatAreOnlyFrozenAreNotCalledUnreadable(t *testing.T) {
	labtest.Simulate(t, fixture.TinySites+" --dead-after 5s", func(t *testing.T, c *labtest.Cluster) {
		c.Must(c.Clients[0].Put(t.Context(), load.Object{Key: "intact", Size: 2 << 20}))
		for _, site := range c.Sites {
			c.Lab("pause", c.Nodes(site)[1:]...)
		}
		if s, named := fixture.StatusWithin(c, 90*time.Second, func(s *report.Status) bool { return fixture.Warns(s, report.Unreadable) }); named {
			t.Errorf("the status names %v", s.Check.Unreadable)
		}
		if s := c.Status(); s.Healthy || len(s.Check.Unreachable) != 1 {
			t.Errorf("healthy %v, with %+v", s.Healthy, s.Check)
		}
	})
}

func TestALostSiteHasAProblemOfItsOwn(t *testing.T) {
	labtest.Simulate(t, fixture.TinySites, func(t *testing.T, c *labtest.Cluster) {
		c.Lab("cut", "d")
		fixture.AwaitProblem(t, c, "site-out", "d")
		c.Lab("join", "d")
		if s := c.Healed(); fixture.Warns(s, "site-out") {
			t.Errorf("the problems are %+v", s.Problems)
		}
	})
}
