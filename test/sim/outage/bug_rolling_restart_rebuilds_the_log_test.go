package outage_test

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/labtest"
)

// This is an upgrade without maintenance, and the demand is that of the outside check.
func TestRacksThatRestartInTurnNeedNothingRebuilt(t *testing.T) {
	bug.Known(t, "rolling_restart_rebuilds_the_log")
	labtest.Simulate(t, "--dead-after 1h", func(t *testing.T, c *labtest.Cluster) {
		c.Fill(1e6, load.Sizes{Large: 100e3})
		for n := range 32 {
			rack := c.Rack(c.Sites[n%4], n/4)
			c.Lab("kill", rack...)
			c.Must(c.Clients[0].Delete(t.Context(), "absent")) // which stores a segment, and no object
			c.Lab("start", rack...)
			time.Sleep(time.Second)
		}
		time.Sleep(20 * time.Second)
		if r := c.Healed().Repair; r.RebuiltBytes > 0 {
			t.Errorf("%d bytes were rebuilt, of which %d were the log's", r.RebuiltBytes, r.RebuiltLogBytes)
		}
	})
}
