package archive

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/ledger/consensus"
	"github.com/regrow-archive/regrow/internal/ledger/kv"
	"github.com/regrow-archive/regrow/internal/ledger/ledgertest"
)

var (
	secret = bytes.Repeat([]byte("s"), 32)
	quiet  = slog.New(slog.DiscardHandler)
	small  = kv.Options{CacheBytes: 4 << 20}
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// world is a ledger's store and its archive. It is also that ledger's Log.
type world struct {
	*Archive
	*ledgertest.Storage
	t        *testing.T
	fs       vfs.FS
	store    *kv.Store
	log      *ledgertest.Log
	requests ledgertest.Requests
	entries  []consensus.Entry // by index
	digests  []uint64
	trimmed  uint64
}

func newWorld(t *testing.T, seed uint64) *world {
	w := &world{
		Storage: new(ledgertest.Storage), t: t, fs: vfs.NewMem(), log: ledgertest.NewLog(firstPosition(t)),
		requests: ledgertest.Requests{Rand: rand.New(rand.NewPCG(seed, 0))}, entries: []consensus.Entry{{}}, digests: []uint64{0},
	}
	var err error
	w.Archive, err = New(w.Storage, secret)
	must(t, err)
	w.store, err = kv.Open(w.fs, "store", quiet, small)
	must(t, err)
	t.Cleanup(func() { must(t, w.store.Close()) })
	return w
}

// fork gives a world with the same log so far, and the same archive.
func (w *world) fork(seed uint64) *world {
	other := newWorld(w.t, seed)
	for _, e := range w.entries[1:] {
		other.add(e)
	}
	other.Archive, other.Storage, other.log = w.Archive, w.Storage, ledgertest.NewLog(w.store.Applied().Position)
	return other
}

func (w *world) Trimmed() uint64 { return w.trimmed }

func (w *world) Root() consensus.Epoch { return w.store.Applied().Root }

func (w *world) Position(index uint64) (consensus.Position, error) {
	return w.entries[index].Position, nil
}

func (w *world) Stable(after uint64, _ int) ([]consensus.Entry, error) {
	return w.entries[after+1 : min(len(w.entries), int(after)+13)], nil
}

func (w *world) add(e consensus.Entry) {
	outcomes, err := w.store.Apply([]consensus.Entry{e})
	must(w.t, err)
	w.entries, w.digests = append(w.entries, e), append(w.digests, outcomes[0].Digest)
}

func (w *world) commit(commands ...kv.Command) { w.add(w.log.Append(commands...)) }

func (w *world) segment(first, last int) {
	of := GenerationOf(w.entries[last].Epoch, w.Root())
	_, err := w.Append(w.t.Context(), Segment{w.entries[first-1].Position, w.entries[first : last+1], w.digests[last], of, uint64(first - 1)}, false)
	must(w.t, err)
}

// extend adds a segment of so many entries.
func (w *world) extend(entries int) {
	for range entries {
		w.commit(w.requests.Command(), w.requests.Command())
	}
	w.segment(len(w.entries)-entries, len(w.entries)-1)
}

// grow adds segments of five entries each.
func (w *world) grow(segments int) {
	for range segments {
		w.extend(5)
	}
}

func (w *world) checkpoint() error {
	return w.Checkpoint(w.t.Context(), w.store, w.fs, "scratch", func(context.Context, consensus.Position) error { return nil })
}

func (w *world) tidy() (due bool, _ error) {
	return w.Tidy(w.t.Context(), w, w.store.Applied().Index, 0)
}

func (w *world) mustTidy() (due bool) {
	w.t.Helper()
	due, err := w.tidy()
	must(w.t, err)
	return due
}

func (w *world) named(k kind) (names []stripe.Blob) {
	for n := range w.Files() {
		if name(n).kind() == k {
			names = append(names, n)
		}
	}
	slices.SortFunc(names, func(a, b stripe.Blob) int { return bytes.Compare(a[:], b[:]) })
	return names
}

func (w *world) edit(change func(map[stripe.Blob]ledgertest.Stored)) {
	files := w.Files()
	change(files)
	w.SetFiles(files)
}

func (w *world) lose(names ...stripe.Blob) {
	w.edit(func(files map[stripe.Blob]ledgertest.Stored) {
		maps.DeleteFunc(files, func(n stripe.Blob, _ ledgertest.Stored) bool { return slices.Contains(names, n) })
	})
}

// restore demands that one which succeeds has given this world's store, and that what it loaded outlasts a power cut.
func (w *world) restore() error {
	w.t.Helper()
	ctx, fs := w.t.Context(), vfs.NewCrashableMem()
	survey, err := w.Survey(ctx)
	if err == nil {
		err = survey.Load(ctx, fs, "restored", quiet)
	}
	if err != nil {
		return err
	}
	root, _ := fs.OpenDir("")
	must(w.t, errors.Join(root.Sync(), root.Close()))
	store, err := kv.Open(fs.CrashClone(vfs.CrashCloneCfg{}), "restored", quiet, small)
	must(w.t, err)
	defer func() { must(w.t, errors.Join(store.Verify(ctx), store.Close())) }()
	apply := func(entries []consensus.Entry) error {
		_, err := store.Apply(entries)
		return err
	}
	if err := survey.Replay(ctx, store.Applied().Position, apply); err != nil {
		return err
	}
	must(w.t, apply(survey.Tail))
	if want := w.store.Applied().Position; survey.End() != want || store.Applied().Position != want || store.Digest() != w.store.Digest() {
		w.t.Errorf("it has come to %v, want %v, or has other contents", store.Applied().Position, want)
	}
	return nil
}

func TestTheArchiveStaysBoundedAndRestoresEverything(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1)
	for range 8 {
		w.grow(4)
		w.segment(len(w.entries)-12, len(w.entries)-3) // another site's
		must(t, w.restore())
		must(t, w.checkpoint())
		w.mustTidy()
		must(t, w.restore())
	}
	if len(w.named(segmentKind)) > 2 || len(w.named(mergedKind)) > 2 || len(w.named(checkpointKind)) != 2 || len(w.named(pieceKind)) > 16 {
		t.Errorf("it holds %d files", len(w.Files()))
	}
}

