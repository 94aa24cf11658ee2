package catalog

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

func TestALedgersTotalsAreExactAtOnce(t *testing.T) {
	t.Parallel()
	w := start(t, 2)
	const buckets = 1100 // more than a page of totals, and some names begin with others
	var all sync.WaitGroup
	for writer := range 8 {
		all.Go(func() {
			for b := writer; b < buckets; b += 8 {
				name := fmt.Sprint(b)
				w.must(w.CreateBucket(ctx, name, false))
				for range 3 {
					key := fmt.Sprint(rand.IntN(2))
					o := &Object{Key: key, Size: rand.Int64N(1000)}
					o.Extents = []stripe.Extent{{Stripe: stripe.NewBlob(w.Group(name, key), time.Now()).Stripe(0), Length: uint32(o.Size)}}
					w.must(w.Commit(ctx, name, o, Condition{}))
				}
				w.must(w.Delete(ctx, name, fmt.Sprint(rand.IntN(4)), Condition{}))
			}
		})
	}
	all.Wait()
	w.image("in parts")
	w.must(w.groupOf(bucket, "rotten").writeAll(ctx, []clientv3.Op{clientv3.OpPut(objectKey(bucket, "rotten"), "rubbish")}))

	want := make(map[string]Usage)
	for _, g := range w.groups {
		var objects int64
		w.must(g.walkLatest(ctx, under(objectSpace), func(kv *keyValue) error {
			r, _ := decode[objectRecord](kv.Value)
			want[nameOf(kv.Key).Bucket], objects = want[nameOf(kv.Key).Bucket].plus(Usage{1, r.Size}), objects+1
			return nil
		}))
		if got, err := w.Objects(ctx, g.id, map[string]Usage{}); got != objects {
			t.Errorf("group %d has %d objects and counts %d, %v", g.id, objects, got, err)
		}
	}
	if got, err := w.Usage(ctx); !maps.Equal(got, want) || got[bucket] != (Usage{2, 60e6}) {
		t.Errorf("got %v, %v, want %v", got, err, want)
	}
}

func TestALedgerCountsOpenPartsAgainstAQuotaAndCompletedOnesOnce(t *testing.T) {
	t.Parallel()
	w := start(t, 2)
	holds := func(objects, parts int64) {
		t.Helper()
		c := w.gateway((*call).send) // which has no reading yet
		w.must(c.Fits(ctx, bucket, 1e6, 1e6-objects-parts))
		w.want(c.Fits(ctx, bucket, 1e6, 1e6-objects-parts+1), ErrQuota)
		w.must(c.FitsCompleted(ctx, bucket, 1e6, 1e6-objects))
		w.want(c.FitsCompleted(ctx, bucket, 1e6, 1e6-objects+1), ErrQuota)
	}
	w.put("whole", "")
	var small *Upload
	for i := range 3 * maxOps {
		small = w.upload(fmt.Sprint(i))
		w.part(small, 1, 1)
	}
	w.part(small, 1, 3) // in place of the first
	large := w.upload("large")
	part := w.part(large, 1, maxInline+1)
	open := int64(3*maxOps+2) * 100
	holds(100, open+part.Size)
	w.must(w.Complete(ctx, large, []Part{part}, new(Object), Condition{})) // its part keeps its key
	w.must(w.Abort(ctx, small))
	holds(100+part.Size, open-300)
}

// This site's ledger has not heard that the bucket was emptied.
func TestOnlyALedgerThatIsUpToDateSaysThatABucketIsFull(t *testing.T) {
	t.Parallel()
	w := start(t, 1)
	w.put("k", "")
	var old []*pb.TxnResponse
	w.want(w.gateway(func(c *call) (*pb.TxnResponse, error) {
		r, err := c.send()
		if c.local() {
			old = append(old, proto.CloneOf(r))
		}
		return r, err
	}).Fits(ctx, bucket, 100, 1), ErrQuota)
	w.must(w.Delete(ctx, bucket, "k", Condition{}))
	for _, want := range []error{nil, ErrUnavailable} {
		var asked atomic.Int32
		behind := w.gateway(func(c *call) (*pb.TxnResponse, error) {
			if asked.Add(1) == 1 {
				return proto.CloneOf(old[0]), nil
			} else if !c.local() && want != nil {
				return nil, errLost
			}
			return c.send()
		})
		if want != nil {
			behind.waiting(time.Second)
		}
		w.want(behind.Fits(ctx, bucket, 100, 1), want)
	}
}

func TestALedgerGivesAPageOfFoldersInOneCall(t *testing.T) {
	t.Parallel()
	w := start(t, 1)
	var keys, want []string
	for folder := range 1200 {
		want = append(want, fmt.Sprintf("t/%04d/", folder))
		for i := range []int{1, 2, 40}[folder%3] {
			keys = append(keys, fmt.Sprintf("t/%04d/%02d", folder, i))
		}
	}
	w.stock(keys)
	var calls, rows atomic.Int64
	c := w.gateway(func(c *call) (*pb.TxnResponse, error) {
		r, err := c.send()
		if c.Success[0].GetRequestRange().RangeEnd != nil {
			calls.Add(1)
			rows.Add(r.Responses[0].GetResponseRange().Count)
		}
		return r, err
	})
	q := Query{Prefix: "t/", Delimiter: "/", Limit: maxPage}
	page, err := c.List(ctx, bucket, q)
	if w.must(err); !slices.Equal(page.Prefixes, want[:maxPage]) || !page.Truncated || calls.Load() != 1 || rows.Load() != maxPage+1 {
		t.Errorf("%d calls read %d rows for %d folders", calls.Load(), rows.Load(), len(page.Prefixes))
	}
}

// Nothing was logged, so the client can be told that nothing has changed.
func TestAWriteThatIsRefusedAsOverloadIsKnownToHaveFailed(t *testing.T) {
	t.Parallel()
	w := start(t, 1)
	var tries atomic.Int32
	busy := w.gateway(func(c *call) (*pb.TxnResponse, error) {
		if !c.writes() {
			return c.send()
		}
		tries.Add(1)
		return nil, rpctypes.ErrGRPCRequestTooManyRequests
	}).waiting(2 * time.Second)
	w.want(busy.Commit(ctx, bucket, w.object("k", "", 1), Condition{}), ErrUnavailable)
	if tries.Load() > 7 {
		t.Errorf("it was sent %d times in two seconds", tries.Load())
	}
}
