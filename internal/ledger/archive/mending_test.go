package archive

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/lineage"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/ledger/consensus"
	"github.com/regrow-archive/regrow/internal/ledger/kv"
	"github.com/regrow-archive/regrow/internal/ledger/ledgertest"
)

// trimmed is a ledger's log that begins after an index.
type trimmed struct {
	*world
	after uint64
}

func (l trimmed) Trimmed() uint64 { return l.after }

func (w *world) spoil(names ...stripe.Blob) {
	for _, n := range names {
		w.Add(map[stripe.Blob]ledgertest.Stored{n: {Content: []byte("junk")}})
	}
}

// Each file is lost or spoilt in turn, and then all are. The ledger tidies, and stores the checkpoints that fall due.
func TestALedgerMendsWhateverTheArchiveLoses(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 20)
	for i := range 5 {
		if w.grow(2); i < 2 {
			must(t, w.checkpoint())
		}
		w.mustTidy()
	}
	sound := w.Files()
	victims := [][]stripe.Blob{slices.Concat(w.named(segmentKind), w.named(mergedKind), w.named(checkpointKind), w.named(pieceKind))}
	for n := range sound {
		victims = append(victims, []stripe.Blob{n})
	}
	for _, log := range []Log{w, trimmed{w, w.store.Applied().Index - 1}} {
		for how, harm := range map[string]func(...stripe.Blob){"lost": w.lose, "spoilt": w.spoil} {
			for _, names := range victims {
				w.SetFiles(sound)
				w.Archive, _ = New(w.Storage, secret)
				harm(names...)
				for range 3 * len(sound) {
					if due, _ := w.Tidy(t.Context(), log, w.store.Applied().Index, 0); due {
						must(t, w.checkpoint())
					}
				}
				if err := w.restore(); err != nil {
					t.Errorf("with %d files %s, such as %v, and a log from %d: %v", len(names), how, name(names[0]), log.Trimmed(), err)
				}
			}
		}
	}
}

func TestALogThatHasOnlyGrownLacksNothing(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 22)
	for !w.mustTidy() {
		w.grow(40)
	}
	if lacking, err := w.Mend(t.Context(), w, w.store.Applied().Index); lacking || err != nil {
		t.Errorf("with a checkpoint due, it gave %v and %v", lacking, err)
	}
	w.lose(w.named(mergedKind)[1])
	for _, want := range []bool{true, false} {
		if lacking, err := w.Mend(t.Context(), w, w.store.Applied().Index); lacking != want || err != nil {
			t.Errorf("after a loss it gave %v and %v, want %v", lacking, err, want)
		}
	}
}

func TestAGapBehindAMergedSegmentIsFilledAtOnce(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 21)
	w.grow(8)
	w.mustTidy()
	w.lose(w.named(mergedKind)[1])
	w.mustTidy()
	must(t, w.restore())
}

func TestASalvageGivesAllBeforeAGapAndNothingAfter(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 22)
	w.grow(4)
	sound := w.Files()
	for lost := range 3 {
		w.SetFiles(sound)
		w.lose(w.named(segmentKind)[lost])
		survey, err := w.Survey(t.Context())
		must(t, err)
		got := []consensus.Entry{{}}
		gap, err := survey.Salvage(t.Context(), consensus.Position{}, func(some []consensus.Entry) error { got = append(got, some...); return nil })
		must(t, err)
		if want := w.entries[5*lost].Position; got[len(got)-1].Position != want || !errors.Is(gap, ErrGap) || !errors.Is(survey.Loss(t.Context()), ErrGap) {
			t.Errorf("it comes to %v, want %v, and gives: %v", got[len(got)-1].Position, want, gap)
		}
	}
}

func TestACheckpointThatAcceptsALossOutranksWhatTurnsUpLater(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 23)
	w.grow(2)
	ahead, before := w.fork(24), w.Files()
	ahead.grow(3)
	late := w.Files()
	w.SetFiles(before)
	w.SetErased(&stripe.Erasure{ID: 1})
	survey, err := w.Remains(t.Context())
	must(t, err)
	if _, err := w.Survey(t.Context()); !Lost(err) {
		t.Fatalf("before the loss is accepted, a survey gives %v", err)
	}
	must(t, errors.Join(w.store.Leap(consensus.Prefix{Position: survey.UntaggedSuccessor(time.Time{}, lineage.Token{})}, 0), w.checkpoint()))
	w.Add(late)
	must(t, w.restore())
	w.SetErased(&stripe.Erasure{ID: 2})
	if _, err := w.Survey(t.Context()); !Lost(err) {
		t.Errorf("after another loss, a survey gives %v", err)
	}
}

