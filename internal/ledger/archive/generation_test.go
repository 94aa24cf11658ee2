package archive

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/lineage"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/ledger/consensus"
	"github.com/regrow-archive/regrow/internal/ledger/ledgertest"
)

// The other files' tests run in generation zero, unless this one calls them.
func TestInAGeneration(t *testing.T) {
	for name, test := range map[string]func(*testing.T){
		"bounded": TestTheArchiveStaysBoundedAndRestoresEverything, "broken off": TestEveryOperationMayBeBrokenOffAtAnyCall,
		"damaged": TestADamagedFileIsPassedOverOrNamed, "one node's word": TestOneNodesWordNeitherBlocksARestoreNorDeletesAnything,
		"last copy": TestTheLastCopyOfTheTailIsEnough, "torn merge": TestAMergedSegmentThatIsNotWholeReplacesNothing,
		"checkpoint due": TestACheckpointIsDueAfterEnoughLogOrAGap, "reuse": TestACheckpointSendsOnlyWhatTheArchiveLacks,
		"secret": TestOnlyTheSecretOpensTheArchive, "mending": TestALedgerMendsWhateverTheArchiveLoses,
		"salvage": TestASalvageGivesAllBeforeAGapAndNothingAfter, "accepted loss": TestALossStaysAcceptedWhileTheLogGoesOn,
		"one file": TestASegmentIsOneFileHoweverOftenItIsTried, "pruned pieces": TestPiecesThatArePrunedUnderACheckpointLoseNothing,
		"dropped": TestASurveyDoesNotReadAllThatTheNodesHaveDroppedMeanwhile, "unreadable": TestASurveyDoubtsAnEndThatStaysListedAndUnreadable,
	} {
		t.Run(name, test)
	}
}

func firstPosition(t *testing.T) consensus.Position {
	if strings.HasPrefix(t.Name(), "TestInAGeneration") {
		return consensus.Position{Epoch: consensus.FirstGeneration.Next(0)}
	}
	return consensus.Position{}
}

// open has the world go on in an epoch above all that a survey finds, as ledgers do that start without a majority.
func (w *world) open() consensus.Epoch {
	survey, err := w.Remains(w.t.Context())
	must(w.t, err)
	at := w.store.Applied().Position
	at.Epoch = at.Epoch.Reaching(survey.Claimed).Reaching(consensus.FirstGeneration).Next(0)
	must(w.t, w.Claim(w.t.Context(), at.Epoch))
	w.log = ledgertest.NewLog(at)
	return at.Epoch
}

// hidden gives the files that some steps store, and takes them away.
func (w *world) hidden(steps func()) map[stripe.Blob]ledgertest.Stored {
	before := w.Files()
	steps()
	added := w.Files()
	maps.DeleteFunc(added, func(n stripe.Blob, _ ledgertest.Stored) bool {
		return before[n].Content != nil || name(n).kind() == claimKind
	})
	w.lose(slices.Collect(maps.Keys(added))...)
	return added
}

// The lost history has many segments, as the deposits of 0.2.1 do, and so has names beyond all of the other's.
func TestASupersededHistoryNeverWinsHoweverLongItIs(t *testing.T) {
	for _, lostOpens := range []bool{false, true} {
		t.Run(fmt.Sprint("it has a generation: ", lostOpens), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 40)
			w.grow(2)
			lost := w.fork(41)
			late := w.hidden(func() {
				if lostOpens {
					lost.open()
				}
				lost.grow(6)
			})
			w.open()
			for range 12 {
				w.extend(3)
				w.Add(late)
				w.Archive, _ = New(w.Storage, secret)
				must(t, w.restore())
				w.mustTidy()
				must(t, w.restore())
			}
			if left := w.named(segmentKind); len(left) > 1 || len(w.named(claimKind)) != 1 {
				t.Errorf("%d segments and %d claims are left", len(left), len(w.named(claimKind)))
			}
		})
	}
}

