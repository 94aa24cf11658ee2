package archive

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/regrow-archive/regrow/internal/ledger/consensus"
	"github.com/regrow-archive/regrow/internal/ledger/kv"
	"github.com/regrow-archive/regrow/internal/ledger/ledgertest"
)

var (
	secret     = bytes.Repeat([]byte("s"), 32)
	quiet      = slog.New(slog.DiscardHandler)
	small      = kv.Options{CacheBytes: 4 << 20}
	errStopped = errors.New("the storage has stopped")
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// memory is a Storage that stops after so many calls.
type memory struct {
	mu    sync.Mutex
	files map[string][]byte
	calls int
	sent  int // bytes
}

func (m *memory) call(do func() error) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.calls--
	if m.calls < 0 {
		return errStopped
	}
	return do()
}

func (m *memory) Put(_ context.Context, name string, content []byte) error {
	return m.call(func() error {
		m.files[name], m.sent = content, m.sent+len(content)
		return nil
	})
}

func (m *memory) Get(_ context.Context, name string) (content []byte, err error) {
	err = m.call(func() error {
		if content = m.files[name]; content == nil {
			return os.ErrNotExist
		}
		return nil
	})
	return content, err
}

func (m *memory) List(context.Context) (names []string, err error) {
	err = m.call(func() error {
		names = slices.Collect(maps.Keys(m.files))
		return nil
	})
	return names, err
}

func (m *memory) Delete(_ context.Context, name string) error {
	return m.call(func() error {
		delete(m.files, name)
		return nil
	})
}

// world is a ledger's store and its archive.
type world struct {
	*Archive
	*memory
	t        *testing.T
	fs       vfs.FS
	store    *kv.Store
	log      *ledgertest.Log
	requests ledgertest.Requests
	entries  []consensus.Entry // by index
	digests  []uint64
}

func newWorld(t *testing.T, seed uint64) *world {
	w := &world{
		memory: &memory{files: map[string][]byte{}, calls: math.MaxInt}, t: t, fs: vfs.NewMem(), log: ledgertest.NewLog(consensus.Position{}),
		requests: ledgertest.Requests{Rand: rand.New(rand.NewPCG(seed, 0))}, entries: []consensus.Entry{{}}, digests: []uint64{0},
	}
	var err error
	w.Archive, err = New(w.memory, secret)
	must(t, err)
	w.store, err = kv.Open(w.fs, "store", quiet, small)
	must(t, err)
	t.Cleanup(func() { must(t, w.store.Close()) })
	return w
}

func (w *world) commit(commands ...kv.Command) {
	e := w.log.Append(commands...)
	outcomes, err := w.store.Apply([]consensus.Entry{e})
	must(w.t, err)
	w.entries, w.digests = append(w.entries, e), append(w.digests, outcomes[0].Digest)
}

func (w *world) segment(first, last int) {
	must(w.t, w.Append(w.t.Context(), w.entries[first-1].Position, w.entries[first:last+1], w.digests[last]))
}

// grow adds segments of five entries each.
func (w *world) grow(segments int) {
	for range segments {
		for range 5 {
			w.commit(w.requests.Command(), w.requests.Command())
		}
		w.segment(len(w.entries)-5, len(w.entries)-1)
	}
}

func (w *world) checkpoint() error {
	_, err := w.Checkpoint(w.t.Context(), w.store, w.fs, "scratch")
	return err
}

func (w *world) named(prefix string) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(w.files)), func(name string) bool { return !strings.HasPrefix(name, prefix) })
}

