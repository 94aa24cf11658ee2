package outage_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// The first rack is away while the ledgers merge their log, and so keeps segments that all other nodes have freed.
func TestRacksInMaintenanceSpreadNoSegmentThatWasFreed(t *testing.T) {
	labtest.Simulate(t, fixture.TinySites+" --in-memory --dead-after 1h", func(t *testing.T, c *labtest.Cluster) {
		for range 20 {
			c.Must(c.Clients[0].Delete(t.Context(), "absent")) // which stores a segment, and no object
			time.Sleep(time.Second)                            // so that they lie in many volumes
		}
		for n := range 5 {
			rack := fmt.Sprintf("a/a-rack%d", n+1)
			c.Run("maintenance", rack, "--for", "1h")
			c.Lab("kill", c.Rack("a", n)...)
			if n == 0 {
				time.Sleep(70 * time.Second)
			}
			c.Lab("start", c.Rack("a", n)...)
			c.Healed()
			c.Run("maintenance", rack, "--end")
		}
		fixture.AtMost(t, "bytes rebuilt", float64(c.Healed().Repair.RebuiltBytes), 0)
	})
}
