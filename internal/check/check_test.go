package check

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/base/random"
	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/health"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/clustermap"
	"github.com/regrow-archive/regrow/internal/etcd/etcdtest"
	"github.com/regrow-archive/regrow/internal/jobs"
	"github.com/regrow-archive/regrow/internal/ledger/ledgertest"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

const bucket = "images"

var shape = code.Shape{Profile: "mbr", Sites: 4, PerSite: 4}

// world is a real catalog, a map of one volume, and nodes that have everything but what they are told to lack.
type world struct {
	*Checker
	t        *testing.T
	cluster  *topology.Cluster
	register Register
	progress jobs.Progress // of the last step
	volume   *volume.Volume

	mu                 sync.Mutex
	lacks              func(topology.NodeID, stripe.ID) bool
	silent, down, dead code.Set
	asked              map[topology.SiteID]int // stripes
	demands            int
	beforeLook         func() // runs once
}

func start(t *testing.T) *world {
	w := &world{t: t, cluster: &topology.Cluster{PerSite: shape.PerSite}, asked: map[topology.SiteID]int{}}
	w.cluster.Timing.AuditEvery = time.Hour
	w.volume = &volume.Volume{ID: 1, Shape: shape}
	for site := range topology.SiteID(shape.Sites) {
		w.cluster.Sites = append(w.cluster.Sites, &topology.Site{ID: site})
		w.volume.Sites = append(w.volume.Sites, site)
		for range shape.Width() {
			w.volume.Nodes = append(w.volume.Nodes, topology.NodeID(len(w.volume.Nodes)+1))
			n := &topology.Process{ID: topology.NodeID(len(w.volume.Nodes)), Name: fmt.Sprint(len(w.volume.Nodes)), Role: topology.Node, Site: site}
			w.cluster.Sites[site].Nodes = append(w.cluster.Sites[site].Nodes, n)
		}
	}
	w.cluster.Index()
	w.Checker = &Checker{Cluster: func() *topology.Cluster { return w.cluster }, Catalog: catalog.New([]*clientv3.Client{ledgertest.Start(t)}), Map: w, Inspect: w.inspect}
	w.Catalog.SetPatience(5 * time.Minute) // a busy machine must fail no commit
	w.register = Register{clustermap.New(etcdtest.Start(t), slog.Default()).Records()}
	w.lose()
	w.must(w.Catalog.Format(t.Context()))
	w.must(w.Catalog.CreateBucket(t.Context(), bucket, false))
	return w
}

func (w *world) must(err error) {
	w.t.Helper()
	if err != nil {
		w.t.Fatal(err)
	}
}

func (w *world) Snapshot() *clustermap.Snapshot {
	nodes := make(map[topology.NodeID]health.Standing)
	for p := range w.dead.All() {
		nodes[w.volume.Nodes[p]] = health.Standing{Dead: true}
	}
	return &clustermap.Snapshot{Volumes: map[volume.ID]*volume.Volume{1: w.volume}, Nodes: nodes}
}

func (w *world) Sync(context.Context) (*clustermap.Snapshot, error) { return w.Snapshot(), nil }

func (w *world) inspect(ctx context.Context, site topology.SiteID, q *protocol.InspectRequest) (*protocol.Inspection, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if f := w.beforeLook; f != nil {
		w.beforeLook = nil
		f()
	}
	if w.asked[site] += len(q.Volumes[0].Stripes); q.Depth == protocol.Demand {
		w.demands++
	}
	have := func(_ context.Context, node topology.NodeID, q *protocol.HaveRequest) (*protocol.Absent, error) {
		if w.silent.Has(code.Position(q.Slots[0].Slot.Position)) {
			return nil, context.DeadlineExceeded
		}
		has := func(id stripe.ID) bool { return !w.lacks(node, id) }
		absent := new(protocol.Absent)
		for _, slot := range q.Slots {
			absent.Stripes = append(absent.Stripes, slices.DeleteFunc(slices.Clone(slot.Stripes), has))
		}
		return absent, nil
	}
	return Site{have, func(topology.NodeID) bool { return false }}.Inspect(ctx, q)
}

