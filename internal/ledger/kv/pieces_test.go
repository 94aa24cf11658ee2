package kv_test

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/regrow-archive/regrow/internal/etcd/ledgerapi"
	"github.com/regrow-archive/regrow/internal/ledger/consensus"
	"github.com/regrow-archive/regrow/internal/ledger/kv"
)

func TestALoadedStoreAddsUpWhereverItsTablesAreCut(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var rows []kv.Row
	var want []ledgerapi.Total
	for a := range 40 {
		total := ledgerapi.Total{Account: fmt.Sprintf("%02d", a)}
		for i := range []int{1, 3, 60}[random.IntN(3)] {
			row := kv.Row{KeyValue: &mvccpb.KeyValue{Key: fmt.Appendf(nil, "%02d/%02d", a, i), CreateRevision: 1, ModRevision: int64(1 + i), Version: 1}}
			if i%5 < 4 {
				row.Weight = ledgerapi.Weight{Account: 2, Amount: random.Uint64N(1000)}
				total.Keys, total.Amount = total.Keys+1, total.Amount+row.Weight.Amount
			}
			rows = append(rows, row)
		}
		want = append(want, total)
	}
	ends := make(map[consensus.Position]bool)
	for _, each := range []int{len(rows), 200, 13} {
		store, err := kv.Open(vfs.NewMem(), "store", slog.Default(), kv.Options{CacheBytes: 1 << 20})
		if err != nil {
			t.Fatal(err)
		}
		defer store.Close()
		for table := range slices.Chunk(rows, each) {
			if err := store.Load(t.Context(), table); err != nil {
				t.Fatal(err)
			}
		}
		first := consensus.Prefix{Position: consensus.Position{Epoch: 1, Index: 1}}
		all, counted, err := store.Begin(t.Context(), first, func(key []byte) bool { return string(key[3:]) == "00" })
		if err != nil || int(all) != len(rows) || int(counted) != len(want) || store.Revision() != 60 {
			t.Errorf("tables of %d give %d rows, %d counted and revision %d; error %v", each, all, counted, store.Revision(), err)
		}
		if got, _, err := store.Totals([]byte("0"), []byte("9"), 100); err != nil || !slices.Equal(got, want) {
			t.Errorf("tables of %d give the totals %v; error %v", each, got, err)
		}
		if err := store.Verify(t.Context()); err != nil {
			t.Error(err)
		}
		ends[store.Applied().Position] = true
	}
	if len(ends) != 1 {
		t.Errorf("the same rows give the hashes %v", ends)
	}
}