// Each opening sees some of the unfinished segments of those before it, and may die with some of its own.
func TestAnyOrderOfOpeningsAndLateSegmentsKeepsWhatWasSafe(t *testing.T) {
	t.Parallel()
	for seed := range uint64(100) {
		r, w := rand.New(rand.NewPCG(seed, 1)), newWorld(t, seed)
		w.grow(1)
		var safe consensus.Position
		var late []map[stripe.Blob]ledgertest.Stored
		for opening := range uint64(8) {
			for _, files := range late {
				if w.lose(slices.Collect(maps.Keys(files))...); r.IntN(2) == 0 {
					w.Add(files)
				}
			}
			var durable uint64
			if w, durable = w.load(100*seed + opening); len(w.entries) <= int(safe.Index) || w.entries[safe.Index].Position != safe {
				t.Fatalf("seed %d: opening %d lacks %v", seed, opening, safe)
			}
			of, began, stored := GenerationOf(w.open(), 0), durable, durable
			store := func(after, through, durable uint64) {
				_, err := w.Append(t.Context(), Segment{w.entries[after].Position, w.entries[after+1 : through+1], 0, of, durable}, false)
				must(t, err)
			}
			for range r.IntN(4) {
				w.commit()
				end := min(w.store.Applied().Index, stored+1+r.Uint64N(3))
				store(stored, end, durable)
				if stored = end; w.entries[end].Epoch == of.Epoch {
					safe, durable = w.entries[end].Position, end
				}
				if durable == end && r.IntN(6) == 0 {
					_, err := w.Tidy(t.Context(), w, end, 0)
					must(t, err)
				}
			}
			for range 1 + r.IntN(3) {
				w.commit()
			}
			late = append(late, w.hidden(func() {
				if r.IntN(3) == 0 { // it is another ledger's, which has heard nothing of those
					stored, durable = began, began
				}
				store(stored, w.store.Applied().Index, durable)
			}))
		}
	}
}

// load gives a world with the archive's log, and the index from which that must be stored again.
func (w *world) load(seed uint64) (_ *world, durable uint64) {
	other := newWorld(w.t, seed)
	other.Storage = w.Storage
	other.Archive, _ = New(w.Storage, secret)
	survey, err := other.Survey(w.t.Context())
	must(w.t, err)
	take := func(entries []consensus.Entry) error {
		for _, e := range entries {
			other.add(e)
		}
		return nil
	}
	must(w.t, errors.Join(survey.Replay(w.t.Context(), consensus.Position{}, take), take(survey.Tail)))
	return other, survey.Durable
}

// backup gives a world that has claimed the place of the archive's log, and has yet to store its checkpoint.
func (w *world) backup(seed uint64, token lineage.Token) *world {
	other := newWorld(w.t, seed)
	other.Storage = w.Storage
	other.Archive, _ = New(w.Storage, secret)
	other.commit(other.requests.Command())
	survey, err := other.Remains(w.t.Context())
	must(w.t, err)
	at, err := survey.Succeed(w.t.Context(), token)
	must(w.t, errors.Join(err, other.store.Leap(at, 0)))
	other.entries, other.digests = make([]consensus.Entry, at.Index+1), make([]uint64, at.Index+1)
	other.entries[at.Index].Position, other.trimmed = at.Position, at.Index
	return other
}

// No file of the log is left at either load, and no clock is asked. The first history is the longer, and has more checkpoints.
func TestASecondBackupSupersedesTheFirstAndItsFilesAreFreed(t *testing.T) {
	t.Parallel()
	era := lineage.Era(volume.EpochAt(time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)))
	first := newWorld(t, 42).backup(43, lineage.Token{Era: era})
	must(t, first.checkpoint())
	first.open()
	for range 3 {
		first.grow(3)
		must(t, first.checkpoint())
	}
	late := first.Files()
	first.SetFiles(nil)
	second := first.backup(44, lineage.Token{Era: era, Seq: 30})
	must(t, second.checkpoint())
	second.Add(late)
	must(t, second.restore())
	second.open()
	for range 3 {
		second.grow(2)
		must(t, second.restore())
	}
	before := len(second.Files())
	if _, err := first.tidy(); err == nil || len(second.Files()) != before {
		t.Errorf("a ledger of the first history tidies: %v", err)
	}
	second.mustTidy()
	must(t, second.restore())
	for n := range second.Files() {
		if late[n].Content != nil {
			t.Errorf("%v is left", name(n))
		}
	}
}

