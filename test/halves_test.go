package test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/labtest"
)

// One site loses its healers and some nodes, as when racks lose power or their switch, while its gateways still
// answer. That is less than the loss of the site, so the other sites must go on writing.
func TestWritesGoOnWhenASiteLosesItsHealersAndSomeNodes(t *testing.T) {
	t.Parallel()
	for _, loss := range []struct {
		name, fault string
		nodes       int
	}{
		{"two racks die", "kill", 4},
		{"every node dies", "kill", 16},
		{"every node is frozen", "pause", 16},
		{"the disks of two racks fail", "fail", 4},
	} {
		t.Run(loss.name, func(t *testing.T) {
			labtest.Simulate(t, "", func(t *testing.T, c *labtest.Cluster) {
				client := c.At("b")[0]
				c.Must(client.Put(t.Context(), load.Object{Key: "before", Size: 1e6}))
				nodes, healers := c.Nodes("d")[:loss.nodes], labtest.Names(c.Processes("healer", "d"))
				if loss.fault == "fail" {
					c.Lab("kill", healers...)
					healers = nil
				}
				c.Lab(loss.fault, slices.Concat(nodes, healers)...)
				time.Sleep(15 * time.Second) // three times dead_after

				ctx, cancel := context.WithTimeout(t.Context(), 40*time.Second)
				defer cancel()
				for _, size := range []int64{1e6, 1e3} {
					if err := client.Put(ctx, load.Object{Key: "after", Size: size}); err != nil {
						t.Fatalf("a PUT of %d bytes in another site failed: %v", size, err)
					}
				}
			})
		})
	}
}
