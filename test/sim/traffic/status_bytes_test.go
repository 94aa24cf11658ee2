package traffic_test

import (
	"math"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/bill"
	"github.com/regrow-archive/regrow/internal/ops/monitor"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestTheStatusBillsAllThatCrossesInASitesRebuild(t *testing.T) {
	labtest.Simulate(t, smallSites, func(t *testing.T, c *labtest.Cluster) {
		c.Fill(200e6, load.Sizes{Large: 2e6}) // so that the heartbeats of the last two seconds, by which the counts trail, are under the limit
		read := func() (metered, counted int64) {
			c.Healed()
			time.Sleep(5 * time.Second)
			return c.Meter().Total, c.Status().Billed.Total()
		}
		meteredBefore, countedBefore := read()
		fixture.SwapDisks(t, c, c.Nodes("a")...)
		metered, counted := read()
		s := c.Healed()
		c.Note("the meter reads %d, and the status %d: %v", metered-meteredBefore, counted-countedBefore, s.Billed)
		fixture.AtMost(t, "the status's error", math.Abs(float64(metered-meteredBefore)/float64(counted-countedBefore)-1), 0.001)
		if pieces := s.Repair.CrossSiteBytes; pieces == 0 || s.Billed[bill.Repair] <= pieces {
			t.Errorf("repair's pieces take %d bytes, and all its calls %d", pieces, s.Billed[bill.Repair])
		}
		if shown := monitor.Bill(s)[0].Bytes; shown != s.Billed[bill.Repair] {
			t.Errorf("operators are shown %d bytes of repair", shown)
		}
	})
}