func (w *world) put(key string) stripe.ID {
	id := stripe.NewBlob(0, time.Now()).Stripe(0)
	e := stripe.Extent{Stripe: id, Volume: 1, PartSize: 100, Length: uint32(99 * w.volume.Code().DataParts())}
	o := &catalog.Object{Key: key, Size: int64(e.Length), Extents: []stripe.Extent{e}}
	w.must(w.Catalog.Commit(w.t.Context(), bucket, o, catalog.Condition{}))
	return id
}

func (w *world) fill(n int) (ids []stripe.ID) {
	for i := range n {
		ids = append(ids, w.put(fmt.Sprintf("%03d", i)))
	}
	return ids
}

// lose has every node lack these stripes, and no others.
func (w *world) lose(ids ...stripe.ID) {
	w.lacks = func(_ topology.NodeID, id stripe.ID) bool { return slices.Contains(ids, id) }
}

func (w *world) patrol() *Patrol {
	return &Patrol{
		Checker: *w.Checker, Register: w.register, Random: random.Named(w.t.Name()).Rand(),
		Down: func(*volume.Volume) code.Set { return w.down }, Log: slog.New(slog.DiscardHandler),
	}
}

func (w *world) status() report.Status {
	s := report.Status{Healthy: true}
	w.must(w.register.Report(w.t.Context(), &s))
	return s
}

// advance keeps the cursor as the runner does.
func (w *world) advance(p *Patrol) {
	w.t.Helper()
	if w.progress.Finished {
		w.progress.Cursor = nil
	}
	var err error
	w.progress, err = p.Step(w.t.Context(), w.progress.Cursor)
	w.must(err)
}

// step takes one, and says how many objects are then known to be unreadable.
func (w *world) step(p *Patrol, unreadable int) {
	w.t.Helper()
	w.advance(p)
	if s := w.status(); len(s.Check.Unreadable) != unreadable || s.Healthy != (unreadable == 0) {
		w.t.Fatalf("healthy %v with %v, want %d unreadable", s.Healthy, s.Check.Unreadable, unreadable)
	}
}

func TestWhatChangesBetweenTheCatalogAndTheNodesRaisesNoAlarm(t *testing.T) {
	for name, c := range map[string]struct {
		change     func(*world)
		unreadable int
	}{
		"nothing":               {func(*world) {}, 1},
		"a delete":              {func(w *world) { w.must(w.Catalog.Delete(t.Context(), bucket, "k", catalog.Condition{})) }, 0},
		"a new write":           {func(w *world) { w.put("k") }, 0},
		"a new write, lost too": {func(w *world) { w.put("k"); w.lacks = func(topology.NodeID, stripe.ID) bool { return true } }, 1},
		"a swap": {func(w *world) {
			moved := *w.volume
			moved.Moved, moved.Nodes = 2, nil
			for _, n := range w.volume.Nodes {
				moved.Nodes = append(moved.Nodes, n+100)
			}
			w.volume, w.lacks = &moved, func(n topology.NodeID, _ stripe.ID) bool { return n < 100 }
		}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			w := start(t)
			w.lose(w.put("k"))
			w.beforeLook = func() { c.change(w) }
			r, err := w.Run(t.Context(), catalog.Walk{}, protocol.InIndex, w.register, func(int64) {})
			if w.must(err); len(r.Unreadable) != c.unreadable || len(r.Degraded) > 0 || w.status().Healthy != (c.unreadable == 0) {
				t.Errorf("%+v, and the status has %+v", r, w.status().Check)
			}
		})
	}
}

func TestAPatrolAsksOnlyItsOwnSiteAndGoesOnWhereTheLastStopped(t *testing.T) {
	w := start(t)
	ids := w.fill(lookupsPerStep + 10)
	w.silent, w.down = code.SetOf(1), code.SetOf(1) // a dead node is the healer's business
	w.step(w.patrol(), 0)
	if len(w.asked) != 1 || w.asked[0] != lookupsPerStep {
		t.Errorf("asked about %v stripes, by site", w.asked)
	}
	w.lose(ids[len(ids)-1])
	w.step(w.patrol(), 1)
	if !w.progress.Finished {
		t.Errorf("%+v", w.progress)
	}
}

