package kv_test

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"github.com/regrow-archive/regrow/internal/etcd/ledgerapi"
	"github.com/regrow-archive/regrow/internal/ledger/consensus"
	"github.com/regrow-archive/regrow/internal/ledger/kv"
	"github.com/regrow-archive/regrow/internal/ledger/ledgertest"
	"github.com/regrow-archive/regrow/internal/ledger/lsm"
)

var txn, put = ledgertest.Txn, ledgertest.Put

func everything() *pb.RangeRequest { return &pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}} }

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// store is a kv.Store that a test can reopen.
type store struct {
	*kv.Store
	t       testing.TB
	fs      vfs.FS
	options kv.Options
	log     *ledgertest.Log
}

func open(t testing.TB, fs vfs.FS, options kv.Options) *store {
	options.CacheBytes = 4 << 20
	s := &store{t: t, fs: fs, options: options}
	s.reopen()
	s.log = ledgertest.NewLog(s.Applied().Position)
	t.Cleanup(s.close)
	return s
}

func empty(t testing.TB) *store { return open(t, vfs.NewMem(), kv.Options{}) }

func (s *store) close() {
	if s.Store != nil {
		must(s.t, s.Close())
		s.Store = nil
	}
}

func (s *store) reopen() {
	s.close()
	var err error
	s.Store, err = kv.Open(s.fs, "store", slog.Default(), s.options)
	must(s.t, err)
}

func (s *store) apply(entries ...consensus.Entry) (all []kv.Outcome) {
	s.t.Helper()
	for len(all) < len(entries) {
		outcomes, err := s.Apply(entries[len(all):])
		must(s.t, err)
		all = append(all, outcomes...)
	}
	return all
}

func (s *store) command(c kv.Command) kv.Result { return s.apply(s.log.Append(c))[0].Results[0] }
func (s *store) try(requests ...any) kv.Result  { return s.command(kv.Command{Txn: txn(requests...)}) }

func (s *store) do(requests ...any) {
	s.t.Helper()
	must(s.t, s.try(requests...).Err)
}

func (s *store) get(q *pb.RangeRequest) *pb.RangeResponse {
	s.t.Helper()
	r, err := s.Read(txn(q))
	must(s.t, err)
	return r.Responses[0].GetResponseRange()
}

// contents is all that the store would ever answer.
func (s *store) contents() string {
	s.t.Helper()
	must(s.t, s.Verify(s.t.Context()))
	totals, _, err := s.Totals([]byte{0}, []byte{0}, 0)
	must(s.t, err)
	return fmt.Sprint(s.get(everything()), totals, s.Leases(), s.Applied(), s.Digest())
}

func randomLog(seed uint64, n int) (entries []consensus.Entry) {
	r, log := ledgertest.Requests{Rand: rand.New(rand.NewPCG(seed, 0))}, ledgertest.NewLog(consensus.Position{})
	for i := range n {
		r.Revision = int64(i)
		commands := make([]kv.Command, r.IntN(5))
		for i := range commands {
			commands[i] = r.Command()
		}
		entries = append(entries, log.Append(commands...))
	}
	return entries
}

func sameOutcome(a, b kv.Outcome) bool {
	return a.Digest == b.Digest && slices.EqualFunc(a.Results, b.Results, func(a, b kv.Result) bool {
		return proto.Equal(a.Txn, b.Txn) && fmt.Sprint(a.Lease, a.Err, a.Revision) == fmt.Sprint(b.Lease, b.Err, b.Revision)
	})
}

func TestResultsDependOnlyOnTheLog(t *testing.T) {
	t.Parallel()
	entries, plain := randomLog(1, 800), empty(t)
	var want []kv.Outcome
	for _, e := range entries {
		want = append(want, plain.apply(e)...)
	}
	for seed, resident := range [][]string{nil, {""}, {"a", "\xff"}, {"\x00", "b", "ba"}} {
		r, s := rand.New(rand.NewPCG(uint64(seed), 1)), open(t, vfs.NewMem(), kv.Options{Resident: resident, HistoryBytes: 1})
		for at := 0; at < len(entries); {
			for _, got := range s.apply(entries[at:min(len(entries), at+1+r.IntN(40))]...) {
				if !sameOutcome(got, want[at]) {
					t.Fatalf("with %q resident, entry %d gives\n%v\nwant\n%v", resident, at+1, got, want[at])
				}
				at++
			}
			if r.IntN(10) == 0 {
				s.reopen()
			}
		}
		if s.contents() != plain.contents() {
			t.Errorf("with %q resident it holds\n%s\nwant\n%s", resident, s.contents(), plain.contents())
		}
	}
}

