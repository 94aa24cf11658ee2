package gc_test

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestADeleteThatMostHoldersOfManySitesMissedLongAgoDoesNotLookLost(t *testing.T) {
	bug.Known(t, "long_missed_deletes")
	labtest.Simulate(t, fixture.Eager+" --grace-period 1000h", func(t *testing.T, c *labtest.Cluster) {
		returnAfterTheLogIsTrimmed(t, c, "a", "b", "c")
		time.Sleep(20 * time.Second)
		if s := c.Status(); fixture.Warns(s, report.UnreferencedObjects) {
			t.Errorf("%+v", s.Problems)
		}
	})
}
