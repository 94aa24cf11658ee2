package ledger

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/etcd/ledgerapi"
	"github.com/regrow-archive/regrow/internal/ledger/consensus"
	"github.com/regrow-archive/regrow/internal/ledger/kv"
	"github.com/regrow-archive/regrow/internal/ledger/ledgertest"
)

// steady is an archive of packed objects that takes as many deletes as writes, and clears up after both.
type steady struct {
	objects  int // at the start
	perRound int // writes, and as many deletes. They make one pack
}

const (
	roundTakes = 3 * time.Hour // so that pruning has work after a few
	crowd      = 4             // objects in a new stripe
)

var steadyStart = time.Unix(1.8e9, 0)

func openSteady(t testing.TB, fs vfs.FS, dir string, cacheBytes int64) *kv.Store {
	store, err := kv.Open(fs, dir, slog.Default(), kv.Options{CacheBytes: cacheBytes, Resident: catalog.BusiestSpaces()})
	must(t, err)
	return store
}

// txnFunc stands under the real catalog.
type txnFunc struct {
	pb.KVClient
	do func(*pb.TxnRequest) (*pb.TxnResponse, error)
}

func (f txnFunc) Txn(_ context.Context, q *pb.TxnRequest, _ ...grpc.CallOption) (*pb.TxnResponse, error) {
	return f.do(q)
}

func catalogOver(do func(*pb.TxnRequest) (*pb.TxnResponse, error), now *time.Time) *catalog.Catalog {
	c := catalog.New([]*clientv3.Client{{KV: ledgerapi.NewKV(txnFunc{do: do}, nil, "")}}).WithClock(clock{now})
	c.SetPatience(time.Hour) // or a busy machine would log some changes twice
	return c
}

func runIn(b stripe.Blob, i, sharers int, o *catalog.Object) []stripe.Extent {
	return []stripe.Extent{{Stripe: b.Stripe(0), PartSize: 300_000, Offset: uint32(i * 30_000), Length: uint32(o.Size), Sharers: uint16(sharers)}}
}

// stock loads the objects into the last level. Their keys are scattered, so each pack has some from everywhere.
func (s steady) stock(t testing.TB, store *kv.Store) {
	var mu sync.Mutex
	var rows []kv.Row
	c := catalogOver(func(q *pb.TxnRequest) (*pb.TxnResponse, error) {
		mu.Lock()
		defer mu.Unlock()
		for _, op := range q.Success[0].GetRequestTxn().Success {
			put := op.GetRequestPut()
			rows = append(rows, kv.Row{KeyValue: &mvccpb.KeyValue{Key: put.Key, Value: put.Value, CreateRevision: 3, ModRevision: 3, Version: 1}})
		}
		done := &pb.ResponseOp{Response: &pb.ResponseOp_ResponseTxn{ResponseTxn: &pb.TxnResponse{Succeeded: true}}}
		return &pb.TxnResponse{Header: new(pb.ResponseHeader), Succeeded: true, Responses: []*pb.ResponseOp{done}}, nil
	}, &steadyStart)
	var all errgroup.Group
	all.SetLimit(runtime.GOMAXPROCS(0))
	for first := 0; first < s.objects; first += stripe.MaxSharers {
		all.Go(func() error {
			made := steadyStart.Add(-30*24*time.Hour + time.Duration(first)*time.Millisecond)
			pack, objects := stripe.NewBlob(0, made), make([]*catalog.Object, min(stripe.MaxSharers, s.objects-first))
			for i := range objects {
				o := object(names["uuids"](first+i), made)
				o.Modified, o.Extents, objects[i] = made, runIn(pack, i, len(objects), o), o
			}
			return c.Stock(t.Context(), bucket, objects)
		})
	}
	must(t, all.Wait())
	slices.SortFunc(rows, func(a, b kv.Row) int { return bytes.Compare(a.Key, b.Key) })
	for table := range slices.Chunk(rows, 20_000) {
		all.Go(func() error { return store.Load(t.Context(), table) })
	}
	must(t, all.Wait())
	_, _, err := store.Begin(t.Context(), consensus.Prefix{Position: consensus.Position{Index: 1}}, func([]byte) bool { return false })
	must(t, err)
}

// groupCommit applies the commands that wait together, and keeps them all.
type groupCommit struct {
	store   *kv.Store
	log     *ledgertest.Log
	applied []kv.Command
	waiting chan commit
}

