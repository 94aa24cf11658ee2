package topology_test

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// Site a has two nodes in maintenance and one that flaps, so every volume needs one of those.
func TestAFlappingNodeBesideMaintenanceOpensFewVolumes(t *testing.T) {
	labtest.Simulate(t, fixture.TinySites+" --dead-after 10s", func(t *testing.T, c *labtest.Cluster) {
		c.Fill(2e6, labtest.Mixed)
		before := len(c.Map().Volumes)
		flapper := c.Rack("a", 4)
		for range 3 {
			c.Lab("kill", flapper...)
			c.AwaitState("dead", flapper...)
			c.Lab("start", flapper...)
			c.Await("the node is back", func(s *report.Status) bool { return !labtest.Node(s, flapper[0]).Dead })
		}
		c.AwaitState("flapping", flapper...)
		c.Run("maintenance", "a/a-rack1", "--for", "1h")
		c.Run("maintenance", "a/a-rack2", "--for", "1h")
		time.Sleep(30 * time.Second)
		if now := len(c.Map().Volumes); now > 3*before {
			t.Fatalf("there were %d volumes, and are %d", before, now)
		}
		c.Must(c.Clients[0].Put(t.Context(), load.Object{Key: "new", Size: 2e6}))
	})
}