func TestEveryOperationMayBeBrokenOffAtAnyCall(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2)
	for range 3 {
		w.grow(2)
		must(t, w.checkpoint())
	}
	w.grow(4)
	before := w.Files()
	for name, operation := range map[string]func() error{
		"checkpoint": w.checkpoint,
		"tidy":       func() error { _, err := w.tidy(); return err },
	} {
		for calls, err := int64(0), ledgertest.ErrStopped; err != nil; calls++ {
			var made atomic.Int64
			w.SetFiles(before)
			w.Before(func(context.Context, bool) error {
				if made.Add(1) > calls {
					return ledgertest.ErrStopped
				}
				return nil
			})
			if err = operation(); err != nil && !errors.Is(err, ledgertest.ErrStopped) {
				t.Fatalf("%s after %d calls: %v", name, calls, err)
			}
			w.Before(nil)
			must(t, w.restore())
			w.mustTidy()
			must(t, w.restore())
		}
	}
}

func TestADamagedFileIsPassedOverOrNamed(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3)
	for range 2 {
		w.grow(1)
		must(t, w.checkpoint())
	}
	w.grow(3)
	w.segment(9, 17)
	segments, sound := w.named(segmentKind), w.Files()
	needed := segments[len(segments)-2:] // entries 18 to 25 are nowhere else
	for damagedName, file := range sound {
		flipped := slices.Clone(file.Content)
		flipped[len(flipped)/2] ^= 1
		other := sound[slices.DeleteFunc(slices.Clone(segments), func(n stripe.Blob) bool { return n == damagedName })[0]]
		for _, damaged := range [][]byte{flipped, flipped[:3], other.Content} {
			w.SetFiles(sound)
			w.edit(func(files map[stripe.Blob]ledgertest.Stored) {
				files[damagedName] = ledgertest.Stored{Content: damaged}
			})
			err := w.restore()
			named := errors.Is(err, ErrGap) && errors.Is(err, ErrUnreadable) && strings.Contains(err.Error(), name(damagedName).String())
			if slices.Contains(needed, damagedName) != named || err != nil && !named {
				t.Errorf("with %v damaged: %v", name(damagedName), err)
			}
		}
	}
	w.SetFiles(sound)
	w.lose(needed[0])
	if err := w.restore(); !errors.Is(err, ErrGap) {
		t.Errorf("with a segment lost: %v", err)
	}
}

