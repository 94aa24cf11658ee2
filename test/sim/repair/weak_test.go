package repair_test

import (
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