func TestALossStaysAcceptedWhileTheLogGoesOn(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 23)
	w.grow(2)
	w.SetErased(&stripe.Erasure{ID: 1})
	must(t, w.checkpoint())
	w.grow(2)
	must(t, w.restore())
	w.SetErased(&stripe.Erasure{ID: 2})
	if _, err := w.Survey(t.Context()); !Lost(err) {
		t.Errorf("after another loss, a survey gives %v", err)
	}
}

func TestASegmentIsOneFileHoweverOftenItIsTried(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 25)
	w.grow(1)
	first := w.Files()
	for range 1000 {
		w.segment(1, 5)
	}
	for n, f := range w.Files() {
		if !slices.Equal(f.Content, first[n].Content) {
			t.Fatalf("%v is new, or has other bytes", name(n))
		}
	}
}

func TestCheckpointsThatKeepFailingPileNoPiecesUp(t *testing.T) {
	t.Parallel()
	w, noise := newWorld(t, 26), make([]byte, 1<<20)
	rand.NewChaCha8([32]byte{}).Read(noise)
	w.commit(kv.Command{Txn: ledgertest.Txn(ledgertest.Put("k", string(noise)))})
	never := func(context.Context, consensus.Position) error { return ledgertest.ErrStopped }
	for try := range 20 {
		if try%10 == 5 {
			w.commit()
		}
		if err := w.Checkpoint(t.Context(), w.store, w.fs, "scratch", never); err == nil {
			t.Fatal("it succeeds")
		}
	}
	must(t, errors.Join(w.checkpoint(), w.restore()))
	var c checkpoint
	files, err := w.list(t.Context(), stripe.ForTidying)
	must(t, errors.Join(err, w.get(t.Context(), files.checkpoints[0], &c)))
	if len(files.pieces) > len(c.pieces()) || w.Sent>>20 > 4 {
		t.Errorf("%d pieces are left for a checkpoint of %d, and %d MiB were sent", len(files.pieces), len(c.pieces()), w.Sent>>20)
	}
}

// deaf says that it has deleted files, and keeps them.
type deaf struct {
	*ledgertest.Storage
	is atomic.Bool
}

func (d *deaf) Delete(ctx context.Context, refs []stripe.Ref) error {
	if d.is.Load() {
		return nil
	}
	return d.Storage.Delete(ctx, refs)
}

func TestDeletesThatFailUnseenAreNoticed(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 27)
	storage := &deaf{Storage: w.Storage}
	w.Archive, _ = New(storage, secret)
	w.grow(3)
	for _, failing := range []bool{true, false} {
		storage.is.Store(failing)
		w.mustTidy()
		w.mustTidy()
		if err := w.Undeleted(); (err != nil) != failing {
			t.Errorf("deletes fail: %t, and it gives %v", failing, err)
		}
	}
}

// checkpointsOfOneTable stores some between which most of the store stays the same, and prunes the log behind them.
func (w *world) checkpointsOfOneTable(count int) {
	noise := make([]byte, 1<<20)
	rand.NewChaCha8([32]byte{}).Read(noise)
	w.commit(kv.Command{Txn: ledgertest.Txn(ledgertest.Put("k", string(noise)))})
	for range count {
		w.commit()
		w.segment(len(w.entries)-1, len(w.entries)-1)
		must(w.t, w.checkpoint())
		w.mustTidy()
	}
}

func TestNoLostPieceSpoilsBothCheckpoints(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 28)
	w.checkpointsOfOneTable(3)
	sound := w.Files()
	for _, n := range w.named(pieceKind) {
		w.SetFiles(sound)
		w.lose(n)
		if err := w.restore(); err != nil {
			t.Errorf("without %v: %v", name(n), err)
		}
	}
}

func TestACheckpointIsDueIfTheLastTwoShareAPiece(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 29)
	w.checkpointsOfOneTable(1)
	var c checkpoint
	files, err := w.list(t.Context(), stripe.ForTidying)
	must(t, errors.Join(err, w.get(t.Context(), files.checkpoints[0], &c)))
	w.grow(1)
	c.At = w.store.Applied().Position
	must(t, w.put(t.Context(), w.newName(checkpointKind, markOf(c.At), 0), c))
	shared := w.mustTidy()
	w.grow(1)
	must(t, w.checkpoint())
	if apart := w.mustTidy(); !shared || apart {
		t.Errorf("one is due: %v, and after that: %v", shared, apart)
	}
}
