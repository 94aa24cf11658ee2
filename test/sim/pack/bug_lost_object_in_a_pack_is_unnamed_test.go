package pack_test

import (
	"slices"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestTheStatusNamesALostObjectWhosePackIsInUse(t *testing.T) {
	bug.Known(t, "lost_object_in_a_pack_is_unnamed")
	labtest.Simulate(t, racing+" --audit-every 10s", func(t *testing.T, c *labtest.Cluster) {
		var lost []load.Object
		unpacked(c, func() {
			lost = put(t, c, "lost", 1, 20e3, alone)
			put(t, c, "other", 80, 20e3, together)
		})
		awaitOverhead(t, c, 1.7)
		fixture.LoseRecords(t, c, "lost", false)
		time.Sleep(time.Minute) // several audits
		s := c.Await("the status", func(*report.Status) bool { return true })
		if !slices.Equal(s.Check.Unreferenced, fixture.PathsOf(lost...)) {
			t.Errorf("the status names %v as lost", s.Check.Unreferenced)
		}
	})
}
