package test

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/labtest"
)

// In an archive of large objects, the volumes of copies hold nothing but verdicts.
func TestAForgedSwapErasesNoVerdicts(t *testing.T) {
	bug.Known(t, "forged_swap_erases_verdicts")
	labtest.Simulate(t, tinySites+" --rtt 0", func(t *testing.T, c *labtest.Cluster) {
		for i := range 5 {
			c.Must(c.Clients[0].Put(t.Context(), load.Object{Key: "large", Seed: uint64(i), Size: 1e6}))
		}
		time.Sleep(3 * time.Second)
		before := labtest.Site(c.Status(), "b").Verdicts.Stripes
		for _, v := range c.Map().Volumes {
			if v.Shape.Whole() {
				forgeRotation(t, c, v)
			}
		}
		time.Sleep(20 * time.Second)
		if s := c.Status(); labtest.Site(s, "b").Verdicts.Stripes < before {
			t.Errorf("site b has %d of %d stripes of verdicts left, and the problems are %v", labtest.Site(s, "b").Verdicts.Stripes, before, s.Problems)
		}
	})
}
