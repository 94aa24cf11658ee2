package test

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/labtest"
)

// A node has come back on an empty disk, and repair has yet to fill it. Without a whole site too, its volumes would have
// a margin under 2. That is so whether or not it is also being drained.
func TestMaintenanceCountsADrainingNodeThatLacksItsFragments(t *testing.T) {
	bug.Known(t, "maintenance_check_trusts_labels")
	labtest.Simulate(t, smallAndSlowToFree, func(t *testing.T, c *labtest.Cluster) {
		c.Fill(20e6, labtest.Mixed)
		c.Run("repair", "pause")
		emptied := c.Nodes("b")[:2]
		c.Lab("destroy", emptied...)
		c.Lab("start", emptied...)
		c.AwaitState("catching-up", emptied...)
		if _, err := c.Try("maintenance", "a", "--dry-run"); err == nil {
			t.Fatal("a site may go beside two empty disks")
		}
		c.Run("drain", emptied[0], emptied[1])
		time.Sleep(5 * time.Second)
		if _, err := c.Try("maintenance", "a", "--dry-run"); err == nil {
			t.Errorf("once the empty disks are draining, a site may go, with stripes by missing fragments at %v", c.Status().StripesByMissing)
		}
	})
}