// restoreOn demands that a restore which succeeds has left the whole store, even after a power cut, and one which fails nothing.
func (w *world) restoreOn(fs *vfs.MemFS) error {
	w.t.Helper()
	end, err := w.Restore(w.t.Context(), fs, "restored", quiet, small)
	if err != nil {
		if _, absent := fs.Stat("restored"); absent == nil {
			w.t.Errorf("a store is left after: %v", err)
		}
		return err
	}
	store, err := kv.Open(fs.CrashClone(vfs.CrashCloneCfg{}), "restored", quiet, small)
	must(w.t, err)
	if want := w.store.Applied().Position; end != want || store.Applied().Position != want || store.Digest() != w.store.Digest() {
		w.t.Errorf("it has come to %v, want %v, or has other contents", store.Applied().Position, want)
	}
	must(w.t, errors.Join(store.Verify(w.t.Context()), store.Close()))
	return nil
}

func (w *world) restore() error { return w.restoreOn(vfs.NewCrashableMem()) }

func TestTheArchiveStaysBoundedAndRestoresEverything(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1)
	for range 8 {
		merged := w.store.Applied().Position
		w.grow(4)
		w.segment(len(w.entries)-12, len(w.entries)-3) // another site's
		must(t, w.restore())
		_, err := w.Merge(t.Context(), merged, w.store.Applied().Index)
		must(t, errors.Join(err, w.checkpoint(), w.Prune(t.Context()), w.restore()))
	}
	if len(w.named("segment")) != 1 || len(w.named("checkpoint")) != 2 || len(w.named("piece")) > 16 {
		t.Errorf("it holds %q", w.named(""))
	}
}

func TestEveryOperationMayBeBrokenOffAtAnyCall(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2)
	for range 3 {
		must(t, w.checkpoint())
		w.grow(2)
	}
	before, disk := w.files, vfs.NewCrashableMem()
	for name, operation := range map[string]func() error{
		"checkpoint": w.checkpoint,
		"prune":      func() error { return w.Prune(t.Context()) },
		"restore":    func() error { return w.restoreOn(disk) },
		"merge": func() error {
			_, err := w.Merge(t.Context(), w.entries[10].Position, 30)
			return err
		},
	} {
		for calls, err := 0, errStopped; err != nil; calls++ {
			w.files, w.calls = maps.Clone(before), calls
			if err = operation(); err != nil && !errors.Is(err, errStopped) {
				t.Fatalf("%s after %d calls: %v", name, calls, err)
			}
			w.calls = math.MaxInt
			must(t, errors.Join(w.Prune(t.Context()), w.restore()))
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
	must(t, w.Prune(t.Context()))
	w.grow(3)
	w.segment(9, 17)
	segments, sound := w.named("segment"), w.files
	needed := segments[len(segments)-2:] // entries 18 to 25 are nowhere else
	for _, name := range slices.Concat(segments, w.named("checkpoint"), w.named("piece-000000000000000a")) {
		flipped := slices.Clone(sound[name])
		flipped[len(flipped)/2] ^= 1
		for _, damaged := range [][]byte{flipped, flipped[:3], sound[w.named("piece")[0]]} {
			w.files = maps.Clone(sound)
			w.files[name] = damaged
			err := w.restore()
			named := errors.Is(err, ErrGap) && errors.Is(err, ErrUnreadable) && strings.Contains(err.Error(), name)
			if slices.Contains(needed, name) != named || err != nil && !named {
				t.Errorf("with %s damaged: %v", name, err)
			}
		}
	}
	w.files = sound
	delete(w.files, needed[0])
	if err := w.restore(); !errors.Is(err, ErrGap) {
		t.Errorf("with a segment lost: %v", err)
	}
}

func TestTwoHistoriesAreNeverMixedOrChosenBetween(t *testing.T) {
	t.Parallel()
	for _, length := range []int{3, 5, 10} {
		w, other := newWorld(t, 4), newWorld(t, 5)
		w.grow(1)
		other.grow(2)
		other.Archive = w.Archive
		other.segment(1, length)
		_, mergeErr := w.Merge(t.Context(), consensus.Position{}, 5)
		if err := w.restore(); !errors.Is(err, consensus.ErrDiverged) || !errors.Is(mergeErr, consensus.ErrDiverged) {
			t.Errorf("beside another of %d entries, a restore gives %v and a merge %v", length, err, mergeErr)
		}
	}
}

func TestAReplayThatLeadsElsewhereFails(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 6)
	w.commit()
	w.digests[1]++
	w.segment(1, 1)
	if w.restore() == nil {
		t.Error("it succeeds")
	}
}

