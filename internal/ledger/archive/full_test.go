package archive

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/ledger/ledgertest"
)

// cramped has room for so many more files.
type cramped struct {
	*ledgertest.Storage
	room atomic.Int64
}

func (s *cramped) Put(ctx context.Context, name stripe.Blob, content []byte, need stripe.Need) (stripe.Stored, error) {
	if s.room.Add(-1) < 0 {
		return stripe.Stored{}, stripe.ErrNoSpace
	}
	return s.Storage.Put(ctx, name, content, need)
}

func TestACheckpointThatDoesNotFitGivesItsRoomBack(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1)
	w.grow(2)
	full := &cramped{Storage: w.Storage}
	full.room.Store(2)
	w.Archive.storage = full
	if err := w.checkpoint(); !errors.Is(err, stripe.ErrNoSpace) || len(w.named(pieceKind)) > 0 {
		t.Fatalf("it leaves %d pieces, and gives %v", len(w.named(pieceKind)), err)
	}
	full.room.Store(100)
	must(t, w.checkpoint())
	w.lose(w.named(segmentKind)...)
	must(t, w.restore())
}

// withLongEntry refuses each merged segment that has one entry.
type withLongEntry struct {
	*ledgertest.Storage
	index uint64
}

func (s withLongEntry) Put(ctx context.Context, blob stripe.Blob, content []byte, need stripe.Need) (stripe.Stored, error) {
	if n := name(blob); n.kind() == mergedKind && n.index() < s.index && s.index <= n.last() {
		return stripe.Stored{}, stripe.ErrMergeTooLong
	}
	return s.Storage.Put(ctx, blob, content, need)
}

func TestAnEntryThatIsTooLongToMergeHoldsUpNoOther(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1)
	w.grow(10)
	w.Archive.storage = withLongEntry{w.Storage, 8}
	if _, err := w.tidy(); err != nil || len(w.named(segmentKind)) != 2 {
		t.Fatalf("it leaves %d segments, want that entry's and the last; it gives %v", len(w.named(segmentKind)), err)
	}
	must(t, w.restore())
}
