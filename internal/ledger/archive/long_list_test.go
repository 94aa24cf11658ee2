package archive

import (
	"bytes"
	"errors"
	"slices"
	"sync"
	"testing"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

func (w *world) lastCheckpoint() (stored checkpoint) {
	survey, err := w.Survey(w.t.Context())
	must(w.t, err)
	must(w.t, w.get(w.t.Context(), survey.files.checkpoints[len(survey.files.checkpoints)-1], &stored))
	return stored
}

func TestInAGenerationAListInPiecesIsKeptLoadedCopiedAndPruned(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1)
	w.longestList = 0
	for range 6 {
		w.grow(2)
		must(t, w.checkpoint())
		if w.mustTidy(); len(w.lastCheckpoint().Files) > 0 {
			t.Fatal("the list is in the checkpoint's own file")
		}
		must(t, w.restore())
	}
	if n := len(w.named(pieceKind)); n > 18 {
		t.Errorf("it holds %d pieces", n)
	}

	var kept sync.Map
	listed, err := w.Copy(t.Context(), func(f stripe.File, content []byte) error {
		kept.Store(f.Ref, content)
		return nil
	})
	must(t, err)
	original := w.Archive
	w.Archive = w.OfCopy(listed, func(ref stripe.Ref) ([]byte, error) {
		if content, found := kept.Load(ref); found {
			return content.([]byte), nil
		}
		return nil, errors.New("it was not copied")
	})
	must(t, w.restore())

	w.Archive = original
	w.lose(stripe.Blob(w.lastCheckpoint().List[0].Name))
	pieces := w.named(pieceKind)
	if due, err := w.tidy(); !due || err == nil || !slices.Equal(pieces, w.named(pieceKind)) {
		t.Errorf("without a piece of the list, a checkpoint is due: %t; %d of %d pieces are left: %v", due, len(w.named(pieceKind)), len(pieces), err)
	}
	must(t, w.restore()) // from the checkpoint before
}

func TestInAGenerationAListOfHalfAMillionPiecesFitsTheFiles(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2)
	w.grow(1)
	whole := checkpoint{At: w.store.Applied().Position, Files: make([]storeFile, 100_000)}
	for i := range whole.Files {
		whole.Files[i] = storeFile{"1234567.sst", slices.Repeat([]piece{{Name: name{byte(i)}}}, 5)}
	}
	c := whole
	must(t, w.shorten(t.Context(), &c, nil))
	must(t, w.put(t.Context(), w.nameIn(GenerationOf(c.At.Epoch, 0), checkpointKind, c.At, 0), c))
	for n, f := range w.Files() {
		if len(f.Content) > pieceBytes+pieceBytes/16 {
			t.Errorf("%v has %d bytes, which no gateway stores", name(n), len(f.Content))
		}
	}
	survey, err := w.Survey(t.Context())
	must(t, err)
	read, err := w.getCheckpoint(t.Context(), survey.files.checkpoints[0], byName(survey.files.pieces))
	if must(t, err); len(c.List) < 2 || !bytes.Equal(format.Encode(read.Files), format.Encode(whole.Files)) {
		t.Errorf("the list has %d pieces, and comes back with %d files", len(c.List), len(read.Files))
	}
}

func TestUntilAnUpgradeIsFinishedAListStaysWhole(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3)
	w.longestList = 0
	w.grow(1)
	if must(t, w.checkpoint()); len(w.lastCheckpoint().List) > 0 {
		t.Error("a ledger of 0.2 would find no pieces in it")
	}
}
