package recode

import (
	"context"
	"crypto/md5"
	"fmt"
	"io"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/etcd/ledgerapi"
	"github.com/regrow-archive/regrow/internal/gateway/object"
	"github.com/regrow-archive/regrow/internal/jobs"
	"github.com/regrow-archive/regrow/internal/ledger/ledgertest"
)

const (
	wholeCopies volume.ID = 12
	chunk                 = "the bytes of every object"
	gateways              = 8
)

// packers are some gateways with a real catalog, an archive that keeps nothing, and a clock that a test moves.
type packers struct {
	*testing.T
	*catalog.Catalog
	pb.KVClient
	shards []jobs.Shard

	ahead        atomic.Int64 // of the machine's clock
	rows, copied atomic.Int64 // that the ledger has sent, and objects that were written to packs
	reads        atomic.Int64 // of the archive
	beforeWrite  func()
}

func newPackers(t *testing.T) *packers {
	ledger := ledgertest.Start(t)
	p := &packers{T: t, KVClient: pb.NewKVClient(ledger.ActiveConnection()), beforeWrite: func() {}}
	p.Catalog = catalog.New([]*clientv3.Client{{KV: ledgerapi.NewKV(p, ledger, ""), Lease: ledger}}).WithClock(p)
	p.SetPatience(5 * time.Minute)
	p.must(p.Format(t.Context()))
	p.must(p.CreateBucket(t.Context(), bucket, false))
	packer := &Packer{
		Catalog: p.Catalog, Archive: p, Now: p.Now, Log: slog.New(slog.DiscardHandler), Recoder: &Recoder{Memory: 1 << 30},
		Copies: func(v volume.ID) bool { return v == wholeCopies },
		Size:   func(e stripe.Extent) int64 { return int64(e.PartSize) },
		Timing: func() topology.Timing { return topology.Timing{PackAfter: time.Hour} },
	}
	packer.Recoder.MovePacksWith(packer)
	p.shards = packer.Shards(1, make([]string, gateways))
	return p
}

func (p *packers) must(err error) {
	if p.Helper(); err != nil {
		p.Fatal(err)
	}
}

func (p *packers) Now() time.Time              { return time.Now().Add(time.Duration(p.ahead.Load())) }
func (p *packers) Median() time.Time           { return p.Now() }
func (p *packers) Await(context.Context) error { return nil }
func (p *packers) wait(d time.Duration)        { p.ahead.Add(int64(d)) }
func (p *packers) PackSize() int               { return stripe.MaxRun }

func (p *packers) Txn(ctx context.Context, q *pb.TxnRequest, options ...grpc.CallOption) (*pb.TxnResponse, error) {
	r, err := p.KVClient.Txn(ctx, q, options...)
	for _, op := range r.GetResponses() {
		p.rows.Add(int64(len(op.GetResponseRange().GetKvs())))
	}
	return r, err
}

func (p *packers) Read(context.Context, []stripe.Extent, int64, int64) (io.ReadCloser, error) {
	p.reads.Add(1)
	return io.NopCloser(strings.NewReader(chunk)), nil
}

// ReadNeighbours cannot vouch for the first run.
func (p *packers) ReadNeighbours(_ context.Context, runs []stripe.Extent, take func(int, io.Reader)) {
	p.reads.Add(1)
	for i := 1; i < len(runs); i++ {
		take(i, strings.NewReader(chunk))
	}
}

func (p *packers) Load(stripe.Label, io.Reader, int) (*object.Run, error) {
	return new(object.Run), nil
}

func (p *packers) WidenPack(ctx context.Context, g stripe.Group, runs []*object.Run) ([]stripe.Extent, error) {
	return p.WritePack(ctx, g, runs)
}

func (p *packers) WritePack(_ context.Context, _ stripe.Group, runs []*object.Run) ([]stripe.Extent, error) {
	p.beforeWrite()
	p.copied.Add(int64(len(runs)))
	return p.stripeOf(len(runs), four), nil
}

