package kv_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/regrow-archive/regrow/internal/ledger/consensus"
	"github.com/regrow-archive/regrow/internal/ledger/kv"
	"github.com/regrow-archive/regrow/internal/ledger/ledgertest"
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

// A quiet archive's log has one command in each entry, and a ledger that replays it must not wait for each read in turn.
func TestTheReadsOfManySmallEntriesWaitForTheDiskTogether(t *testing.T) {
	const entries, together = 64, 16
	var held atomic.Bool
	var waiting atomic.Int64
	gate, openGate := context.WithTimeout(t.Context(), time.Minute) // which only a failure waits for
	defer openGate()
	s := open(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && held.Load() {
			if waiting.Add(1) == together {
				openGate()
			}
			<-gate.Done()
		}
		return nil
	})), kv.Options{})
	var puts []any
	for i := range entries {
		puts = append(puts, put(fmt.Sprint("k", i), strings.Repeat("v", 16<<10))) // a block for each
	}
	s.do(puts...)
	s.reopen()
	s.get(&pb.RangeRequest{Key: []byte("k0")}) // so that the table's index is in the cache
	var log []consensus.Entry
	for i := range entries {
		log = append(log, s.log.Append(kv.Command{Txn: txn(put(fmt.Sprint("k", i), ""))}))
	}
	held.Store(true)
	s.apply(log...)
	if !errors.Is(gate.Err(), context.Canceled) {
		t.Errorf("of %d reads, fewer than %d were under way at once", waiting.Load(), together)
	}
}

// A pack has a thousand references, and every other change would wait while those of a burial or of pruning were read.
func TestALongRangeIsReadAheadAndIsWholeWhereverThatEnds(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ rows, valueBytes, inTurn int }{{1024, 0, 0}, {1099, 0, 0}, {1100, 0, 1}, {1101, 0, 1}, {40, 1 << 20, 0}, {60, 1 << 20, 1}} {
		s := empty(t)
		var puts []kv.Command
		for i := range c.rows {
			puts = append(puts, kv.Command{Txn: txn(put(fmt.Sprintf("k%04d", i), strings.Repeat("v", c.valueBytes)))})
		}
		for some := range slices.Chunk(puts, 8) {
			s.apply(s.log.Append(some...))
		}
		o := s.apply(s.log.Append(kv.Command{Txn: txn(&pb.DeleteRangeRequest{Key: []byte("k"), RangeEnd: []byte("l")})}))[0]
		if deleted := o.Results[0].Txn.Responses[0].GetResponseDeleteRange().Deleted; deleted != int64(c.rows) || o.ReadInTurn != c.inTurn {
			t.Errorf("of %+v, %d rows are deleted after %d reads in turn", c, deleted, o.ReadInTurn)
		}
		s.close()
	}
}

// Its parts are prepared side by side, each from the store as it was before all of them.
func TestALongEntryDoesWhatItsCommandsWouldOneByOne(t *testing.T) {
	t.Parallel()
	r, alone := ledgertest.Requests{Rand: rand.New(rand.NewPCG(2, 0))}, empty(t)
	var commands []kv.Command
	var want kv.Outcome
	for range 2000 {
		r.Revision = alone.Revision()
		commands = append(commands, r.Command())
		want.Results = append(want.Results, alone.command(commands[len(commands)-1]))
	}
	want.Digest = alone.Digest()
	for _, resident := range [][]string{nil, {"a", "\xff"}} {
		s := open(t, vfs.NewMem(), kv.Options{Resident: resident})
		if !sameOutcome(s.apply(s.log.Append(commands...))[0], want) || !proto.Equal(s.get(everything()), alone.get(everything())) {
			t.Errorf("with %q resident, it has other results or leaves other rows", resident)
		}
	}
}
