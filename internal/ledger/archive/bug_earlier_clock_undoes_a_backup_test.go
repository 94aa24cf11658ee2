package archive

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/lineage"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
)

// No file of the log is left at either load. The cluster's time was an hour ahead at the first, and has been put right.
func TestASecondBackupPassesTheFirstAlthoughTheClockWentBack(t *testing.T) {
	bug.Known(t, "earlier_clock_undoes_a_backup")
	now := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	era := lineage.Era(volume.EpochAt(now))
	first := new(Survey).Successor(now.Add(time.Hour), lineage.Token{Era: era})
	second := new(Survey).Successor(now.Add(time.Minute), lineage.Token{Era: era, Seq: 30})
	if second.Index <= first.Index || second.Epoch <= first.Epoch {
		t.Errorf("the lost history began at %v, and the new one begins at %v", first, second)
	}
}
