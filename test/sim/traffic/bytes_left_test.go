package traffic_test

import (
	"math"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestTheStatusHasTheBytesLeftOfASiteWhoseDisksWereAllEmptied(t *testing.T) {
	labtest.Simulate(t, smallSites+" --spares 0", func(t *testing.T, c *labtest.Cluster) {
		eraseSiteA(c, 30e6)
		time.Sleep(3 * time.Second)
		early := c.Status().Repair
		all := float64(c.Healed().Repair.RebuiltBytes)
		if float64(early.RebuiltBytes) > all/2 {
			t.Fatalf("%d of %.0f bytes were rebuilt already", early.RebuiltBytes, all)
		}
		fixture.AtMost(t, "the share by which the bytes rebuilt and left were off", math.Abs(float64(early.RebuiltBytes+early.RemainingBytes)/all-1), 0.1)
		if left := c.Status().Repair.RemainingBytes; left > 0 {
			t.Errorf("%d bytes are left of a repair that has ended", left)
		}
	})
}
