package kv_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/regrow-archive/regrow/internal/etcd/ledgerapi"
	"github.com/regrow-archive/regrow/internal/ledger/consensus"
	"github.com/regrow-archive/regrow/internal/ledger/kv"
	"github.com/regrow-archive/regrow/internal/ledger/ledgertest"
)

func (s *store) restart(settled uint64, log []consensus.Entry) {
	s.reopen()
	s.Settle(settled)
	must(s.t, s.Recall(func(after uint64) ([]consensus.Entry, error) { return log[after : after+1], nil }))
}

func randomRead(r ledgertest.Requests) *pb.RangeRequest {
	q := r.Range()
	switch r.IntN(4) {
	case 0:
		q.CountOnly, q.KeysOnly = false, false
		ledgerapi.Fold(q, 0, "a")
	case 1:
		q.CountOnly, q.KeysOnly, q.RangeEnd = false, false, nil
		ledgerapi.AskTotals(q)
	}
	return q
}

// One store lags behind the other, as the archive does. It must give every answer that is said to show nothing later.
func TestAnAnswerShowsNoLaterEntryThanItSays(t *testing.T) {
	compared, held := 0, 0
	for seed := range uint64(20) {
		log, ahead, behind := randomLog(seed, 300), empty(t), empty(t)
		r := ledgertest.Requests{Rand: rand.New(rand.NewPCG(seed, 1))}
		for applied, settled := 0, 0; applied < len(log); {
			n := min(applied+1+r.IntN(3), len(log))
			ahead.apply(log[applied:n]...)
			applied = n
			n = max(settled, applied-r.IntN(4))
			behind.apply(log[settled:n]...)
			settled = n
			ahead.Settle(uint64(settled))
			if r.IntN(10) == 0 {
				ahead.restart(uint64(settled), log)
			}
			for range 20 {
				q := randomRead(r)
				answer, shows, err := ahead.Show(txn(q))
				must(t, err)
				if shows > uint64(applied) {
					t.Fatalf("seed %d: %v shows entry %d, of %d", seed, q, shows, applied)
				} else if shows > 0 {
					held++
					continue
				}
				got, want := answer.Responses[0].GetResponseRange(), behind.get(q)
				got.Header, want.Header = nil, nil
				if compared++; !proto.Equal(got, want) {
					t.Fatalf("seed %d: %v gives %v after entry %d, and %v after the settled one, %d", seed, q, got, applied, want, settled)
				}
			}
		}
	}
	if compared < 10_000 || held < 1000 {
		t.Errorf("only %d answers were compared, and %d held", compared, held)
	}
}

func TestAReadShowsOnlyTheChangesThatItMeets(t *testing.T) {
	s := empty(t)
	log := []consensus.Entry{
		s.log.Append(kv.Command{Txn: txn(put("a", "1"), put("b", "1"), put("c", "1"), put("d", "1"))}),
		s.log.Append(kv.Command{Txn: txn(&pb.DeleteRangeRequest{Key: []byte("d")})}),
		s.log.Append(kv.Command{Txn: txn(put("f", "1"))}),
	}
	s.apply(log...)
	s.Settle(1)
	page := &pb.RangeRequest{Key: []byte("a"), RangeEnd: []byte("z"), Limit: 1}
	ledgerapi.Fold(page, 0, "")
	check := func(unknown uint64) {
		t.Helper()
		for name, c := range map[string]struct {
			read  *pb.TxnRequest
			shows uint64
		}{
			"an old key":                   {txn(&pb.RangeRequest{Key: []byte("a")}), 0},
			"a key that never was":         {txn(&pb.RangeRequest{Key: []byte("e")}), 0},
			"a page that ends before them": {txn(page), 0},
			"a deleted key":                {txn(&pb.RangeRequest{Key: []byte("d")}), 2},
			"a range with a deleted key":   {txn(&pb.RangeRequest{Key: []byte("b"), RangeEnd: []byte("f")}), 2},
			"a condition on a new key":     {&pb.TxnRequest{Compare: []*pb.Compare{{Key: []byte("f")}}}, 3},
		} {
			if _, shows, err := s.Show(c.read); err != nil || shows != max(c.shows, unknown) {
				t.Errorf("%s shows entry %d (%v), want %d", name, shows, err, max(c.shows, unknown))
			}
		}
	}
	check(0)
	s.reopen()
	check(3)
	s.restart(1, log)
	check(0)
}

func TestTooManyPendingKeysCountAsAllKeys(t *testing.T) {
	s := empty(t)
	s.do(put("old", "1"))
	s.Settle(1)
	shown := func() uint64 {
		_, shows, err := s.Show(txn(&pb.RangeRequest{Key: []byte("old")}))
		must(t, err)
		return shows
	}
	for i := 0; shown() == 0; i++ {
		if i == 100 {
			t.Fatal("100 MiB of keys are kept in memory")
		}
		s.do(put(fmt.Sprint(i, strings.Repeat("k", 1<<20)), ""))
	}
	s.Settle(s.Applied().Index)
	if shows := shown(); shows != 0 {
		t.Errorf("once all is settled, a read shows entry %d", shows)
	}
}

func TestSettledKeysNeverCrowdOutThePendingOnes(t *testing.T) {
	s := empty(t)
	s.do(put("old", "1"))
	for i := range uint64(80) {
		s.Settle(max(i, 41) - 40) // which leaves over half the room in use
		s.do(put(fmt.Sprint(i, strings.Repeat("k", 1<<20)), ""))
		if _, shows, err := s.Show(txn(&pb.RangeRequest{Key: []byte("old")})); err != nil || shows != 0 {
			t.Fatalf("after %d MiB of keys, a read of another shows entry %d (%v)", i, shows, err)
		}
	}
}

func TestSettlingAnEntryDoesNotCopyAllPendingKeys(t *testing.T) {
	const entries, keysInEach = 200, 100
	s := empty(t)
	for e := range entries {
		var puts []any
		for i := range keysInEach {
			puts = append(puts, put(fmt.Sprint(e, "/", i), ""))
		}
		s.do(puts...)
	}
	var settled uint64
	allocations := testing.AllocsPerRun(entries/4, func() {
		settled++
		s.Settle(settled)
		s.do(put("k", ""))
	})
	if allocations > entries*keysInEach/20 {
		t.Errorf("an entry of one key takes %.0f allocations", allocations)
	}
}
