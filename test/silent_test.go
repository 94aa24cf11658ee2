package test

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestASilentDeathHoldsLargePutsForThreeSeconds(t *testing.T) {
	t.Parallel()
	for what, victim := range map[string]string{"near node": "a-node001", "far node": "b-node001", "far gateway": "b-gateway1"} {
		t.Run(what, func(t *testing.T) {
			labtest.Simulate(t, "--link 0 --dead-after 10m", func(t *testing.T, c *labtest.Cluster) {
				c.Lab("pause", victim)
				puts := c.Clients[:1].PutAll(t.Context(), c.Fresh(180e6, labtest.Images), labtest.Batch)
				c.Must(puts.Err())
				worst := time.Duration(puts.Summary().Max * float64(time.Millisecond))
				if t.Log("the slowest PUT took", worst); worst < time.Second || worst > 3*time.Second {
					t.Errorf("it should have met the dead process, and taken from 1 to 3 s")
				}
			})
		})
	}
}

func TestAHungDiskHoldsPutsForThreeSeconds(t *testing.T) {
	t.Parallel()
	for what, sizes := range map[string]load.Sizes{"images": labtest.Images, "small objects": {SmallShare: 1}} {
		t.Run(what, func(t *testing.T) {
			labtest.Simulate(t, "--link 0 --dead-after 10m --disk hdd --scrub-rate 0", func(t *testing.T, c *labtest.Cluster) {
				var longest time.Duration
				for _, node := range c.Nodes("b")[:3] { // not every one takes small objects just now
					c.Sim.Disk(node).SetHung(true)
					puts := c.Clients[:1].PutAll(t.Context(), c.Fresh(max(2*sizes.Large, 2e6), sizes), labtest.Batch)
					c.Must(puts.Err())
					longest = max(longest, time.Duration(puts.Summary().Max*float64(time.Millisecond)))
					c.Sim.Disk(node).SetHung(false)
					time.Sleep(3 * time.Second)
				}
				if t.Log("the slowest PUT took", longest); longest < time.Second || longest > 3*time.Second {
					t.Errorf("it should have met a hung disk, and taken from 1 to 3 s")
				}
			})
		})
	}
}

func TestNodesThatAreAllLateCostNoBytes(t *testing.T) {
	labtest.Simulate(t, "--link 0 --dead-after 10m", func(t *testing.T, c *labtest.Cluster) {
		gauge := c.Gauge()
		c.Lab("slow", append(c.Nodes("b"), "--by", "2200ms")...) // too late for a probe, but not for their healer
		sent := gauge.Measure(func() { c.FillAt(c.Clients[:1], 60e6, labtest.Images) })
		atMost(t, "cross-site bytes per byte written", sent/60e6, 1.12)
	})
}
