package reclaim

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/clustermap"
	"github.com/regrow-archive/regrow/internal/control/clock"
	"github.com/regrow-archive/regrow/internal/etcd/etcdtest"
	"github.com/regrow-archive/regrow/internal/etcd/ledgerapi"
	"github.com/regrow-archive/regrow/internal/ledger/ledgertest"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/stripeio/listing"
)

// site is a real catalog and map, and the lists of nodes that do not exist.
type site struct {
	Site
	etcdserverpb.KVClient
	tb     testing.TB
	config Config
	lists  map[volume.ID][]stripe.ID
	seen   map[stripe.ID]Presence // any other stripe is on all nodes

	reads, calls, pages atomic.Int64 // ranges and keys asked of the catalog, its transactions, and lists
}

func (*site) Answers(topology.NodeID) bool               { return true }
func (*site) Slots(topology.NodeID) []protocol.SlotUsage { return nil }
func (*site) Freeing(volume.ID, []stripe.ID)             {}
func (*site) Permits() permits                           { return nil }

func (s *site) Inspect(context.Context, *volume.Volume, []stripe.ID) map[stripe.ID]Presence {
	return s.seen
}

func (s *site) Txn(ctx context.Context, q *etcdserverpb.TxnRequest, o ...grpc.CallOption) (*etcdserverpb.TxnResponse, error) {
	s.calls.Add(1)
	s.reads.Add(int64(len(q.Success)))
	return s.KVClient.Txn(ctx, q, o...)
}

func (s *site) must(err error) {
	s.tb.Helper()
	if err != nil {
		s.tb.Fatal(err)
	}
}

// newSite stores objects of two stripes each, in volumes of which eight are open at a time. It gives the stripes
// of every 1,000th, which is not committed.
func newSite(tb testing.TB, objects, volumes int) (s *site, uncommitted []stripe.Ref) {
	ctx, etcd, log := tb.Context(), etcdtest.Start(tb), slog.New(slog.DiscardHandler)
	s = &site{KVClient: clientv3.RetryKVClient(ledgertest.Start(tb)), tb: tb, lists: make(map[volume.ID][]stripe.ID)}
	cat := catalog.New([]*clientv3.Client{{KV: ledgerapi.NewKV(s, nil, "catalog/")}})
	cat.SetPatience(5 * time.Minute) // thousands of commits fill it, and a busy machine must not fail them
	s.must(cat.Format(ctx))
	s.must(cat.CreateBucket(ctx, "bucket", false))
	var commits errgroup.Group
	commits.SetLimit(64)
	for i := range objects {
		b, o := stripe.NewBlob(0, time.UnixMilli(int64(i+1))), &catalog.Object{Key: fmt.Sprint(i), Size: 2}
		for seq := range 2 {
			e := stripe.Extent{Stripe: b.Stripe(uint16(seq)), Volume: volume.ID(1 + (i*volumes/objects+(2*i+seq)%8)%volumes), Length: 1}
			o.Extents, s.lists[e.Volume] = append(o.Extents, e), append(s.lists[e.Volume], e.Stripe)
			if i%1000 == 0 {
				uncommitted = append(uncommitted, stripe.Ref{ID: e.Stripe, Volume: e.Volume})
			}
		}
		if i%1000 > 0 {
			commits.Go(func() error { return cat.Commit(ctx, "bucket", o, catalog.Condition{}) })
		}
	}
	s.must(commits.Wait())

	saved := clustermap.Saved{Volumes: make(map[volume.ID]*volume.Volume), NextVolume: volume.ID(volumes + 1)}
	for id := range s.lists {
		shape := code.Shape{Profile: "mbr", Sites: 3, PerSite: 4}
		saved.Volumes[id] = &volume.Volume{ID: id, Shape: shape, Sites: []topology.SiteID{0, 1, 2}, Nodes: make([]topology.NodeID, 12)}
	}
	s.must(clustermap.Restore(ctx, etcd, saved))
	file := &topology.Cluster{Sites: []*topology.Site{{Nodes: []*topology.Process{{}}}}, Timing: topology.Timing{AbandonAfter: time.Hour}}
	s.config = Config{
		Cluster: func() *topology.Cluster { return file }, Self: &topology.Process{Name: "healer"}, Site: s,
		Map: clustermap.New(etcd, log), Catalog: cat, Clock: clock.New(clock.Config{}), Log: log,
	}
	var tasks sync.WaitGroup
	tb.Cleanup(tasks.Wait)
	terms := make(chan *clustermap.Term, 1)
	tasks.Go(func() { s.config.Map.Follow(ctx) })
	tasks.Go(func() {
		s.config.Map.Lead(ctx, s.config.Self, func(_ context.Context, t *clustermap.Term) { terms <- t; <-ctx.Done() })
	})
	s.config.Term = <-terms
	return s, uncommitted
}

