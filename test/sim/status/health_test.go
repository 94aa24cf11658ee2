package status_test

import (
	"strings"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestStatusNamesSaturatedDisksAndKnowsWhenTheyWillBeDone(t *testing.T) {
	labtest.Simulate(t, "--sites 3 --disk hdd --link 0 --scrub-rate 0", func(t *testing.T, c *labtest.Cluster) {
		c.Fill(1200e6, labtest.Images)
		// Repair is to have the disks to itself. After a late trial write, the status stores no segment for a minute.
		ledgers := labtest.Names(c.Processes("ledger", ""))
		for _, by := range []string{"0", "600ms", "0"} {
			c.Lab("slow", append(ledgers, "--by", by)...)
			c.Status()
		}
		c.Lab("destroy", c.Rack("b", 0)...)
		time.Sleep(2 * time.Second) // on some seeds a segment follows the loss, and repair begins only after 5 s
		for _, node := range c.Nodes("b") {
			c.Sim.Disk(node).SetFactor(40) // so that little data takes long
		}
		c.AwaitState("dead", c.Rack("b", 0)...)
		time.Sleep(12 * time.Second) // each disk has read a run or two, and hardly a batch has ended
		s, asked := c.Status(), time.Now()
		if mean := labtest.Site(s, "b").Disks.Mean; !strings.Contains(s.Repair.LimitedBy, "disks of site b") || mean.Repair < 0.5 {
			t.Errorf("limited by %q, with %+v", s.Repair.LimitedBy, mean)
		}
		took := time.UnixMilli(labtest.Site(c.Healed(), "b").HealedAt).Sub(asked)
		fixture.AtMost(t, "the factor by which the time left was off", max(took.Seconds()/s.Repair.SecondsLeft, s.Repair.SecondsLeft/took.Seconds()), 2)
	})
}
