package recovery

import (
	"context"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/embed"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/backup"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/meta/catalog"
	"github.com/regrow-archive/regrow/internal/meta/metatest"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/stripeio/listing"
)

// wholeStock is a volume all of whose slots were alike at the census.
func wholeStock(c *topology.Cluster, id volume.ID) *stock {
	s := stockOf(c)
	s.ID, s.held, s.summaries = id, s.Where(func(topology.NodeID) bool { return true }), make([]protocol.Summary, len(s.Nodes))
	return s
}

// nthStripe is of group 0. It grows with n.
func nthStripe(v volume.ID, n int) stripe.ID {
	var b stripe.Blob
	binary.BigEndian.PutUint64(b[:], uint64(epoch.UnixMilli()+int64(n))<<16)
	binary.BigEndian.PutUint32(b[8:], uint32(v))
	return b.Stripe(0)
}

// pageOf lists a slot that has so many stripes.
func pageOf(q *protocol.ListRequest, stripes int) *protocol.Listing {
	l, first := &protocol.Listing{Summary: new(protocol.Summary)}, 0
	if q.After != (stripe.ID{}) {
		first = 1 + int(q.After.Blob().Time().Sub(epoch).Milliseconds())
	}
	for n := first; n < min(stripes, first+protocol.ListPage); n++ {
		l.Entries, l.Arrivals = append(l.Entries, stripe.Entry{ID: nthStripe(q.Slot.Volume, n), Length: 1000}), append(l.Arrivals, uint64(n))
	}
	return l
}

func TestAFewNodesListForAllThatAreAlike(t *testing.T) {
	const stripes = protocol.ListPage + 10
	c := fourSites().Index()
	first := code.Position(5) // of those that speak for volume 5
	for name, x := range map[string]struct {
		spoil                         func(*protocol.ListRequest, *protocol.Listing) error
		calls, found, partial, silent int
	}{
		"all is well": {func(*protocol.ListRequest, *protocol.Listing) error { return nil }, 4, stripes, 0, 0},
		"one dies after a page": {func(q *protocol.ListRequest, _ *protocol.Listing) error {
			if code.Position(q.Slot.Position) == first && q.After != (stripe.ID{}) {
				return errors.New("dead")
			}
			return nil
		}, 7, stripes, 0, 1},
		"one hides its stripes": {func(q *protocol.ListRequest, l *protocol.Listing) error {
			if code.Position(q.Slot.Position) == first {
				l.Entries = nil
			}
			return nil
		}, 2 + 2*40, stripes, 0, 0},
		"one makes a stripe up": {func(q *protocol.ListRequest, l *protocol.Listing) error {
			if code.Position(q.Slot.Position) == first {
				*l = *pageOf(q, stripes+1)
			}
			return nil
		}, 4 + 40, stripes, 1, 0},
		"one has taken a write since": {func(q *protocol.ListRequest, l *protocol.Listing) error {
			if code.Position(q.Slot.Position) == first {
				*l = *pageOf(q, stripes+1)
				l.Summary.Stripes++
			}
			return nil
		}, 2 + 2*40, stripes, 1, 0},
	} {
		var calls atomic.Int64
		s, nodes := wholeStock(c, 5), new(roster)
		err := s.list(t.Context(), c, nodes, 0, func(_ context.Context, _ topology.NodeID, q *protocol.ListRequest) (*protocol.Listing, error) {
			calls.Add(1)
			l := pageOf(q, stripes)
			if err := x.spoil(q, l); err != nil {
				return nil, err
			}
			return l, nil
		})
		if got := []int{int(calls.Load()), len(s.stripes), len(s.partial), len(nodes.now().Silent)}; err != nil ||
			!slices.Equal(got, []int{x.calls, x.found, x.partial, x.silent}) {
			t.Errorf("%s: calls, stripes, partial ones and silent nodes are %v, error %v", name, got, err)
		}
	}
}

