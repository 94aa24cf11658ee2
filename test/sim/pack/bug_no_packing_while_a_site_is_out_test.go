package pack_test

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestSmallObjectsArePackedWhileASiteIsOut(t *testing.T) {
	bug.Known(t, "no_packing_while_a_site_is_out")
	labtest.Simulate(t, fixture.ThiefsSites+" "+racing, func(t *testing.T, c *labtest.Cluster) {
		c.Lab("cut", c.Sites[3])
		c.Eventually("a write on three sites", func() error { return c.Clients[0].Put(t.Context(), load.Object{Key: "probe", Size: 1}) })
		size := load.TotalSize(put(t, c, "chunk", 80, 20e3, together))
		time.Sleep(20 * time.Second)
		fixture.AtMost(t, "the share that is still whole copies", float64(c.Status().CopiedBytes)/float64(size), 0.5)
	})
}
