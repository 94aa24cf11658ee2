package test

import (
	"math"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/labtest"
)

// Promise 5 names no least size of object. With copies_up_to: 0, small ones are coded like any other. These have fragments of 350 bytes.
// The same disk is emptied again when its volumes have many more stripes, so the difference leaves out what each volume costs.
// The cluster's other work only ever adds to the meter, so each figure is the least of a few repairs.
func TestRepairOfSmallCodedObjectsKeepsPromise5(t *testing.T) {
	flags := idlesCheaply + " --profile mbr --copies-up-to 0 --node-capacity 64GiB --audit-every 1000h --scrub-rate 0"
	labtest.Simulate(t, flags, func(t *testing.T, c *labtest.Cluster) {
		const size, period = 3e3, 4 * time.Second
		node := c.Nodes(c.Sites[1])[0]
		repair := func() (crossed, rebuilt int64) {
			before := c.Healed().Repair.RebuiltBytes
			time.Sleep(period - time.Since(time.Now().Truncate(period)))
			start := c.Meter().Total
			c.Lab("destroy", node)
			c.Lab("start", node)
			time.Sleep(3 * time.Second) // with no status call, which costs as much as 30 of these stripes
			end, after := c.Meter().Total, c.Status()
			if !after.Healthy {
				t.Fatal("the repair has not ended")
			}
			c.Note("%d bytes crossed, and %d were rebuilt", end-start, after.Repair.RebuiltBytes-before)
			return end - start, after.Repair.RebuiltBytes - before
		}
		crossed, rebuilt := [2]int64{math.MaxInt64, math.MaxInt64}, [2]int64{}
		for i, objects := range []int64{200, 2500} {
			c.Fill(objects*size, load.Sizes{Large: size})
			for range 4 {
				x, r := repair()
				crossed[i], rebuilt[i] = min(crossed[i], x), max(rebuilt[i], r)
			}
		}
		const optimum = 1
		further := float64(crossed[1]-crossed[0]) / float64(rebuilt[1]-rebuilt[0])
		atMost(t, "cross-site bytes for each further byte rebuilt", further, 1.05*optimum+0.02)
	})
}
