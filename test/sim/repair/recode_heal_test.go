package repair_test

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestRecodingIsSharedOutAndNotStarvedByALongHeal(t *testing.T) {
	const flags = "--nodes-per-site 6 --fragments-per-site 4 --profile mbr --gateways-per-site 1 --dead-after 2s --reclaim-after 1s"
	labtest.Simulate(t, flags, func(t *testing.T, c *labtest.Cluster) {
		out, majority := c.Sites[0], c.At(c.Sites[1:]...)
		c.Fill(200e6, load.Sizes{Large: 2e6})
		c.Lab("cut", out)
		c.Eventually("a write on three sites", func() error { return majority[0].Put(t.Context(), load.Object{Key: "probe", Size: 1}) })
		c.FillAt(majority, 1e6, load.Sizes{Large: 50e3})
		fixture.SetBudget(c, 40e3) // so that the heal takes two minutes, and fills the links into its site
		c.Lab("join", out)
		c.Lab("destroy", c.Nodes(out)[0])

		s := c.Await("nothing on three sites", func(s *report.Status) bool { return s.ThreeSiteBytes == 0 })
		if s.Healthy || s.Repair.RemainingBytes == 0 {
			t.Error("recoding waited for the heal")
		}
		// Repair sent only to the site that was out, so all else is recoding.
		for _, l := range s.Links {
			if l.RepairBytes == 0 && l.From != out {
				t.Errorf("nothing went from %s to %s", l.From, l.To)
			} else if l.RepairBytes > 0 && l.From == out {
				t.Errorf("%s, which has to fetch every byte, sent %d to %s", out, l.RepairBytes, l.To)
			}
		}
		fixture.SetBudget(c, fixture.Plenty)
		c.Healed()
		c.Verify(c.Clients)
	})
}

func TestAMergeOfTheLogDoesNotCountAsRepair(t *testing.T) {
	labtest.Simulate(t, fixture.TinySites+" --in-memory", func(t *testing.T, c *labtest.Cluster) {
		c.Fill(4e6, load.Sizes{Large: 2e6})
		time.Sleep(70 * time.Second) // the ledgers merge once a minute
		for _, l := range c.Status().Links {
			if l.RepairBytes > 0 {
				t.Errorf("with nothing to mend, %s sent %d bytes of repair to %s", l.From, l.RepairBytes, l.To)
			}
		}
	})
}