func TestAFullListHoldsThePassUpSoThatNothingIsForgotten(t *testing.T) {
	w := start(t)
	ids, p := w.fill(3*lookupsPerStep), w.patrol()
	w.lose(ids[:mostListed+1]...)
	for range 2 {
		w.step(p, mostListed)
	}
	w.lose(ids[mostListed])
	w.step(p, 1)
	w.lose()
	w.step(p, 0)
}

func TestSilenceCountsOnlyWhenTheNodesAreKnownToBeDown(t *testing.T) {
	w := start(t)
	w.put("k")
	p, three := w.patrol(), w.volume.Where(func(n topology.NodeID) bool { return int(n) > shape.Width() })
	w.lacks = func(n topology.NodeID, _ stripe.ID) bool { return n == 1 }
	w.silent = three
	w.step(p, 0)
	w.down, w.dead = three, three
	w.advance(p)
	if s := w.status(); s.Healthy || len(s.Check.Unreachable) != 1 || len(s.Check.Unreadable) > 0 {
		t.Errorf("with nodes that may be only frozen: healthy %v, with %+v", s.Healthy, s.Check)
	}
	for position := range three.All() { // as if they had been removed
		w.volume.Nodes[position] += 1000
	}
	w.step(p, 1)
	for position := range three.All() {
		w.volume.Nodes[position] -= 1000
	}
	w.down, w.dead = code.Set{}, code.Set{}
	w.step(p, 1)
	w.silent = code.Set{}
	w.step(p, 0)
}

func TestWhatIsOnlyOutOfReachIsNotCalledLost(t *testing.T) {
	w := start(t)
	w.put("k")
	w.silent = w.volume.Where(func(n topology.NodeID) bool { return int(n) > shape.Width() })
	w.down = w.silent
	w.advance(w.patrol())
	s := w.status()
	if s.Healthy || len(s.Check.Unreadable) > 0 || len(s.Check.Unreachable) != 1 || strings.Contains(fmt.Sprint(s.Problems), "delete") {
		t.Errorf("healthy %v, with %+v and %+v", s.Healthy, s.Check, s.Problems)
	}
	r, err := w.Run(t.Context(), catalog.Walk{}, protocol.InIndex, w.register, func(int64) {})
	if w.must(err); len(r.Unreadable) > 0 || len(r.Unreachable) != 1 || len(r.Degraded) != 1 {
		t.Errorf("%+v", r)
	}
	w.silent, w.down = code.Set{}, code.Set{}
	w.step(w.patrol(), 0)
}

func TestAFragmentThatCanBeRebuiltIsDemandedOnce(t *testing.T) {
	w := start(t)
	w.put("k")
	p := w.patrol()
	w.lacks = func(n topology.NodeID, _ stripe.ID) bool { return n == 1 }
	w.step(p, 0)
	if w.step(p, 0); w.demands != 1 {
		t.Errorf("%d demands", w.demands)
	}
}

func TestGrades(t *testing.T) {
	c, _ := code.New(code.Shape{Profile: "local", Sites: 4, PerSite: 10})
	first := func(n int) (s code.Set) {
		for p := range n {
			s = s.With(code.Position(p))
		}
		return s
	}
	all, large := first(c.Fragments()), stripe.Extent{PartSize: 1000, Length: uint32(990 * c.DataParts())}
	small := stripe.Extent{PartSize: 1000, Length: 10}
	for _, want := range []struct {
		e     stripe.Extent
		lost  code.Set
		grade Grade
	}{
		{large, code.Set{}, Whole},
		{large, first(1), Degraded},
		{large, first(c.Width()), Degraded},
		{large, first(c.Width() + 2), InDanger},
		{large, first(2 * c.Width()), Unreadable},
		{small, all.Without(c.Holder(0)), InDanger},
		{small, all, Unreadable},
	} {
		if got := gradeExtent(c, want.e, want.lost); got != want.grade {
			t.Errorf("%d bytes without %v have grade %d, want %d", want.e.Length, want.lost, got, want.grade)
		}
	}
}

// healing is a map with a second volume, on other nodes, of which a slot moves all the time.
type healing struct {
	*world
	moves volume.Epoch
}

