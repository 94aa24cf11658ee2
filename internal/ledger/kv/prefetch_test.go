package kv_test

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/regrow-archive/regrow/internal/ledger/consensus"
	"github.com/regrow-archive/regrow/internal/ledger/kv"
)

// Only a range's first rows are prefetched, and from the store as it was before the entries that are applied with it.
func TestARangeIsWholeWhereverItsPrefetchedRowsEnd(t *testing.T) {
	t.Parallel()
	const rows = 20
	key := func(i int) string { return fmt.Sprintf("k%02d", i) }
	var puts []any
	for i := range rows {
		puts = append(puts, put(key(i), "old"))
	}
	for last := 13; last < rows; last++ {
		for _, end := range []string{key(last), key(last) + "\x00", key(last) + "\x01", "\x00"} {
			onDisk, inMemory := empty(t), open(t, vfs.NewMem(), kv.Options{Resident: []string{""}})
			var outcomes []kv.Outcome
			for _, s := range []*store{onDisk, inMemory} {
				s.do(puts...)
				earlier := txn(put(key(last)+"\x00", "new"), put(key(last-1), "new"), &pb.DeleteRangeRequest{Key: []byte(key(last))})
				later := txn(&pb.RangeRequest{Key: []byte("k"), RangeEnd: []byte(end)}, &pb.DeleteRangeRequest{Key: []byte("k"), RangeEnd: []byte(end), PrevKv: true})
				entries := []consensus.Entry{s.log.Append(kv.Command{Txn: earlier}), s.log.Append(kv.Command{Txn: later})}
				outcomes = append(outcomes, s.apply(entries...)[1])
			}
			if !sameOutcome(outcomes[0], outcomes[1]) || onDisk.contents() != inMemory.contents() {
				t.Fatalf("the range up to %q gives\n%v\nwant\n%v", end, outcomes[0], outcomes[1])
			}
			onDisk.close()
			inMemory.close()
		}
	}
}

func TestAConditionThatALargeRangesFirstRowFailsWaitsForNoRead(t *testing.T) {
	s := empty(t)
	for i := range 100 {
		s.do(put(fmt.Sprint("k", i), ""))
	}
	allAbsent := &pb.TxnRequest{Compare: []*pb.Compare{{Key: []byte("k"), RangeEnd: []byte("l")}}}
	if o := s.apply(s.log.Append(kv.Command{Txn: allAbsent}))[0]; o.Results[0].Txn.Succeeded || o.ReadAhead != 1 || o.ReadInTurn != 0 {
		t.Errorf("it gives %+v", o)
	}
}
