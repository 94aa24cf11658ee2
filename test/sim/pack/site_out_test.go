package pack_test

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestSmallObjectsArePackedWhileASiteIsOut(t *testing.T) {
	labtest.Simulate(t, fixture.ThiefsSites+" "+racing, func(t *testing.T, c *labtest.Cluster) {
		c.Lab("cut", c.Sites[3])
		c.Eventually("a write on three sites", func() error { return c.Clients[0].Put(t.Context(), load.Object{Key: "probe", Size: 1}) })
		size := load.TotalSize(put(t, c, "chunk", 80, 20e3, together))
		time.Sleep(20 * time.Second)
		fixture.AtMost(t, "the share that is still whole copies", float64(c.Status().CopiedBytes)/float64(size), 0.5)
	})
}

func TestAPackOnThreeSitesMovesToFourAsOne(t *testing.T) {
	labtest.Simulate(t, fixture.ThiefsSites+" "+racing, func(t *testing.T, c *labtest.Cluster) {
		c.Lab("cut", c.Sites[3])
		c.Eventually("a write on three sites", func() error { return c.Clients[0].Put(t.Context(), load.Object{Key: "probe", Size: 1}) })
		objects := put(t, c, "chunk", 80, 20e3, together)
		packed := func(s *report.Status) bool { return 2*s.CopiedBytes <= load.TotalSize(objects) }
		time.Sleep(20 * time.Second)
		unpacked(c, func() {
			c.Lab("join", c.Sites[3])
			c.Await("they are on four sites, and still packed", func(s *report.Status) bool { return s.Healthy && s.ThreeSiteBytes == 0 && packed(s) })
		})
		for _, o := range objects {
			c.Must(c.Clients[3].Get(t.Context(), o))
		}
	})
}
