package outage_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// Three sites are sound throughout, which is enough to write.
func TestWritesPauseOnlyBrieflyWhenASitesGatewayLosesItsNodes(t *testing.T) {
	bug.Known(t, "writes_fail_until_a_fault_is_noticed")
	labtest.Simulate(t, fixture.TinySites, func(t *testing.T, c *labtest.Cluster) {
		c.Stored = fixture.PutEach(t, c, "before/", 1)
		c.Must(c.Sim.Bar(labtest.Names(c.Processes("gateway", "d")), c.Nodes("d"), true))
		var longest time.Duration
		for i, began, written := 0, time.Now(), time.Now(); time.Since(began) < 30*time.Second; i++ {
			err := c.At("b")[0].Put(t.Context(), load.Object{Key: fmt.Sprint(i), Size: 1e3})
			if longest = max(longest, time.Since(written)); err == nil {
				written = time.Now()
			} else {
				c.Note("%v", err)
			}
			time.Sleep(200 * time.Millisecond)
		}
		fixture.AtMost(t, "seconds in which site b could not write", longest.Seconds(), 5)
	})
}
