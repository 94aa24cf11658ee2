package outage_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// Three sites are sound throughout, which is enough to write.
func TestWritesPauseOnlyBrieflyWhenASitesGatewayLosesItsNodes(t *testing.T) {
	labtest.Simulate(t, fixture.TinySites, func(t *testing.T, c *labtest.Cluster) {
		c.Stored = fixture.PutEach(t, c, "before/", 1)
		c.Must(c.Sim.Bar(labtest.Names(c.Processes("gateway", "d")), c.Nodes("d"), true))
		fixture.AtMost(t, "seconds in which site b could not write", longestPause(t, c, "b").Seconds(), 5)
	})
}

// Here a write first waits for the healer's word, since the nodes may have failed. So may its entry in the log, at another gateway.
func TestWritesGoRoundASiteWhoseGatewayIsRefusedOrMissesOnlySomeNodes(t *testing.T) {
	for name, fault := range map[string]struct {
		nodes    int
		silently bool
	}{"all refuse": {5, false}, "three refuse": {3, false}, "two are silent": {2, true}, "three are silent": {3, true}} {
		t.Run(name, func(t *testing.T) {
			labtest.Simulate(t, fixture.TinySites, func(t *testing.T, c *labtest.Cluster) {
				c.Stored = fixture.PutEach(t, c, "before/", 1)
				c.Must(c.Sim.Bar(labtest.Names(c.Processes("gateway", "d")), c.Nodes("d")[:fault.nodes], fault.silently))
				fixture.AtMost(t, "seconds in which site b could not write", longestPause(t, c, "b").Seconds(), 12)
			})
		})
	}
}

// longestPause writes in a site for half a minute, and gives the longest time between two successes.
func longestPause(t *testing.T, c *labtest.Cluster, site string) (longest time.Duration) {
	for i, began, written := 0, time.Now(), time.Now(); time.Since(began) < 30*time.Second; i++ {
		err := c.At(site)[0].Put(t.Context(), load.Object{Key: fmt.Sprint(i), Size: 1e3})
		if longest = max(longest, time.Since(written)); err == nil {
			written = time.Now()
		} else {
			c.Note("%v", err)
		}
		time.Sleep(200 * time.Millisecond)
	}
	return longest
}