func TestACheckpointSendsOnlyWhatTheArchiveLacks(t *testing.T) {
	t.Parallel()
	w, noise := newWorld(t, 7), make([]byte, 1<<20)
	rand.NewChaCha8([32]byte{}).Read(noise)
	w.commit(kv.Command{Txn: ledgertest.Txn(ledgertest.Put("k", string(noise)))})
	must(t, errors.Join(w.checkpoint(), w.checkpoint()))
	again := w.sent >> 20
	for _, name := range w.named("piece") {
		delete(w.files, name)
	}
	must(t, errors.Join(w.checkpoint(), w.restore()))
	if again != 1 || w.sent>>20 != 2 {
		t.Errorf("two checkpoints sent %d MiB, and with a third after a loss %d", again, w.sent>>20)
	}
}

func TestALargeFileIsCutIntoPieces(t *testing.T) {
	t.Parallel()
	w, content := newWorld(t, 8), append(make([]byte, pieceBytes), "end"...)
	pieces, err := w.putPieces(t.Context(), bytes.NewReader(content), 1, nil)
	must(t, errors.Join(err, restore{Archive: w.Archive, fs: w.fs}.fetch(t.Context(), 0, file{"large", pieces})))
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
	for _, name := range w.named("piece") {
		delete(w.files, name)
	}
	if w.Prune(t.Context()) == nil {
		t.Error("it finds no fault")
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
	for name, content := range w.files {
		if bytes.Contains(content, []byte(key)) || bytes.Contains(content, []byte(value)) {
			t.Errorf("%s is readable", name)
		}
	}
	w.Archive, _ = New(w.memory, bytes.ToUpper(secret))
	if _, short := New(w.memory, secret[1:]); short == nil || !errors.Is(w.restore(), ErrUnreadable) {
		t.Errorf("a short secret gives %v, and another one %v", short, w.restore())
	}
}

func TestARestoreRefusesWhatItCannotBeSureOf(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 11)
	empty := w.restore()
	w.grow(1)
	_, occupied := w.Restore(t.Context(), w.fs, "store", quiet, small)
	w.files["segment2-1"] = []byte("of a later release")
	if unknown := w.restore(); empty == nil || occupied == nil || unknown == nil {
		t.Errorf("an empty archive gives %v, a folder in use %v, and an unknown file %v", empty, occupied, unknown)
	}
}

// overtaken is a Storage whose first list misses the last segment, as one may that runs beside a merge.
type overtaken struct {
	*memory
	once sync.Once
}

func (o *overtaken) List(ctx context.Context) ([]string, error) {
	names, err := o.memory.List(ctx)
	o.once.Do(func() { names = slices.Sorted(slices.Values(names))[:len(names)-1] })
	return names, err
}

func TestARestoreListsUntilTheEndStandsStill(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12)
	w.grow(2)
	w.storage = &overtaken{memory: w.memory}
	must(t, w.restore())
}

func TestACheckpointThatRottedOnItsWayIsPassedOver(t *testing.T) {
	t.Parallel()
	w, noise := newWorld(t, 13), make([]byte, 100_000)
	rand.NewChaCha8([32]byte{}).Read(noise)
	w.commit(kv.Command{Txn: ledgertest.Txn(ledgertest.Put("k", string(noise)))})
	w.segment(1, 1)
	must(t, w.checkpoint())
	table, err := parseName(slices.MaxFunc(w.named("piece"), func(a, b string) int { return len(w.files[a]) - len(w.files[b]) }))
	var content []byte
	must(t, errors.Join(err, w.get(t.Context(), table, &content)))
	content[len(noise)/2] ^= 1
	must(t, errors.Join(w.put(t.Context(), table, content), w.restore()))
}
