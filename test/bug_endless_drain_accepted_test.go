package test

import (
	"slices"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/labtest"
)

// Without seven of its 16 nodes a site cannot hold a stripe. Such a drain must be refused, or else end.
func TestADrainIsRefusedOrEnds(t *testing.T) {
	bug.Known(t, "drain_too_few_nodes")
	labtest.Simulate(t, "", func(t *testing.T, c *labtest.Cluster) {
		c.Fill(20e6, labtest.Mixed)
		nodes := c.Nodes("b")[:7]
		if _, err := c.Try(append([]string{"drain"}, nodes...)...); err != nil {
			return
		}
		time.Sleep(time.Minute)
		s := c.Status()
		left := slices.DeleteFunc(nodes, func(name string) bool { return labtest.Node(s, name).Slots == 0 })
		if len(left) > 0 {
			t.Fatalf("the drain was accepted, but %v still have slots; healthy: %t, problems: %v", left, s.Healthy, s.Problems)
		}
	})
}