func (h *healing) Snapshot() *clustermap.Snapshot {
	m, second := h.world.Snapshot(), *h.volume
	second.ID, second.Moved, second.Nodes = 2, h.moves, nil
	for _, id := range h.volume.Nodes {
		second.Nodes = append(second.Nodes, id+100)
	}
	m.Volumes[2] = &second
	return m
}

func (h *healing) Sync(context.Context) (*clustermap.Snapshot, error) {
	h.moves++
	return h.Snapshot(), nil
}

func TestALargeUnreadableObjectIsFoundWhileItsOtherVolumesHeal(t *testing.T) {
	w := start(t)
	w.Map = &healing{world: w}
	blob, o := stripe.NewBlob(0, time.Now()), &catalog.Object{Key: "large"}
	for i := range uint16(2) {
		e := stripe.Extent{Stripe: blob.Stripe(i), Volume: volume.ID(i + 1), PartSize: 100, Length: uint32(99 * w.volume.Code().DataParts())}
		o.Size, o.Extents = o.Size+int64(e.Length), append(o.Extents, e)
	}
	w.must(w.Catalog.Commit(t.Context(), bucket, o, catalog.Condition{}))
	name := catalog.Name{Bucket: bucket, Key: o.Key}
	current, err := w.Catalog.Current(t.Context(), []catalog.Name{name})
	w.must(err)
	for lost, want := range []int{1, 0} { // what the moving volume seems to lack may be on its new nodes
		w.lose(blob.Stripe(uint16(lost)))
		found, err := w.Examine(t.Context(), []catalog.Stored{current[name]}, protocol.InIndex)
		if err != nil || len(found) != want || want > 0 && found[0].Grade != Unreadable {
			t.Errorf("without stripe %d, found %+v: %v", lost, found, err)
		}
	}
}

func TestAWriteOnceStripeThatCannotBeReadIsNotErasedInSilence(t *testing.T) {
	w := start(t)
	for name, c := range map[string]struct {
		lacking, silent int // positions
		volume          volume.ID
		warned          bool
	}{
		"the nodes have it":            {0, 0, 1, true},
		"two sites do not answer":      {0, 8, 1, true},
		"the map lacks its volume":     {0, 0, 2, true},
		"it is of a write that failed": {8, 0, 1, false},
	} {
		w.silent, w.lacks = code.Set{}, func(n topology.NodeID, _ stripe.ID) bool { return int(n) <= c.lacking }
		for p := range code.Position(c.silent) {
			w.silent = w.silent.With(p)
		}
		d := NewDoomed(w.Checker, func(context.Context, protocol.QuarantinedStripe, ...uint32) ([]stripe.Labelled, error) {
			return nil, stripe.ErrChecksum
		}, nil)
		now := time.Now()
		d.now = func() time.Time { return now }
		site := &protocol.SiteReport{Reprieved: []protocol.QuarantinedStripe{{Ref: stripe.Ref{ID: stripe.NewBlob(0, now).Stripe(0), Volume: c.volume}}}}
		for _, want := range []bool{false, c.warned} {
			var s report.Status
			d.Report(t.Context(), []*protocol.SiteReport{site}, &s)
			if warned := slices.ContainsFunc(s.Problems, func(p report.Problem) bool { return p.Kind == report.ErasingWriteOnce }); warned != want {
				t.Errorf("if %s, the problems are %+v", name, s.Problems)
			}
			now = now.Add(unreadFor)
		}
	}
}

func TestWhatDeadFormerHoldersMayHaveIsNotCalledLost(t *testing.T) {
	w := start(t)
	w.put("k")
	w.lacks = func(topology.NodeID, stripe.ID) bool { return true }
	w.dead = code.SetOf(0)
	for position := range w.volume.Everywhere().All() {
		w.volume.Former = append(w.volume.Former, volume.Former{Node: w.volume.Nodes[0], Position: position})
	}
	r, err := w.Run(t.Context(), catalog.Walk{}, protocol.InIndex, w.register, func(int64) {})
	w.must(err)
	if s := w.status(); len(s.Check.Unreachable) != 1 || len(r.OnDeadNodes) != 1 {
		t.Errorf("the status has %+v, and the check %+v", s.Check, r)
	}
	w.dead = code.Set{}
	w.step(w.patrol(), 1)
}
