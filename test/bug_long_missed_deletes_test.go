package test

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestADeleteThatMostHoldersOfManySitesMissedLongAgoDoesNotLookLost(t *testing.T) {
	bug.Known(t, "long_missed_deletes")
	labtest.Simulate(t, eager+" --grace-period 1000h", func(t *testing.T, c *labtest.Cluster) {
		returnAfterTheLogIsTrimmed(t, c, "a", "b", "c")
		time.Sleep(20 * time.Second)
		if s := c.Status(); warns(s, report.UnreferencedObjects) {
			t.Errorf("%+v", s.Problems)
		}
	})
}
