package ledger

import (
	"cmp"
	"encoding/gob"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/ledger/consensus"
	"github.com/regrow-archive/regrow/internal/ledger/kv"
	"github.com/regrow-archive/regrow/internal/ledger/ledgertest"
)

var (
	recordingDir = flag.String("recording", "", "a folder in which BenchmarkApply keeps its store and log for later runs")
	together     = flag.Int("together", 8, "how many entries BenchmarkApply applies at once")
)

const (
	commandsPerEntry = 25
	unarchived       = 48 // entries: 6,600 transactions a second, for the 180 ms that the nodes take to have them
)

// recording is a log, and what it leads to from a stocked store.
type recording struct {
	Entries  []consensus.Entry
	Commands int
	Digest   uint64
}

// BenchmarkApply replays a steady archive's log on a store that is far larger than its cache. See journal/apply-loop.md.
//
//	CGO_ENABLED=0 go test ./internal/ledger -run '^$' -bench Apply -benchtime 1x -objects 2000000 -cache 64 -recording /tmp/steady
func BenchmarkApply(b *testing.B) {
	dir := cmp.Or(*recordingDir, b.TempDir())
	stocked, logged := filepath.Join(dir, "store"), filepath.Join(dir, "log")
	if _, err := os.Stat(logged); err != nil {
		recordSteady(b, stocked, logged)
	}
	file, err := os.Open(logged)
	must(b, err)
	defer file.Close()
	var r recording
	must(b, gob.NewDecoder(file).Decode(&r))
	store := openSteady(b, vfs.Default, copyOf(b, stocked), *cacheMB<<20)
	defer store.Close()

	var before, after runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&before)
	measure(b, "txn", r.Commands, func() {
		for left := r.Entries; len(left) > 0; {
			store.Settle(max(left[0].Index, unarchived) - unarchived)
			outcomes, err := store.Apply(left[:min(len(left), *together)])
			must(b, err)
			left = left[len(outcomes):]
		}
	})
	runtime.ReadMemStats(&after)
	b.ReportMetric(float64(after.Mallocs-before.Mallocs)/float64(r.Commands), "allocs/txn")
	b.ReportMetric(float64(after.TotalAlloc-before.TotalAlloc)/float64(r.Commands), "B/txn")
	if store.Digest() != r.Digest {
		b.Fatal("the replay has another digest than the store that it was recorded on")
	}
}

func copyOf(b *testing.B, dir string) string {
	to := b.TempDir()
	must(b, os.CopyFS(to, os.DirFS(dir)))
	return to
}

func recordSteady(b *testing.B, stocked, logged string) {
	s := steady{objects: *objects, perRound: stripe.MaxSharers}
	store := openSteady(b, vfs.Default, stocked, 256<<20)
	s.stock(b, store)
	must(b, store.Close())

	store = openSteady(b, vfs.Default, copyOf(b, stocked), 256<<20)
	defer store.Close()
	log := ledgertest.NewLog(store.Applied().Position)
	commands := s.live(b, store, 20)
	r := recording{Commands: len(commands), Digest: store.Digest()}
	for some := range slices.Chunk(commands, commandsPerEntry) {
		r.Entries = append(r.Entries, log.Append(some...))
	}
	file, err := os.Create(logged)
	must(b, err)
	defer file.Close()
	must(b, gob.NewEncoder(file).Encode(r))
}

// BenchmarkPrunedPages deletes a queue in pages, each by a range from the queue's start, as pruning does its marks.
func BenchmarkPrunedPages(b *testing.B) {
	const pages, page = 40, 8000
	store := openSteady(b, vfs.Default, b.TempDir(), 4<<30) // as in a ledger of 12 GiB
	defer store.Close()
	log := ledgertest.NewLog(consensus.Position{})
	apply := func(t *pb.TxnRequest) *pb.TxnResponse {
		outcomes, err := store.Apply([]consensus.Entry{log.Append(kv.Command{Txn: t})})
		must(b, err)
		must(b, outcomes[0].Results[0].Err)
		return outcomes[0].Results[0].Txn
	}
	for first := 0; first < pages*page; first += 100 {
		var puts []any
		for i := range 100 {
			puts = append(puts, ledgertest.Put(fmt.Sprintf("m%016d", first+i), "done"))
		}
		apply(ledgertest.Txn(puts...))
	}
	_, err := store.Flush(b.Context())
	must(b, err)
	measure(b, "page", pages, func() {
		for i := range pages {
			from, end := []byte("m"), fmt.Appendf(nil, "m%016d", (i+1)*page)
			t := ledgertest.Txn(&pb.DeleteRangeRequest{Key: from, RangeEnd: end})
			t.Compare = []*pb.Compare{{Key: from, RangeEnd: end, Target: pb.Compare_MOD, Result: pb.Compare_GREATER}}
			if deleted := apply(t).Responses[0].GetResponseDeleteRange().Deleted; deleted != page {
				b.Fatalf("a page had %d rows", deleted)
			}
		}
	})
}
