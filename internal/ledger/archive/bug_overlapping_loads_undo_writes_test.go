package archive

import (
	"context"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/lineage"
	"github.com/regrow-archive/regrow/internal/ledger/consensus"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
)

// Two loads of a backup overlap. The one that has leapt further stalls right after its last look, and the other finishes.
func TestALoadThatStallsAfterItsLastLookDoesNotPassOneThatHasFinished(t *testing.T) {
	bug.Known(t, "overlapping_loads_undo_writes")
	first, second, now := newWorld(t, 32), newWorld(t, 33), time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	var err error
	second.Archive, err = New(first.Storage, secret)
	must(t, err)
	must(t, first.store.Leap(consensus.Prefix{Position: new(Survey).Successor(now, lineage.Token{})}))
	must(t, second.store.Leap(consensus.Prefix{Position: new(Survey).Successor(now.Add(time.Second), lineage.Token{})}))
	looks := 0
	_ = second.Checkpoint(t.Context(), second.store, second.fs, "scratch", func(context.Context, consensus.Position) error {
		if looks++; looks == 2 {
			must(t, first.checkpoint())
		}
		return nil
	})
	survey, err := first.Survey(t.Context())
	must(t, err)
	if want := first.store.Applied().Position; survey.End() != want {
		t.Errorf("the ledgers have begun at %v, and the archive ends at %v", want, survey.End())
	}
}