func TestAPowerCutAtAnyStepLeavesTheEndOfSomeApply(t *testing.T) {
	t.Parallel()
	type crash struct {
		fs      *vfs.MemFS
		durable uint64
	}
	var mu sync.Mutex
	var crashes []crash
	var durable uint64
	disk, r := vfs.NewCrashableMem(), rand.New(rand.NewPCG(2, 2))
	s := open(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			crashes = append(crashes, crash{disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * r.IntN(3), RNG: r}), durable})
		}
		return nil
	})), kv.Options{})

	entries, states := randomLog(2, 75), map[uint64]string{0: s.contents()}
	for some := range slices.Chunk(entries, 5) {
		s.apply(some...)
		states[s.Applied().Index] = s.contents()
		if s.Applied().Index%15 == 0 {
			flushed, err := s.Flush(t.Context())
			must(t, err)
			mu.Lock()
			durable = flushed.Index
			mu.Unlock()
		}
		if s.Applied().Index%50 == 0 {
			s.reopen()
		}
	}
	s.close()

	for step, c := range crashes {
		s := open(t, c.fs, kv.Options{Resident: []string{"a"}})
		at := s.Applied().Index
		if at < c.durable || s.contents() != states[at] {
			t.Fatalf("step %d: it is at entry %d, with %d flushed, and holds\n%s\nwant\n%s", step, at, c.durable, s.contents(), states[at])
		}
		s.apply(entries[at:]...)
		if s.contents() != states[uint64(len(entries))] {
			t.Fatalf("step %d: the rest of the log leads elsewhere", step)
		}
		s.close()
	}
	if len(crashes) < 100 {
		t.Errorf("only %d steps were tried", len(crashes))
	}
}

func TestReadersSeeWholeTransactionsWhileTheStoreChangesAndCloses(t *testing.T) {
	t.Parallel()
	s := open(t, vfs.NewMem(), kv.Options{Resident: []string{"a"}})
	s.do(put("a", "2"), put("b", "2"))
	var readers sync.WaitGroup
	for back := range int64(3) {
		shared := s.Store
		readers.Go(func() {
			for {
				at := max(2, shared.Revision()-back)
				r, err := shared.Read(txn(&pb.RangeRequest{Key: []byte("a"), Revision: at}, &pb.RangeRequest{Key: []byte("b"), Revision: at}))
				if errors.Is(err, lsm.ErrClosed) {
					return
				}
				if err != nil || strings.Count(r.String(), fmt.Sprintf(`"%d"`, at)) != 2 {
					t.Errorf("at revision %d: %v, %v", at, r, err)
					return
				}
			}
		})
	}
	for revision := 3; revision < 500; revision++ {
		s.do(put("a", fmt.Sprint(revision)), put("b", fmt.Sprint(revision)))
	}
	s.close()
	readers.Wait()
}

func TestThePastIsBounded(t *testing.T) {
	t.Parallel()
	s := open(t, vfs.NewMem(), kv.Options{HistoryBytes: 100_000})
	for i := range 200 {
		s.do(put("k", fmt.Sprintf("%1000d", i+2)))
	}
	wantOldest := func(least, most int64) {
		t.Helper()
		oldest := s.Oldest()
		value := s.get(&pb.RangeRequest{Key: []byte("k"), Revision: oldest}).Kvs[0].Value
		_, readErr := s.Read(txn(&pb.RangeRequest{Key: []byte("k"), Revision: oldest - 1}))
		_, _, watchErr := s.Changes([]byte("k"), nil, oldest-1, 201)
		if oldest < least || oldest > most || string(bytes.TrimSpace(value)) != fmt.Sprint(oldest) {
			t.Errorf("the oldest revision is %d, and has %s", oldest, bytes.TrimSpace(value))
		}
		if readErr != rpctypes.ErrGRPCCompacted || watchErr != rpctypes.ErrGRPCCompacted {
			t.Errorf("before it: %v, %v", readErr, watchErr)
		}
	}
	wantOldest(151, 175)
	s.Forget(190)
	wantOldest(190, 190)
	s.reopen()
	wantOldest(201, 201)
}

func TestAnEntryThatCannotBeReadStopsTheStore(t *testing.T) {
	t.Parallel()
	s, entries := empty(t), randomLog(3, 2)
	with := func(data []byte) consensus.Entry {
		e := consensus.Entry{Position: entries[0].Position, Data: data}
		e.Hash = e.HashAfter(consensus.Hash{})
		return e
	}
	for name, e := range map[string]consensus.Entry{
		"out of turn":        entries[1],
		"damaged":            {Position: entries[0].Position, Data: kv.NewPacker().Pack(kv.Command{Txn: txn()}.Encode())},
		"of a later format":  with([]byte{9}),
		"of an unknown kind": with(kv.NewPacker().Pack([]byte{9, 0})),
		"too large":          with(kv.NewPacker().Pack(bytes.Repeat([]byte{1, 0}, 9<<20))),
	} {
		if _, err := s.Apply([]consensus.Entry{e}); err == nil || s.Applied().Index != 0 {
			t.Errorf("an entry that is %s was applied", name)
		}
	}
}

