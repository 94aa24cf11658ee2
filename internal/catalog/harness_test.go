package catalog

import (
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/etcd/access"
	"github.com/regrow-archive/regrow/internal/etcd/ledgerapi"
	"github.com/regrow-archive/regrow/internal/ledger/ledgertest"
)

const bucket = "images"

var (
	ctx     = context.Background()
	errLost = errors.New("no answer")
	worlds  atomic.Int64
)

// world is a catalog with one bucket, whose groups are prefixes in a ledger's store.
type world struct {
	*Catalog // undisturbed
	t        testing.TB
	etcd     *clientv3.Client
	prefix   string
}

func start(t testing.TB, groups int) *world { return newWorld(t, ledgertest.Start(t), groups) }

func newWorld(t testing.TB, etcd *clientv3.Client, groups int) *world {
	w := &world{t: t, etcd: etcd, prefix: fmt.Sprintf("%d/", worlds.Add(1))}
	w.Catalog = w.open(groups, (*call).send)
	w.must(w.Format(ctx))
	w.must(w.CreateBucket(ctx, bucket, false))
	return w
}

// call is one request on its way to the ledger.
type call struct {
	*pb.TxnRequest
	to      pb.KVClient
	options []grpc.CallOption

	unarchived bool // a ledger would not hold its answer back
}

func (c *call) send() (*pb.TxnResponse, error) { return c.to.Txn(ctx, c.TxnRequest, c.options...) }

func (c *call) writes() bool {
	return slices.ContainsFunc(slices.Concat(c.Success, c.Failure), func(op *pb.RequestOp) bool {
		return op.GetRequestRange() == nil
	})
}

// succeeded looks inside the check of the stamp.
func succeeded(r *pb.TxnResponse) bool { return r.Responses[0].GetResponseTxn().GetSucceeded() }

func (c *call) local() bool { return !c.writes() && c.Success[0].GetRequestRange().Serializable }

// sendAt answers a local read as a member would that has applied only revision.
func (c *call) sendAt(revision int64) (*pb.TxnResponse, error) {
	if !c.local() {
		return c.send()
	}
	for _, op := range c.Success {
		op.GetRequestRange().Revision = revision
	}
	r, err := c.send()
	if err == nil {
		r.Header.Revision = revision
	}
	return r, err
}

// network stands between a gateway and the ledger, and holds it to etcd's default limits.
type network struct {
	pb.KVClient
	deliver func(*call) (*pb.TxnResponse, error)
}

func (n network) Txn(ctx context.Context, r *pb.TxnRequest, options ...grpc.CallOption) (*pb.TxnResponse, error) {
	if operations(r) > 128 {
		return nil, rpctypes.ErrGRPCTooManyOps
	}
	sent, _ := metadata.FromOutgoingContext(ctx)
	return n.deliver(&call{proto.CloneOf(r), n.KVClient, options, access.TakesUnarchived(metadata.NewIncomingContext(ctx, sent))})
}

func operations(r *pb.TxnRequest) (nested int) {
	if r == nil {
		return 0
	}
	for _, op := range slices.Concat(r.Success, r.Failure) {
		nested = max(nested, operations(op.GetRequestTxn()))
	}
	return max(len(r.Compare), len(r.Success), len(r.Failure)) + nested
}

func (w *world) open(groups int, deliver func(*call) (*pb.TxnResponse, error)) *Catalog {
	var clients []*clientv3.Client
	for i := range groups {
		raw, prefix := network{pb.NewKVClient(w.etcd.ActiveConnection()), deliver}, fmt.Sprintf("%s%d/", w.prefix, i)
		clients = append(clients, &clientv3.Client{KV: ledgerapi.NewKV(raw, w.etcd, prefix), Lease: w.etcd})
	}
	return New(clients).waiting(5 * time.Minute)
}

// gateway is another client of the same catalog, whose calls go through deliver.
func (w *world) gateway(deliver func(*call) (*pb.TxnResponse, error)) *Catalog {
	return w.open(len(w.groups), deliver)
}

// later is a client whose clock is ahead by d.
func (w *world) later(d time.Duration) *Catalog {
	c := w.gateway((*call).send)
	c.now = func() time.Time { return time.Now().Add(d) }
	return c
}

// lagging is a client whose site's member applies nothing from now on.
func (w *world) lagging() *Catalog {
	now, err := w.home().read(ctx, linearizable, one("any"))
	w.must(err)
	return w.gateway(func(c *call) (*pb.TxnResponse, error) { return c.sendAt(now.revision) })
}

func (c *Catalog) waiting(d time.Duration) *Catalog {
	c.SetPatience(d)
	return c
}

func (w *world) must(err error) {
	w.t.Helper()
	w.want(err, nil)
}

func (w *world) want(err, want error) {
	w.t.Helper()
	if !errors.Is(err, want) {
		w.t.Fatalf("got error %v, want %v", err, want)
	}
}

// written pretends that a new blob of n stripes was written for key.
func (w *world) written(key string, n int) (extents []stripe.Extent) {
	b := stripe.NewBlob(w.Group(bucket, key), time.Now())
	for seq := range n {
		extents = append(extents, stripe.Extent{Stripe: b.Stripe(uint16(seq)), Volume: 7, PartSize: 9, Length: 100})
	}
	return extents
}

func (w *world) object(key, content string, stripes int) *Object {
	return &Object{Key: key, Size: int64(100 * stripes), MD5: md5.Sum([]byte(content)), Extents: w.written(key, stripes)}
}

func (w *world) put(key, content string) *Object {
	w.t.Helper()
	o := w.object(key, content, 1)
	w.must(w.Commit(ctx, bucket, o, Condition{}))
	return o
}

func (w *world) upload(key string) *Upload {
	w.t.Helper()
	u := &Upload{Bucket: bucket, Key: key}
	w.must(w.CreateUpload(ctx, u))
	return u
}

func (w *world) part(u *Upload, number, stripes int) Part {
	w.t.Helper()
	p := Part{Number: number, Size: int64(100 * stripes), Extents: w.written(u.Key, stripes)}
	w.must(w.PutPart(ctx, u, &p))
	return p
}

func ids(extents ...[]stripe.Extent) (all []stripe.ID) {
	for _, e := range slices.Concat(extents...) {
		all = append(all, e.Stripe)
	}
	slices.SortFunc(all, stripe.ID.Compare)
	return all
}

func (w *world) wantDead(c *Catalog, asked, want []stripe.ID) {
	w.t.Helper()
	dead, err := c.Settle(ctx, asked, time.Time{})
	w.must(err)
	if !slices.Equal(dead, want) {
		w.t.Fatalf("%d of %d stripes are dead, want %d, or other ones", len(dead), len(asked), len(want))
	}
}

// released returns the stripes in the whole log, in id order.
func (w *world) released() (all []stripe.ID) {
	w.t.Helper()
	var at Cursor
	for {
		refs, next, err := w.Released(ctx, at, time.Now().Add(1000*time.Hour), 50)
		w.must(err)
		for _, ref := range refs {
			all = append(all, ref.ID)
		}
		if slices.Equal(at, next) {
			slices.SortFunc(all, stripe.ID.Compare)
			return slices.Compact(all)
		}
		at = next
	}
}

// count is the number of keys in these spaces, in all groups.
func (w *world) count(spaces ...string) (n int) {
	for _, g := range w.groups {
		for _, space := range spaces {
			w.must(g.walk(ctx, 0, under(space), func(*keyValue) error { n++; return nil }))
		}
	}
	return n
}