func TestASegmentOfALostHistoryDoesNoHarm(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ overlap, length int }{{0, 1}, {0, 2}, {0, 4}, {0, 40}, {3, 1}, {3, 40}} {
		w := newWorld(t, 4)
		w.grow(2)
		lost, before := w.fork(5), w.Files()
		for range c.length {
			lost.commit(lost.requests.Command())
		}
		lost.segment(11-c.overlap, 10+c.length)
		late := lost.Files()
		w.SetFiles(before)
		w.extend(1) // as ledgers do at a new epoch, before they acknowledge anything
		for range 4 {
			w.extend(1 + c.length%3)
			w.edit(func(files map[stripe.Blob]ledgertest.Stored) { maps.Copy(files, late) })
			must(t, w.restore())
			survey, err := w.Survey(t.Context())
			must(t, err)
			if err := survey.Replay(t.Context(), lost.entries[11].Position, func([]consensus.Entry) error { return nil }); !errors.Is(err, consensus.ErrDiverged) {
				t.Errorf("%+v: a ledger of the lost history is told: %v", c, err)
			}
			w.mustTidy()
			must(t, w.restore())
		}
	}
}

func TestOneNodesWordNeitherBlocksARestoreNorDeletesAnything(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 6)
	w.grow(2)
	must(t, w.checkpoint())
	w.grow(2)
	w.edit(func(files map[stripe.Blob]ledgertest.Stored) {
		for k := range claimKind + 2 {
			for index := range uint64(100) {
				n := w.nameIn(GenerationOf(w.store.Applied().Epoch, 0), k, consensus.Position{Index: index}, 1000)
				n[15] += byte(index % 2) // the others are of writes that failed
				files[stripe.Blob(n)] = ledgertest.Stored{Content: []byte("made up"), Torn: true}
			}
		}
	})
	must(t, w.restore())
	w.mustTidy()
	must(t, w.restore())
}

func TestTheLastCopyOfTheTailIsEnough(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 6)
	w.grow(3)
	w.edit(func(files map[stripe.Blob]ledgertest.Stored) {
		for n, f := range files {
			files[n] = ledgertest.Stored{Content: f.Content, Torn: true}
		}
	})
	must(t, w.restore())
}

func TestAMergedSegmentThatIsNotWholeReplacesNothing(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 14)
	w.grow(3)
	short := w.Files()
	w.mustTidy()
	for _, n := range w.named(mergedKind) {
		short[n] = ledgertest.Stored{Torn: true}
	}
	w.SetFiles(short)
	w.Before(func(_ context.Context, put bool) error { return map[bool]error{true: ledgertest.ErrStopped}[put] })
	if _, err := w.tidy(); err == nil {
		t.Error("it is not merged again")
	}
	must(t, w.restore())
}

func TestACheckpointIsDueAfterEnoughLogOrAGap(t *testing.T) {
	t.Parallel()
	w, noise := newWorld(t, 15), make([]byte, leastLogBytes)
	rand.NewChaCha8([32]byte{}).Read(noise)
	w.grow(3)
	short := w.mustTidy()
	w.lose(w.named(mergedKind)...)
	w.grow(1)
	gap := w.mustTidy()
	must(t, w.checkpoint())
	mended := w.mustTidy()
	w.commit(kv.Command{Txn: ledgertest.Txn(ledgertest.Put("k", string(noise)))})
	w.segment(len(w.entries)-1, len(w.entries)-1)
	if long := w.mustTidy(); short || !gap || mended || !long {
		t.Errorf("due after a short log: %v, a gap: %v, a checkpoint: %v, a long log: %v", short, gap, mended, long)
	}
}

func TestACheckpointSendsOnlyWhatTheArchiveLacks(t *testing.T) {
	t.Parallel()
	w, noise := newWorld(t, 7), make([]byte, 1<<20)
	rand.NewChaCha8([32]byte{}).Read(noise)
	w.commit(kv.Command{Txn: ledgertest.Txn(ledgertest.Put("k", string(noise)))})
	must(t, errors.Join(w.checkpoint(), w.checkpoint()))
	again := w.Sent >> 20
	w.lose(w.named(pieceKind)...)
	must(t, errors.Join(w.checkpoint(), w.restore()))
	if again != 1 || w.Sent>>20 != 2 {
		t.Errorf("two checkpoints sent %d MiB, and with a third after a loss %d", again, w.Sent>>20)
	}
}

