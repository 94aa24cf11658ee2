package outage_test

import (
	"slices"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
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
				var held []time.Duration
				for _, node := range slices.Repeat(c.Nodes("b"), 4) { // few take small objects at a time
					c.Sim.Disk(node).SetHung(true)
					puts := c.Clients[:1].PutAll(t.Context(), c.Fresh(max(2*sizes.Large, 2e6), sizes), labtest.Batch)
					c.Must(puts.Err())
					if longest := time.Duration(puts.Summary().Max * float64(time.Millisecond)); longest > time.Second {
						held = append(held, longest)
					}
					c.Sim.Disk(node).SetHung(false)
					if len(held) == 3 {
						break
					}
					time.Sleep(3 * time.Second)
				}
				if t.Log("the slowest PUTs took", held); len(held) < 3 || slices.Max(held) > 3*time.Second {
					t.Errorf("they should have met three hung disks, and taken from 1 to 3 s")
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
		fixture.AtMost(t, "cross-site bytes per byte written", sent/60e6, 1.12)
	})
}
