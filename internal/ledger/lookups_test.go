package ledger

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/ledger/consensus"
	"github.com/regrow-archive/regrow/internal/ledger/kv"
	"github.com/regrow-archive/regrow/internal/ledger/ledgertest"
)

// Every ledger makes these lookups for every change, and all other changes wait for one that is made in its turn.
func TestTheCommonChangesLookUpFewRowsAndAllAhead(t *testing.T) {
	store := openSteady(t, vfs.NewMem(), "store", 16<<20)
	defer store.Close()
	steady{objects: 100}.stock(t, store)
	log, now, ctx := ledgertest.NewLog(store.Applied().Position), steadyStart, t.Context()
	var ahead, inTurn int
	c := catalogOver(func(q *pb.TxnRequest) (*pb.TxnResponse, error) {
		if kv.Classify(q) != kv.Writes {
			return store.Read(q)
		}
		outcomes, err := store.Apply([]consensus.Entry{log.Append(kv.Command{Txn: q})})
		if err != nil {
			return nil, err
		}
		o := outcomes[0]
		ahead, inTurn = ahead+o.ReadAhead, inTurn+o.ReadInTurn
		return o.Results[0].Txn, o.Results[0].Err
	}, &now)
	want := func(change string, lookups int, err error) {
		t.Helper()
		if must(t, err); ahead != lookups || inTurn != 0 {
			t.Errorf("%s looks up %d keys or ranges ahead and %d in its turn, want %d and none", change, ahead, inTurn, lookups)
		}
		ahead, inTurn = 0, 0
	}
	must(t, c.Format(ctx))
	must(t, c.CreateBucket(ctx, bucket, false))
	ahead, inTurn = 0, 0

	o := object("new", now)
	o.Extents = runIn(stripe.NewBlob(0, now), 0, crowd, o)
	want("a small object's commit", 5, c.Commit(ctx, bucket, o, catalog.Condition{}))
	want("its move to a pack", 9, relocate(ctx, c, o.Key, runIn(stripe.NewBlob(0, now), 0, stripe.MaxSharers, o)[0]))
	_, err := c.Settle(ctx, []stripe.ID{o.Extents[0].Stripe}, now)
	want("the burial of its first stripe", 3, err)
	want("the delete of a packed object", 8, c.Delete(ctx, bucket, names["uuids"](7), catalog.Condition{}))
}