func TestReadingsAreKeptAsFarAsTheyAreSound(t *testing.T) {
	dir, s := t.TempDir(), stockOf(fourSites())
	blob := func(w *write) []source { return []source{{listed{Entry: stripe.Entry{ID: w.extents[0].Stripe}}, s}} }
	writes := []*write{traced(1, "u"), wrote(2, "", 0), wrote(3, "", 0)}
	r := openReadings(dir, "g")
	r.add(blob(writes[0]), writes[:1])
	r.add(blob(writes[1]), writes[1:2])
	r.close()
	path := filepath.Join(dir, "g"+readingsSuffix)
	must(0, os.Truncate(path, must(os.Stat(path)).Size()-1))
	r = openReadings(dir, "g")
	r.add(blob(writes[2]), writes[2:])
	r.close()

	r = openReadings(dir, "g")
	defer r.close()
	for i, w := range writes {
		if got, known := r.get(blob(w)); known != (i != 1) || known && !reflect.DeepEqual(got, writes[i:i+1]) {
			t.Errorf("reading %d is %+v", i, got)
		}
	}
	if _, known := r.get(slices.Concat(blob(writes[0]), blob(writes[2]))); known {
		t.Error("a blob with one more stripe was taken for known")
	}
}

var objects = flag.Int("objects", 1_000_000, "in the group of BenchmarkALostHour, of 9.4 million at full size")

// BenchmarkALostHour times the steps of a restore of one of 32 groups, at 600 million stripes in 5,115 volumes, after
// an hour of 2,000 writes a second. The lists pass through CBOR but no network, and etcd is one member. It reads no stripe.
func BenchmarkALostHour(b *testing.B) {
	const volumes, stripes, lost = 5115, 600_000_000 / 32 / 5115, 2000 * 3600 / 32
	ctx, c := b.Context(), fourSites()
	etcd := metatest.Start(b, func(c *embed.Config) { c.QuotaBackendBytes = 16 << 30 })
	cat := catalog.New([]*clientv3.Client{etcd})
	r := &restore{Cluster: Cluster{File: c, Catalog: cat}, Options: Options{Progress: func(string, int, int) {}}, stock: make(inventory)}
	r.groups = []group{{}, {behind: true}}
	object := func(i int) catalog.Entry { // of two stripes, in volumes all over the cluster
		o := &catalog.Object{Key: fmt.Sprintf("images/%x.tiff", uint32(i)*2654435761), Size: 2, Modified: epoch}
		for n := range 2 {
			v := volume.ID(i % volumes)
			o.Extents = append(o.Extents, stripe.Extent{Stripe: nthStripe(v, i/volumes*2+n), Volume: v, Length: 1})
		}
		return catalog.Entry{Bucket: "archive", Object: o}
	}
	timed := func(unit string, step func()) {
		began := time.Now()
		step()
		b.ReportMetric(time.Since(began).Seconds(), unit)
	}
	heap := func() float64 {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		return float64(m.HeapAlloc) / 1e6
	}
	into := must(cat.BeginRestore(ctx, []bool{true}))
	timed("s-to-fill", func() {
		var entries []catalog.Edit
		for i := range *objects {
			if entries = append(entries, catalog.Edit{Add: []catalog.Entry{object(i)}}); len(entries) == editsAtOnce || i+1 == *objects {
				must(0, into.Apply(ctx, entries))
				entries = nil
			}
		}
	})
	before := heap()

	ask := listing.List(func(_ context.Context, _ topology.NodeID, q *protocol.ListRequest) (*protocol.Listing, error) {
		l := new(protocol.Listing)
		return l, backup.Decoding.Unmarshal(must(backup.Encoding.Marshal(pageOf(q, stripes))), l)
	})
	var all []*stock
	for v := range volume.ID(volumes) {
		r.stock[v] = wholeStock(c, v)
		all = append(all, r.stock[v])
	}
	timed("s-to-list", func() {
		must(0, inParallel(ctx, "", r.Progress, volumesAtOnce, all, func(ctx context.Context, s *stock) error {
			return s.list(ctx, c, new(roster), 0, ask)
		}))
	})
	p := newPass(r, 0)
	timed("s-to-read-the-group", func() { must(0, p.survey(ctx)) })
	timed("s-to-merge", func() {
		var writes []*write
		for i := range lost {
			e := object(*objects + i)
			writes = append(writes, &write{label: stripe.Label{Bucket: e.Bucket, Key: e.Key(), Meta: catalog.Headers{}.Encode()}, extents: e.Extents(), size: 2})
		}
		p.found = distinct(must(p.stillOpen(ctx, writes)))
		p.news = must(digest(writes, nil, nil))
		b.ReportMetric(heap()-before, "MB-live")
		must(0, p.merge(ctx, into))
	})
	if r.report.Kept != *objects || r.report.FromFragments != lost || len(p.gone) > 0 {
		b.Fatalf("%+v", r.report)
	}
}
