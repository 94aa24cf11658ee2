package status_test

import (
	"slices"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestAHealerWhoseDiskHangsLeadsOnlyIfNoOtherCan(t *testing.T) {
	labtest.Simulate(t, fixture.TinySites, func(t *testing.T, c *labtest.Cluster) {
		stands := func(leader string, hung ...string) func(*report.Status) bool {
			return func(s *report.Status) bool {
				var named []string
				for _, p := range s.Problems {
					if p.Kind == "disk-hangs" {
						named = append(named, p.Subject)
					}
				}
				return s.Site("a").Healer == leader && slices.Equal(named, slices.Sorted(slices.Values(hung)))
			}
		}
		first, gateway := c.Healed().Site("a").Healer, c.Processes("gateway", "a")[0].Name
		second := slices.DeleteFunc(labtest.Names(c.Processes("healer", "a")), func(name string) bool { return name == first })[0]

		c.Sim.Disk(first).SetHung(true)
		c.Sim.Disk(gateway).SetHung(true)
		c.Await("the standby leads, and both disks are named", stands(second, first, gateway))
		c.Sim.Disk(gateway).SetHung(false)

		terms := c.Logged("leading the site")
		c.Sim.Disk(second).SetHung(true)
		c.Await("both healers are named", stands(second, first, second))
		time.Sleep(time.Minute)
		if more := c.Logged("leading the site") - terms; more > 0 || !stands(second, first, second)(c.Status()) {
			t.Errorf("with no sound healer there were %d elections, or none leads", more)
		}

		c.Lab("kill", second)
		c.Await("the one that is left leads", stands(first, first))
		c.Sim.Disk(first).SetHung(false)
		c.Await("the warning ends", stands(first))
	})
}
