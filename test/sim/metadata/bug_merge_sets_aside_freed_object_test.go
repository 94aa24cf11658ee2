package metadata_test

import (
	"testing"

	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestAMergeSetsNothingAsideThatWasDeletedAndFreed(t *testing.T) {
	bug.Known(t, "merge_sets_aside_freed_object")
	labtest.Simulate(t, fixture.TinySites+" --reclaim-after 1s --dead-after 1h", func(t *testing.T, c *labtest.Cluster) {
		recordGapOfADeletedObject(t, c)
		if r := fixture.RestoreMetadata(c, "--no-backup", "--group", "catalog1"); r.SetAside > 0 {
			t.Errorf("the restore set aside an object that was deleted, and that nobody can read: %+v", r)
		}
	})
}
