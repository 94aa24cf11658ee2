package outage_test

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestAReadWithNoMarginWaitsForANodeThatAnswersSecondsLate(t *testing.T) {
	const flags = "--nodes-per-site 6 --racks-per-site 6 --fragments-per-site 4 --gateways-per-site 1 --spares 0 --dead-after 15m"
	labtest.Simulate(t, flags, func(t *testing.T, c *labtest.Cluster) {
		c.Fill(6e6, load.Sizes{Large: 6e6})
		nodes := c.Nodes("b")
		c.Lab("kill", append(c.Nodes("d"), nodes[:2]...)...)
		c.Lab("slow", nodes[2], "--by", "8s")
		time.Sleep(time.Minute)
		c.Must(c.At("a").GetAll(t.Context(), c.Stored, labtest.Batch).Err())
	})
}