func TestACheckpointIsNotCompletedUntilItsPositionIsSafe(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 16)
	w.commit(w.requests.Command())
	err := w.Checkpoint(t.Context(), w.store, w.fs, "scratch", func(context.Context, consensus.Position) error { return ledgertest.ErrStopped })
	if err == nil || len(w.named(checkpointKind)) > 0 {
		t.Errorf("it gives %v, and leaves %d", err, len(w.named(checkpointKind)))
	}
}

func TestALargeFileIsCutIntoPieces(t *testing.T) {
	t.Parallel()
	w, content := newWorld(t, 8), append(make([]byte, pieceBytes), "end"...)
	pieces, err := w.putPieces(t.Context(), bytes.NewReader(content), 1, nil)
	must(t, err)
	files, err := w.list(t.Context(), stripe.ForTidying)
	must(t, errors.Join(err, loader{Archive: w.Archive, fs: w.fs, pieces: byName(files.pieces)}.fetch(t.Context(), 0, storeFile{"large", pieces})))
	if got, _ := w.fs.(*vfs.MemFS).UnsafeGetFileDataBuffer("large"); len(pieces) != 2 || !bytes.Equal(got, content) {
		t.Errorf("%d pieces give %d bytes", len(pieces), len(got))
	}
}

func TestNothingIsPrunedBehindACheckpointThatIsNotWhole(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 9)
	for range 2 {
		w.grow(1)
		must(t, w.checkpoint())
	}
	w.lose(w.named(pieceKind)...)
	if due, err := w.tidy(); err == nil || !due {
		t.Errorf("it gives %v, and asks for another: %v", err, due)
	}
	must(t, w.restore())
}

func TestOnlyTheSecretOpensTheArchive(t *testing.T) {
	t.Parallel()
	const key, value = "q7Zk0vXw", "J3pLr9aTb"
	w := newWorld(t, 10)
	w.commit(kv.Command{Txn: ledgertest.Txn(ledgertest.Put(key, value))})
	w.segment(1, 1)
	must(t, w.checkpoint())
	if !bytes.Contains(w.entries[1].Data, []byte(value)) {
		t.Fatal("compression alone hides the value")
	}
	for n, f := range w.Files() {
		if bytes.Contains(f.Content, []byte(key)) || bytes.Contains(f.Content, []byte(value)) {
			t.Errorf("%v is readable", name(n))
		}
	}
	w.Archive, _ = New(w.Storage, bytes.ToUpper(secret))
	if _, short := New(w.Storage, secret[1:]); short == nil || !errors.Is(w.restore(), ErrUnreadable) {
		t.Errorf("a short secret gives %v, and another one %v", short, w.restore())
	}
}

func TestAFileOfALaterReleaseStopsARestore(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 11)
	w.grow(1)
	w.edit(func(files map[stripe.Blob]ledgertest.Stored) {
		files[stripe.Blob(w.newName(claimKind+1, mark{}, 0))] = ledgertest.Stored{Content: []byte("new")}
	})
	if w.restore() == nil {
		t.Error("it succeeds")
	}
}

func TestACheckpointThatRottedOnItsWayIsPassedOver(t *testing.T) {
	t.Parallel()
	w, noise := newWorld(t, 13), make([]byte, 100_000)
	rand.NewChaCha8([32]byte{}).Read(noise)
	w.commit(kv.Command{Txn: ledgertest.Txn(ledgertest.Put("k", string(noise)))})
	w.segment(1, 1)
	must(t, w.checkpoint())
	files, err := w.list(t.Context(), stripe.ForTidying)
	table := slices.MaxFunc(files.pieces, func(a, b file) int { return int(a.Bytes) - int(b.Bytes) })
	var content []byte
	must(t, errors.Join(err, w.get(t.Context(), table, &content)))
	content[len(noise)/2] ^= 1
	must(t, errors.Join(w.put(t.Context(), table.name, content), w.restore()))
}