func (p *packers) stripeOf(objects int, in volume.ID) (runs []stripe.Extent) {
	const room = 200 // with a label
	id := stripe.NewBlob(0, p.Now()).Stripe(0)
	for i := range objects {
		runs = append(runs, stripe.Extent{
			Stripe: id, Volume: in, PartSize: uint32(objects * room), Offset: uint32(i * room), Length: uint32(len(chunk)), Sharers: uint16(objects),
		})
	}
	return runs
}

// objectsIn names them prefix/0 and so on.
func objectsIn(prefix string, runs []stripe.Extent) (objects []*catalog.Object) {
	for i, e := range runs {
		objects = append(objects, &catalog.Object{
			Key: fmt.Sprint(prefix, "/", i), Size: int64(e.Length), MD5: md5.Sum([]byte(chunk)), Extents: []stripe.Extent{e},
		})
	}
	return objects
}

// stockPack leaves a full pack as it is long after it was made.
func (p *packers) stockPack(prefix string) {
	p.must(p.Stock(p.Context(), bucket, objectsIn(prefix, p.stripeOf(stripe.MaxSharers, four))))
}

// write commits new objects, as whole copies that come in fours.
func (p *packers) write(prefix string, n int) {
	var runs []stripe.Extent
	for len(runs) < n {
		runs = append(runs, p.stripeOf(4, wholeCopies)...)
	}
	objects := objectsIn(prefix, runs)
	p.inBulk(n, func(i int) error { return p.Commit(p.Context(), bucket, objects[i], catalog.Condition{}) })
}

func (p *packers) remove(prefix string, from, to int) {
	p.inBulk(to-from, func(i int) error {
		return p.Delete(p.Context(), bucket, fmt.Sprint(prefix, "/", from+i), catalog.Condition{})
	})
}

func (p *packers) inBulk(n int, change func(int) error) {
	p.InBulk(n, func(i int) {
		if err := change(i); err != nil {
			p.Error(err)
		}
	})
}

func (p *packers) passOf(s jobs.Shard) {
	for progress := (jobs.Progress{}); !progress.Finished; {
		var err error
		progress, err = s.Step(p.Context(), progress.Cursor)
		p.must(err)
	}
}

// pass has each gateway go through the queues.
func (p *packers) pass() {
	for _, s := range p.shards {
		p.passOf(s)
	}
}

func (p *packers) queued() int {
	never := p.Now().Add(1000 * time.Hour)
	fresh, _, err := p.Queue(p.Context(), 0, nil, never, 10_000)
	p.must(err)
	thinned, _, err := p.Thinned(p.Context(), 0, nil, never, 10_000)
	p.must(err)
	return len(fresh) + len(thinned)
}

func TestAScatteredDeleteCostsThePackersAFewRows(t *testing.T) {
	t.Parallel()
	const packs = 20
	p := newPackers(t)
	for i := range packs {
		p.stockPack(fmt.Sprint(i))
		p.remove(fmt.Sprint(i), i, i+1)
	}
	p.wait(2 * time.Hour)
	p.rows.Store(0)
	p.pass()
	each := p.rows.Load() / packs // each gateway's look at the queue's row, and the one vacancy
	if t.Logf("%d rows for each delete", each); each > gateways+1 || p.copied.Load() > 0 || p.queued() > 0 {
		t.Errorf("%d rows were read for each delete, %d objects were moved, and %d stripes are still queued", each, p.copied.Load(), p.queued())
	}
}

func TestAPackWhoseObjectsExpireOverHoursIsNotPackedAgain(t *testing.T) {
	t.Parallel()
	p := newPackers(t)
	p.stockPack("old")
	for from := 0; from < stripe.MaxSharers; from += 32 {
		p.remove("old", from, from+32)
		p.wait(15 * time.Minute)
		p.pass()
	}
	p.wait(time.Hour)
	if p.pass(); p.copied.Load() > 0 || p.queued() > 0 {
		t.Errorf("there were %.2f moves for each object, and %d stripes are still queued", float64(p.copied.Load())/stripe.MaxSharers, p.queued())
	}
}

