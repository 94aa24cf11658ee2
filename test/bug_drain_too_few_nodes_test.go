package test

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/labtest"
)

// A stripe needs four of the site's six nodes. Two can be drained, and a third can never be.
func TestADrainThatCannotEndIsRefused(t *testing.T) {
	bug.Known(t, "drain_too_few_nodes")
	labtest.Simulate(t, "--nodes-per-site 6 --racks-per-site 6 --fragments-per-site 4 --profile mbr", func(t *testing.T, c *labtest.Cluster) {
		c.Fill(10e6, labtest.Mixed)
		nodes := c.Nodes("a")
		c.Run("drain", nodes[0], nodes[1])
		c.AwaitState("drained", nodes[:2]...)
		if _, err := c.Try("drain", nodes[2]); err == nil {
			time.Sleep(2 * time.Minute)
			t.Errorf("the drain was accepted, and two minutes later the node is %q", labtest.Node(c.Status(), nodes[2]).State)
		}
	})
}