// lead gives a new leader's tasks, in a site that it takes to have this many stripes.
func (s *site) lead(stripes int64) (*auditor, *keeper) {
	r := New(s.config)
	r.stripes, r.list = stripes, func(_ context.Context, _ topology.NodeID, q *protocol.ListRequest) (*protocol.Listing, error) {
		s.pages.Add(1)
		ids, page := s.lists[q.Slot.Volume], new(protocol.Listing)
		from, found := slices.BinarySearchFunc(ids, q.After, stripe.ID.Compare)
		if found {
			from++
		}
		for _, id := range ids[from:min(len(ids), from+protocol.PageOf(q.Limit))] {
			page.Entries = append(page.Entries, stripe.Entry{ID: id, Length: 64})
		}
		return page, nil
	}
	k, err := r.load(s.tb.Context())
	s.must(err)
	return &auditor{Reclaimer: r}, k
}

const fullSize = 600e6 // stripes

func TestAnAuditReadsInBulkAndTheNextLeaderGoesOnFromWhereItStopped(t *testing.T) {
	const objects = 5000
	s, uncommitted := newSite(t, objects, 16)
	s.reads.Store(0)
	s.config.Cluster().Timing.AuditEvery = 1e6 * time.Hour // so that each leader does one run
	found := make(map[stripe.Ref]bool)
	for leaders := 1; ; leaders++ {
		a, k := s.lead(fullSize)
		before := a.saved()
		a.progress.PassBegan = -1e6 * time.Hour
		s.must(a.audit(t.Context()))
		for _, suspect := range a.suspects {
			found[suspect.Ref] = true
		}
		k.last.Served -= saveEvery
		s.must(k.save(t.Context()))
		if k.last.Passes == 1 && leaders > 1 {
			break
		} else if k.last.Audited < before.Audited+leastRun {
			t.Fatalf("leader %d came from %d stripes to %d", leaders, before.Audited, k.last.Audited)
		}
	}
	if len(found) != len(uncommitted) || slices.ContainsFunc(uncommitted, func(ref stripe.Ref) bool { return !found[ref] }) {
		t.Errorf("%d stripes were suspected, and %d are uncommitted", len(found), len(uncommitted))
	}
	if reads := s.reads.Load(); reads > 2*objects/5 { // asking about each takes three
		t.Errorf("%d reads for %d stripes", reads, 2*objects)
	}
}

// BenchmarkAudit goes through 400,000 stripes as it would through those of a full site, and scales its counts to that.
func BenchmarkAudit(b *testing.B) {
	const objects = 200_000
	s, _ := newSite(b, objects, 12)
	measure := func(name string, pass func(*auditor)) {
		b.Run(name, func(b *testing.B) {
			counts := map[string]*atomic.Int64{"reads": &s.reads, "calls": &s.calls, "lists": &s.pages}
			for _, n := range counts {
				n.Store(0)
			}
			for b.Loop() {
				a, _ := s.lead(fullSize)
				pass(a)
			}
			for what, n := range counts {
				b.ReportMetric(float64(n.Load())/float64(b.N)/(2*objects)*fullSize/(24*3600), what+"/s-at-full-size")
			}
		})
	}
	measure("bulk", func(a *auditor) { s.must(a.audit(b.Context())) })
	measure("stripe by stripe", func(a *auditor) {
		for _, v := range a.Map.Snapshot().Volumes {
			for q := (listing.Query{Volume: v.ID}); q.After != listing.End; {
				_, through, err := a.page(b.Context(), q, func(stripe.Blob) bool { return true })
				s.must(err)
				q.After = through
			}
		}
	})
}
