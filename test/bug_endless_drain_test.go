package test

import (
	"testing"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/labtest"
)

// A stripe here needs six nodes in each site, which has eight.
func TestADrainThatCouldNeverEndIsRefused(t *testing.T) {
	bug.Known(t, "drain_too_few_nodes")
	labtest.Simulate(t, idlesCheaply, func(t *testing.T, c *labtest.Cluster) {
		c.Fill(10e6, load.Sizes{Large: 300e3})
		nodes := c.Nodes("a")
		if _, err := c.Try("drain", nodes[0], nodes[1], nodes[2]); err == nil {
			t.Fatal("a drain was accepted that leaves five nodes")
		}
		c.Run("drain", nodes[0])
		c.AwaitState("drained", nodes[0])
		if _, err := c.Try("drain", nodes[1], nodes[2]); err == nil {
			t.Fatal("a drain was accepted that leaves five nodes, with the one that is drained already")
		}
	})
}
