package repair_test

import (
	"fmt"
	"testing"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/labtest"
)

// The smallest of these have parts of one byte.
func TestAnErasedSiteGetsBackStripesOfEverySize(t *testing.T) {
	labtest.Simulate(t, "--nodes-per-site 12 --racks-per-site 6 --gateways-per-site 1 --copies-up-to 0", func(t *testing.T, c *labtest.Cluster) {
		for _, size := range []int64{1, 100, 1500, 4000, 100_000} {
			o := load.Object{Key: fmt.Sprint("of-", size), Size: size}
			c.Must(c.Clients[0].Put(t.Context(), o))
			c.Stored = append(c.Stored, o)
		}
		c.Lab("destroy", c.Nodes("d")...)
		c.AwaitState("dead", c.Nodes("d")...)
		c.Lab("start", c.Nodes("d")...)
		c.Healed()
		c.VerifyAtTolerance("a")
	})
}