type commit struct {
	command kv.Command
	result  chan kv.Result
}

func (g *groupCommit) txn(q *pb.TxnRequest) (*pb.TxnResponse, error) {
	if kv.Classify(q) != kv.Writes {
		return g.store.Read(q)
	}
	c := commit{kv.Command{Txn: q}, make(chan kv.Result, 1)}
	g.waiting <- c
	r := <-c.result
	return r.Txn, r.Err
}

func (g *groupCommit) run() {
	for first := range g.waiting {
		commits, before := []commit{first}, len(g.applied)
		for range len(g.waiting) {
			commits = append(commits, <-g.waiting)
		}
		for _, c := range commits {
			g.applied = append(g.applied, c.command)
		}
		outcomes, err := g.store.Apply([]consensus.Entry{g.log.Append(g.applied[before:]...)})
		for i, c := range commits {
			if err != nil {
				c.result <- kv.Result{Err: err}
			} else {
				c.result <- outcomes[0].Results[i]
			}
		}
	}
}

// live runs the real catalog on a stocked store, and gives all that it logged. An object is written in one round and packed in the
// next. Its first stripe is buried in the third, and pruned two rounds later.
func (s steady) live(t testing.TB, store *kv.Store, rounds int) []kv.Command {
	g := &groupCommit{store: store, log: ledgertest.NewLog(store.Applied().Position), waiting: make(chan commit, 256)}
	go g.run()
	defer close(g.waiting)
	now, ctx := steadyStart, t.Context()
	c := catalogOver(g.txn, &now)
	must(t, c.Format(ctx))
	must(t, c.CreateBucket(ctx, bucket, false))
	doomed := rand.New(rand.NewPCG(1, 1)).Perm(s.objects)
	var written, packed []*catalog.Object
	for round := range rounds {
		now = now.Add(roundTakes)
		var jobs errgroup.Group
		var fresh []*catalog.Object
		jobs.SetLimit(64)
		jobs.Go(func() error { return clearUp(ctx, c, packed, now) })
		pack, runs := stripe.NewBlob(0, now), make([]stripe.Extent, len(written))
		for i, o := range written {
			runs[i] = runIn(pack, i, len(written), o)[0]
		}
		if len(runs) > 0 {
			must(t, c.Vacate(ctx, runs, time.Hour))
		}
		var shared stripe.Blob
		for i := range s.perRound {
			if i%crowd == 0 {
				shared = stripe.NewBlob(0, now.Add(time.Duration(i)*time.Millisecond/2))
			}
			n := round*s.perRound + i
			o := object(names["uuids"](s.objects+n), now)
			o.Extents, fresh = runIn(shared, i%crowd, crowd, o), append(fresh, o)
			jobs.Go(func() error { return c.Commit(ctx, bucket, o, catalog.Condition{}) })
			jobs.Go(func() error { return c.Delete(ctx, bucket, names["uuids"](doomed[n]), catalog.Condition{}) })
			if i < len(written) {
				jobs.Go(func() error { return relocate(ctx, c, written[i].Key, runs[i]) })
			}
		}
		must(t, jobs.Wait())
		written, packed = fresh, written
	}
	return g.applied
}

func relocate(ctx context.Context, c *catalog.Catalog, key string, to stripe.Extent) error {
	o, err := c.Lookup(ctx, bucket, key)
	if err != nil {
		return err
	}
	return c.Relocate(ctx, bucket, o, catalog.Entry{Object: o}.Writes()[0], []stripe.Extent{to})
}

// clearUp is the background jobs' part, for objects that have left their first stripes.
func clearUp(ctx context.Context, c *catalog.Catalog, packed []*catalog.Object, now time.Time) error {
	var emptied []stripe.ID
	for some := range slices.Chunk(packed, crowd) {
		emptied = append(emptied, some[0].Extents[0].Stripe)
	}
	queued, _, err := c.Queue(ctx, 0, nil, now.Add(-roundTakes-time.Hour), len(packed)+1)
	if err != nil {
		return err
	} else if err := c.Dequeue(ctx, 0, queued); err != nil {
		return err
	}
	if dead, err := c.Settle(ctx, emptied, time.Time{}); err != nil || len(dead) != len(emptied) {
		return fmt.Errorf("%d of %d emptied stripes are dead: %w", len(dead), len(emptied), err)
	}
	return c.Prune(ctx)
}