func TestAThinPackIsPackedAgainOnceItIsLeftAloneOrAfterADay(t *testing.T) {
	t.Parallel()
	for name, deletesGoOn := range map[string]bool{"left alone": false, "still losing objects": true} {
		p := newPackers(t)
		p.stockPack("old")
		gone, waited := 300, time.Duration(0)
		for p.remove("old", 0, gone); p.copied.Load() == 0 && waited < 48*time.Hour; p.pass() {
			if deletesGoOn {
				p.remove("old", gone, gone+1)
				gone++
			}
			p.wait(40 * time.Minute)
			waited += 40 * time.Minute
		}
		want := 80 * time.Minute
		if deletesGoOn {
			want = 24 * time.Hour
		}
		if waited != want || int(p.copied.Load()) != stripe.MaxSharers-gone {
			t.Errorf("%s: %d objects were moved after %v", name, p.copied.Load(), waited)
		}
	}
}

func TestTheGatewaysShareABusyBucketAndClearUpAfterThemselves(t *testing.T) {
	t.Parallel()
	const turns, inEach = 3, stripe.MaxSharers + 200
	p := newPackers(t)
	for i := range turns {
		p.wait(p.Now().Truncate(turn).Add(turn).Sub(p.Now()))
		p.write(fmt.Sprint(i), inEach)
	}
	p.wait(2 * time.Hour)
	p.rows.Store(0)
	busy := 0
	for _, s := range p.shards {
		before := p.copied.Load()
		if p.passOf(s); p.copied.Load()-before >= stripe.MaxSharers {
			busy++
		}
	}
	p.pass() // for the rests of the turns
	each := float64(p.rows.Load()) / (turns * inEach)
	t.Logf("%.1f rows for each object", each)
	if copied := p.copied.Load(); busy != turns || copied != turns*inEach || each > 10 || p.queued() > turns+2 {
		t.Errorf("%d gateways made %d copies, and read %.1f rows for each. %d stripes are still queued", busy, copied, each, p.queued())
	}
}

func TestAGatewayMakesSeveralPacksAtOnce(t *testing.T) {
	t.Parallel()
	p := newPackers(t)
	p.wait(p.Now().Truncate(turn).Add(turn).Sub(p.Now()))
	p.write("new", 2*stripe.MaxSharers+4)
	p.wait(2 * time.Hour)
	var writes atomic.Int32
	both := make(chan struct{})
	p.beforeWrite = func() {
		if writes.Add(1) == 2 {
			close(both)
		}
		select {
		case <-both:
		case <-time.After(time.Minute):
			t.Error("the second pack waits for the first")
		}
	}
	if p.pass(); p.copied.Load() != 2*stripe.MaxSharers {
		t.Errorf("%d objects were packed", p.copied.Load())
	}
}

func TestAStripeThatAnObjectJoinsWhileItIsPackedStaysQueued(t *testing.T) {
	t.Parallel()
	p := newPackers(t)
	objects := objectsIn("new", p.stripeOf(stripe.Crowd+1, wholeCopies))
	commit := func(i int) error { return p.Commit(p.Context(), bucket, objects[i], catalog.Condition{}) }
	p.inBulk(stripe.Crowd, commit)
	p.wait(2 * time.Hour)
	p.beforeWrite = func() { p.inBulk(1, func(int) error { return commit(stripe.Crowd) }) }
	if p.pass(); p.copied.Load() != stripe.Crowd || p.queued() != 2 {
		t.Errorf("%d objects were packed, and %d stripes are queued, where the pack and the late object's should be", p.copied.Load(), p.queued())
	}
}

func TestTheObjectsOfOneStripeAreReadTogether(t *testing.T) {
	t.Parallel()
	const inEach = 20
	p := newPackers(t)
	objects := objectsIn("new", append(p.stripeOf(inEach, wholeCopies), p.stripeOf(inEach, wholeCopies)...))
	p.inBulk(len(objects), func(i int) error { return p.Commit(p.Context(), bucket, objects[i], catalog.Condition{}) })
	p.wait(2 * time.Hour)
	if p.pass(); p.copied.Load() != 2*inEach || p.reads.Load() != 4 { // and each one's first again
		t.Errorf("%d objects were packed, after %d reads", p.copied.Load(), p.reads.Load())
	}
}
