package traffic_test

import (
	"math"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/bill"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestTheStatusCountsAllThatRepairSends(t *testing.T) {
	labtest.Simulate(t, smallSites+" --profile mbr", func(t *testing.T, c *labtest.Cluster) {
		c.Fill(20e6, load.Sizes{Large: 2e6})
		// The counts are handed in every two seconds, so at even seconds they trail the meter alike.
		began := time.Now()
		read := func(at time.Duration) (metered, counted int64) {
			time.Sleep(time.Until(began.Add(at)))
			return c.Meter().Total, c.Status().Billed.Total()
		}
		c.Healed()
		meteredBefore, countedBefore := read(10 * time.Second)
		c.Lab("destroy", c.Nodes("a")[0])
		metered, counted := read(40 * time.Second)
		s := c.Healed()
		c.Note("the meter reads %d, and the status %d: %v", metered-meteredBefore, counted-countedBefore, s.Billed)
		fixture.AtMost(t, "the status's error", math.Abs(float64(metered-meteredBefore)/float64(counted-countedBefore)-1), 0.001)
		if pieces := s.Repair.CrossSiteBytes; pieces == 0 || s.Billed[bill.Repair] <= pieces {
			t.Errorf("repair's pieces take %d bytes, and all its calls %d", pieces, s.Billed[bill.Repair])
		}
	})
}
