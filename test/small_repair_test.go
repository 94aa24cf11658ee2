package test

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/labtest"
)

// Promise 5 names no least size of object. With copies_up_to: 0, small ones are coded like any other. These have fragments of about 350 bytes.
// The same disk is emptied again when its volumes have many more stripes, so the difference leaves out what each volume costs.
// Each repair opens new volumes, which the next must compare too. That counts against the limit, and is about 0.01 here.
func TestRepairOfSmallCodedObjectsKeepsPromise5(t *testing.T) {
	flags := "--profile mbr --copies-up-to 0 --nodes-per-site 4 --racks-per-site 4 --fragments-per-site 4 --gateways-per-site 1" +
		" --node-capacity 64GiB --audit-every 1000h --scrub-rate 0"
	labtest.Simulate(t, flags, func(t *testing.T, c *labtest.Cluster) {
		const size, period = 3e3, 4 * time.Second
		node := c.Nodes(c.Sites[1])[0]
		repair := func() (crossed, rebuilt int64) {
			before := c.Healed().Repair
			time.Sleep(period - time.Since(time.Now().Truncate(period)))
			start := c.Meter().Total
			c.Lab("destroy", node)
			c.Lab("start", node)
			time.Sleep(3 * time.Second) // with no status call: one costs as much as 30 of these stripes, and more after each repair
			end, after := c.Meter().Total, c.Status()
			if !after.Healthy {
				t.Fatal("the repair has not ended")
			}
			rebuilt = after.Repair.RebuiltBytes - before.RebuiltBytes
			kept := max(0, rebuilt-(after.Repair.CrossSiteBytes-before.CrossSiteBytes)) // pieces that the gateway still had, from the last repair
			c.Note("%d bytes crossed, %d more would have, and %d were rebuilt", end-start, kept, rebuilt)
			return end - start + kept, rebuilt
		}
		c.Fill(100*size, load.Sizes{Large: size})
		repair() // opens the connections
		crossedFew, few := repair()
		c.Fill(7000*size, load.Sizes{Large: size})
		crossedMany, many := repair()
		const optimum = 1
		further := float64(crossedMany-crossedFew) / float64(many-few)
		atMost(t, "cross-site bytes for each further byte rebuilt", further, 1.05*optimum+0.02)
	})
}
