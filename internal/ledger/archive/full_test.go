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

func (s *cramped) Put(ctx context.Context, name stripe.Blob, content []byte, urgent bool) error {
	if s.room.Add(-1) < 0 {
		return stripe.ErrNoSpace
	}
	return s.Storage.Put(ctx, name, content, urgent)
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
