package test

import (
	"testing"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/labtest"
)

// Promise 5 names no least size of object. With copies_up_to: 0, small ones are coded like any other.
// The second repair has four times the stripes in the same volumes, so the difference leaves out what each volume costs.
func TestRepairOfSmallCodedObjectsKeepsPromise5(t *testing.T) {
	bug.Known(t, "small_stripes_exceed_promise_5")
	flags := "--profile mbr --copies-up-to 0 --gateways-per-site 1 --node-capacity 64GiB --audit-every 1000h --scrub-rate 0"
	labtest.Simulate(t, flags, func(t *testing.T, c *labtest.Cluster) {
		const size = 10e3
		var crossed, rebuilt [2]float64
		for i, objects := range []int64{500, 1500} {
			c.Fill(objects*size, load.Sizes{Large: size})
			before := c.Healed().Repair.RebuiltBytes
			crossed[i] = c.Gauge().Measure(func() {
				c.Lab("destroy", c.Nodes(c.Sites[1+i])[0])
				rebuilt[i] = float64(c.Healed().Repair.RebuiltBytes - before)
			})
		}
		const optimum = 1
		atMost(t, "cross-site bytes for each further byte rebuilt", (crossed[1]-crossed[0])/(rebuilt[1]-rebuilt[0]), 1.05*optimum+0.02)
	})
}
