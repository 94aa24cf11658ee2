package topology_test

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/labtest"
)

// A stripe needs 12 of the site's 14 nodes, and each command takes two.
func TestADrainBesideMaintenanceOpensFewVolumes(t *testing.T) {
	labtest.Simulate(t, "--nodes-per-site 14 --racks-per-site 7 --gateways-per-site 1", func(t *testing.T, c *labtest.Cluster) {
		c.Fill(5e6, labtest.Mixed)
		before := len(c.Map().Volumes)
		c.Run("maintenance", "a/a-rack1", "--for", "1h")
		c.Run("drain", "a/a-rack2")
		time.Sleep(15 * time.Second)
		if now := len(c.Map().Volumes); now > 3*before {
			t.Fatalf("there were %d volumes, and are %d", before, now)
		}
		c.Must(c.Clients[0].Put(t.Context(), load.Object{Key: "new", Size: 2e6}))
		c.Run("maintenance", "a/a-rack1", "--end")
		c.AwaitState("drained", c.Rack("a", 1)...)
	})
}