func TestAFailedReadOfTheDiskIsNeverAResult(t *testing.T) {
	t.Parallel()
	broken := &errorfs.Toggle{Injector: errorfs.ErrInjected.If(errorfs.Reads)}
	s := open(t, errorfs.Wrap(vfs.NewMem(), broken), kv.Options{})
	s.do(put("k", strings.Repeat("v", 100_000))) // so that it has a block of its own, which opening does not read
	s.reopen()
	broken.On()
	failing := &pb.TxnRequest{Compare: []*pb.Compare{{Key: []byte("z"), Target: pb.Compare_VALUE}}, Failure: txn(put("k", "w")).Success}
	for _, request := range []*pb.TxnRequest{txn(put("k", "w")), failing} { // the second is not read ahead
		if _, err := s.Apply([]consensus.Entry{ledgertest.NewLog(s.Applied().Position).Append(kv.Command{Txn: request})}); err == nil {
			t.Error("it was applied as if the key were absent")
		}
	}
	if r, err := s.Read(txn(everything())); err == nil {
		t.Errorf("a read gives %v", r)
	}
	folded := everything()
	ledgerapi.Fold(folded, 0, "/")
	if page, err := s.Read(txn(folded)); err == nil {
		t.Errorf("a listing gives %v", page)
	}
	broken.Off()
	_, s.Store = s.Close(), nil // which fails if Pebble met the fault in the background
}

func TestVerifyFindsWhatNoChecksumShows(t *testing.T) {
	t.Parallel()
	for _, lost := range []string{"kab", "ta"} {
		s, q := empty(t), put("ab", "v")
		ledgerapi.Weigh(q, ledgerapi.Weight{Account: 1, Amount: 5})
		s.do(q)
		s.close()
		db, err := lsm.Open(s.fs, "store", slog.Default(), &pebble.Options{})
		must(t, err)
		must(t, errors.Join(db.Delete([]byte(lost), pebble.Sync), db.Close()))
		s.reopen()
		if err := s.Verify(t.Context()); !errors.Is(err, kv.ErrDamaged) {
			t.Errorf("without the row %q: %v", lost, err)
		}
	}
}

// A log must replay alike in every later release. If this fails, the change needs a new format of entries.
func TestAStoredEntryKeepsItsMeaning(t *testing.T) {
	t.Parallel()
	const grantAndPut = "\x01(\xb5/\xfd !\t\x01\x00\x02\n\x01\xa4\x01\x01\x02\a\x03\x05\x04\t\x01\x13\x12\x11\x12\x0f\n\x02ab\x12\x01v\x18\a\xc2>\x03\x01\xac\x02"
	s, e := empty(t), consensus.Entry{Position: consensus.Position{Index: 1}, Data: []byte(grantAndPut)}
	e.Hash = e.HashAfter(consensus.Hash{})
	digest := s.apply(e)[0].Digest
	totals, revision, _ := s.Totals([]byte("a"), nil, 0)
	if got := fmt.Sprintf("%x %v %d %v", digest, totals, revision, s.Leases()); got != "47def925f7250f1d [{a 1 300}] 2 map[7:{5 9 [[97 98]]}]" {
		t.Errorf("got %s", got)
	}
}

func FuzzAnyCommandAppliesAlike(f *testing.F) {
	r := ledgertest.Requests{Rand: rand.New(rand.NewPCG(4, 4)), Revision: 20, Past: true}
	for range 20 {
		f.Add(slices.Concat(r.Command().Encode(), r.Command().Encode()))
	}
	before, packer := randomLog(4, 20), kv.NewPacker()
	f.Fuzz(func(t *testing.T, joined []byte) {
		a, b := empty(t), open(t, vfs.NewMem(), kv.Options{Resident: []string{"a", "\xff"}})
		a.apply(before...)
		e := consensus.Entry{Position: consensus.Position{Index: a.Applied().Index + 1}, Data: packer.Pack(joined)}
		e.Hash = e.HashAfter(a.Applied().Hash)
		outcomes, err := a.Apply([]consensus.Entry{e})
		if err != nil {
			return // no ledger would have written it
		}
		together := b.apply(append(slices.Clone(before), e)...)
		b.reopen()
		if !sameOutcome(outcomes[0], together[len(before)]) || a.contents() != b.contents() {
			t.Errorf("%v and %v, with\n%s\nand\n%s", outcomes[0], together[len(before)], a.contents(), b.contents())
		}
	})
}