// One run stalls right after its last look. The other finishes, and the ledgers go on from that.
func TestALoadThatStallsAfterItsLastLookDoesNotPassOneThatHasFinished(t *testing.T) {
	for _, stalledFirst := range []bool{true, false} {
		t.Run(fmt.Sprint("it has claimed first: ", stalledFirst), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 32)
			stalled, finished := w.backup(33, lineage.Token{}), w.backup(34, lineage.Token{})
			if !stalledFirst {
				stalled, finished = finished, stalled
			}
			looks := 0
			must(t, stalled.Checkpoint(t.Context(), stalled.store, stalled.fs, "scratch", func(context.Context, consensus.Position) error {
				if looks++; looks == 2 {
					must(t, finished.checkpoint())
					finished.open()
					finished.grow(2)
				}
				return nil
			}))
			must(t, finished.restore())
		})
	}
}

func TestOfTwoLoadsThatHaveSeenTheSameOnlyOneGoesOn(t *testing.T) {
	t.Parallel()
	survey, err := newWorld(t, 35).Remains(t.Context())
	must(t, err)
	_, first := survey.Succeed(t.Context(), lineage.Token{})
	_, second := survey.Succeed(t.Context(), lineage.Token{})
	if first != nil || !errors.Is(second, ErrOvertaken) {
		t.Errorf("they give %v and %v", first, second)
	}
}

func TestAHigherGenerationThatCannotBeReadIsADoubt(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 36)
	w.open()
	w.grow(1)
	lost := w.fork(37)
	late := w.hidden(func() { lost.grow(3) })
	w.open()
	w.spoil(slices.Collect(maps.Keys(w.hidden(func() { w.extend(1) })))...)
	w.Add(late)
	w.Archive, _ = New(w.Storage, secret)
	if _, err := w.Survey(t.Context()); !errors.Is(err, ErrGap) {
		t.Errorf("a survey gives %v", err)
	}
}

// The abandoned history has names that vouch for it, and all its files end before the live one does. Its segments reach
// further from the fork than the live ones, or its merged segment or its checkpoint has their indexes.
func TestAnAbandonedHistoryOfGenerationZeroIsPassedOverOnceAGenerationHasBegun(t *testing.T) {
	for name, abandon := range map[string]func(*world){
		"segments":   func(lost *world) { lost.extend(4); lost.grow(1) },
		"merged":     func(lost *world) { lost.grow(3); lost.mustTidy() },
		"checkpoint": func(lost *world) { lost.extend(4); must(lost.t, lost.checkpoint()) },
	} {
		for _, segments := range []int{1, 4} {
			t.Run(fmt.Sprint(name, segments), func(t *testing.T) {
				t.Parallel()
				w := newWorld(t, 50)
				w.grow(2)
				lost, shared := w.fork(51), w.Files()
				late := w.hidden(func() { abandon(lost) })
				w.SetFiles(shared)
				for range 3 {
					w.extend(2)
				}
				w.open()
				for range segments {
					w.extend(20 / segments)
				}
				w.Add(late)
				must(t, w.restore())

				survey, err := w.Survey(t.Context())
				must(t, err)
				must(t, survey.Rehearse(t.Context()))
				err = survey.Replay(t.Context(), lost.entries[12].Position, func([]consensus.Entry) error { return nil })
				if !errors.Is(err, consensus.ErrDiverged) {
					t.Errorf("a ledger of the abandoned history is told: %v", err)
				}
			})
		}
	}
}
