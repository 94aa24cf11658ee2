package catalog

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/etcd/ledgerapi"
	"github.com/regrow-archive/regrow/internal/ledger/etcdapi"
	"github.com/regrow-archive/regrow/internal/ledger/kv"
	"github.com/regrow-archive/regrow/internal/ledger/ledgertest"
)

// What a second of 2,000 small writes and 2,000 deletes leaves to be pruned, as it was counted on separate machines.
const receiptsPerSecond, tombstonesPerSecond, referencesPerTombstone, entriesPerSecond = 2000, 700, 7, 4000

// stockSeconds leaves so many seconds of that.
func (w *world) stockSeconds(seconds int) {
	var ops []clientv3.Op
	spread := func(perSecond int, add func(stripe.Blob)) {
		for i := range seconds * perSecond {
			add(stripe.MakeBlob(0, w.now().Add(time.Duration(i)*time.Second/time.Duration(perSecond)), uint64(len(ops))<<1))
		}
	}
	spread(receiptsPerSecond, func(b stripe.Blob) { ops = append(ops, clientv3.OpPut(blobKey(markSpace, b)+receiptSuffix, "")) })
	spread(entriesPerSecond, func(b stripe.Blob) { ops = append(ops, clientv3.OpPut(blobKey(logSpace, b), encode(logRecord{}))) })
	spread(tombstonesPerSecond, func(b stripe.Blob) {
		ops = append(ops, clientv3.OpPut(blobKey(markSpace, b), encode([]uint16{0})))
		for i := range referencesPerTombstone {
			ops = append(ops, ownerlessReference(len(ops), stripe.Extent{Stripe: b.Stripe(0), Offset: uint32(i)})...)
		}
	})
	w.must(w.home().writeAll(ctx, ops))
}

// inProcess is a catalog on a ledger that needs no socket, and so can be used in virtual time. It calls before for each write.
func inProcess(ledger etcdapi.Ledger, before func(*pb.TxnRequest)) *Catalog {
	deliver := func(c *call) (*pb.TxnResponse, error) {
		if c.writes() {
			before(c.TxnRequest)
			r, err := ledger.Commit(context.Background(), kv.Command{Txn: c.TxnRequest})
			return r.Txn, err
		}
		store, _ := ledger.Local()
		return store.Read(c.TxnRequest)
	}
	return New([]*clientv3.Client{{KV: ledgerapi.NewKV(network{deliver: deliver}, nil, "")}}).waiting(time.Minute)
}

// Deletes took 300 to 470 ms on busy ledgers, and pruning then only just matched the load.
func TestPruningIsTwiceAsFastAsTheLoadOnBusyLedgersAndComesInNoBursts(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const seconds, latency = 10, 400 * time.Millisecond
		ledger := ledgertest.Alone(t)
		w := &world{t: t, Catalog: inProcess(ledger, func(*pb.TxnRequest) {})}
		w.must(w.Format(ctx))
		w.stockSeconds(seconds)

		time.Sleep(2 * keepLog)
		var mu sync.Mutex
		began, sentAt, burst := time.Now(), make(map[time.Duration]int), 0
		w.must(inProcess(ledger, func(*pb.TxnRequest) {
			mu.Lock()
			sentAt[time.Since(began)]++
			burst = max(burst, sentAt[time.Since(began)])
			mu.Unlock()
			time.Sleep(latency)
		}).Prune(ctx))
		took := time.Since(began)
		t.Logf("%d s of the load took %v, with up to %d writes together", seconds, took, burst)
		if left := w.count(markSpace, refSpace, logSpace); left > 0 || took > seconds*time.Second/2 || burst > 8 {
			t.Errorf("it was too slow or too sudden, or left some of the rows: %d", left)
		}
	})
}
