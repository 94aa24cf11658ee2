package ledger_test

import (
	"context"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// Those nodes still answer, so they tell the new ledgers that they do not have the segment.
func TestAChangeThatWasUnderWayWhenOneOfThreeSitesTurnedReadOnlyIsShownAndStays(t *testing.T) {
	for name, flags := range map[string]string{"copies": "", "coded": " --copies-up-to 0", "one disk": " --copies-up-to 0 --nodes-per-site 3 --racks-per-site 3"} {
		t.Run(name, func(t *testing.T) {
			labtest.Simulate(t, fixture.TinySites+" --sites 3 --dead-after 1h"+flags, func(t *testing.T, c *labtest.Cluster) {
				doomed, nodes := fixture.PutEach(t, c, "doomed/", 1)[0], c.Nodes("c")
				if len(nodes) == 3 { // so that it is in every volume
					nodes = nodes[:1]
				}
				setReadOnly := func(readOnly bool) {
					for _, node := range nodes {
						c.Sim.Disk(node).SetReadOnly(readOnly)
					}
				}
				setReadOnly(true)
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				defer cancel()
				if err := c.At("a")[0].Delete(ctx, doomed.Key); err == nil {
					t.Fatal("a delete was acknowledged in two sites")
				}
				began := time.Now()
				for _, client := range c.Clients {
					c.Eventually("the delete", isGone(t, client, doomed))
					if keys, err := client.List(t.Context(), ""); err != nil || len(keys) > 0 {
						t.Errorf("the bucket has %q (%v)", keys, err)
					}
				}
				fixture.AtMost(t, "seconds until every site shows it", time.Since(began).Seconds(), 10)

				c.Lab("destroy", ledgersOf(c, "a", "b", "c")...)
				setReadOnly(false)
				c.Lab("start", ledgersOf(c, "a", "b", "c")...)
				c.Healed()
				c.Must(isGone(t, c.Clients[0], doomed)())
			})
		})
	}
}
