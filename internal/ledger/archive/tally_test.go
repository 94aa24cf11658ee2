package archive

import (
	"context"
	"slices"
	"testing"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

// withMore lists so many more files of one kind.
type withMore struct {
	Storage
	more []stripe.File
}

func (s withMore) List(ctx context.Context, reason stripe.ListFor) (stripe.Files, error) {
	files, err := s.Storage.List(ctx, reason)
	files.All = append(files.All, s.more...)
	return files, err
}

// Two checkpoints of a large catalog have more pieces than the log may have files, and no tidying can delete those.
func TestOnlySegmentsUseUpTheLogsRoom(t *testing.T) {
	t.Parallel()
	for k, wantRoom := range map[kind]bool{pieceKind: true, segmentKind: false, mergedKind: false} {
		w := newWorld(t, 1)
		w.grow(2)
		id := stripe.Blob(w.newName(k, mark{}, 1)).Stripe(0)
		more := slices.Repeat([]stripe.File{{Ref: stripe.Ref{ID: id}, Sure: true, Whole: true}}, mostFiles)
		w.Archive.storage = withMore{w.Storage, more}
		_, err := w.list(t.Context(), stripe.ForTidying)
		must(t, err)
		if room := w.Room(); room > 0 != wantRoom {
			t.Errorf("beside %d files of the kind %q there is room for %d", len(more), kindNames[k], room)
		}
	}
}

func TestStoringACheckpointTakesNoRoomFromTheLog(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1)
	w.grow(2)
	before := w.Room()
	must(t, w.checkpoint())
	if after := w.Room(); after < before {
		t.Errorf("the room went from %d to %d", before, after)
	}
}
