package traffic_test

import (
	"testing"

	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/labtest"
)

// It fails about one run in four, whatever the seed.
func TestTargetsThatRestartCostASitesRebuildFewBytes(t *testing.T) {
	bug.Known(t, "restarting_targets_raise_the_bill")
	rebuildASiteThrough(t, func(c *labtest.Cluster) { c.Lab("restart", c.Nodes("d")[:4]...) })
}
