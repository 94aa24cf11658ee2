package repair_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestADiskAtHalfSpeedIsNamedAndGetsNoWritesUntilItIsWell(t *testing.T) {
	labtest.Simulate(t, "--sites 3 --disk hdd --link 0 --scrub-rate 2MB --node-capacity 64GiB", func(t *testing.T, c *labtest.Cluster) {
		images := load.Sizes{Large: 60e6}
		c.Fill(240e6, images)
		weak := c.Nodes("a")[0]
		for node, bytes := range c.Held("a") {
			if bytes > c.Held("a")[weak] {
				weak = node
			}
		}
		c.Sim.Disk(weak).SetFactor(2)
		if s := fixture.AwaitProblem(t, c, "slow-disk", weak); !s.Healthy || len(s.Problems) != 1 || labtest.Node(s, weak).State != "slow" {
			t.Errorf("the status has %+v, and %+v", s.Problems, labtest.Node(s, weak))
		}
		time.Sleep(2 * time.Second) // for volumes without it to be opened
		before := c.Held("a")[weak]
		c.Fill(240e6, images)
		if more := c.Held("a")[weak] - before; more > 1e6 {
			t.Errorf("it was sent %d bytes", more)
		}
		c.Sim.Disk(weak).SetFactor(1)
		c.Await("the disk well again", func(s *report.Status) bool { return len(s.Problems) == 0 })
	})
}

func TestADiskAtHalfSpeedIsDrainedInsideItsSiteAndCanStillRecover(t *testing.T) {
	const flags = "--sites 3 --gateways-per-site 1 --fragments-per-site 4 --nodes-per-site 8 --racks-per-site 4 --disk hdd --link 0 --scrub-rate 4MB --node-capacity 64GiB"
	labtest.Simulate(t, flags+" --dead-after 3s", func(t *testing.T, c *labtest.Cluster) {
		c.Fill(240e6, load.Sizes{Large: 30e6, Thin: true})
		held, weak := c.Held("a"), c.Nodes("a")[0]
		for node, bytes := range held {
			if bytes > held[weak] {
				weak = node
			}
		}
		c.Sim.Disk(weak).SetFactor(2)
		fixture.AwaitProblem(t, c, "slow-disk", weak)
		c.Eventually("most of its data moved", func() error {
			if now := c.Held("a")[weak]; now > held[weak]/2 {
				return fmt.Errorf("it holds %d of %d bytes", now, held[weak])
			}
			return nil
		})
		if r := c.Healed().Repair; r.CrossSiteBytes > 0 || r.RebuiltBytes > 0 {
			t.Errorf("%d bytes were rebuilt, and %d sent between sites", r.RebuiltBytes, r.CrossSiteBytes)
		}
		c.Sim.Disk(weak).SetFactor(1)
		c.Await("the disk well again", func(s *report.Status) bool { return len(s.Problems) == 0 })
		c.Verify(c.Clients)
	})
}
