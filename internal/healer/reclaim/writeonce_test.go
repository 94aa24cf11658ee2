package reclaim

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/lineage"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/rpc/pki"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
	"github.com/regrow-archive/regrow/internal/testbed/sim/network"
)

var (
	kept, ordinary = stripe.ID{1}, stripe.ID{2} // of a write-once bucket, and of another
	errAway        = errors.New("away")
)

// withDisks gives a reclaimer whose nodes hold these stripes of volume 1. One that is not named does not answer.
func withDisks(t *testing.T, disks map[topology.NodeID][]stripe.ID) (*Reclaimer, *volume.Volume) {
	s, _ := newSite(t, 2, 1)
	s.config.Reprieves, s.config.Cluster().Timing.Grace = new(Reprieves), time.Hour
	s.config.Site = withStray{}
	r := New(s.config)
	r.recalled, r.writeOnce = true, stripe.Buckets{1}
	r.list = func(_ context.Context, node topology.NodeID, _ *protocol.ListRequest) (*protocol.Listing, error) {
		page := new(protocol.Listing)
		for _, id := range disks[node] {
			page.Entries = append(page.Entries, stripe.Entry{ID: id, Length: 64})
		}
		if _, answers := disks[node]; !answers {
			return nil, errAway
		}
		return page, nil
	}
	r.whose = func(_ context.Context, node topology.NodeID, q *protocol.SlotStripes) (*map[stripe.ID]protocol.Owned, error) {
		owners := make(map[stripe.ID]protocol.Owned)
		for _, id := range q.Stripes {
			if slices.Contains(disks[node], id) {
				owners[id] = protocol.Owned{Buckets: stripe.Buckets{stripe.BucketHash(id[0])}}
			}
		}
		return &owners, nil
	}
	r.vouch = func(_ context.Context, node topology.NodeID, q *protocol.VouchRequest) (*map[stripe.ID]protocol.Fingerprint, error) {
		all := make(map[stripe.ID]protocol.Fingerprint)
		for _, id := range q.Stripes {
			if slices.Contains(disks[node], id) {
				all[id] = protocol.Fingerprint{1}
			}
		}
		return &all, nil
	}
	return r, s.config.Map.Snapshot().Volumes[1]
}

func TestADeadStripeOfAWriteOnceBucketGetsAReprieve(t *testing.T) {
	r, v := withDisks(t, map[topology.NodeID][]stripe.ID{1: {kept, ordinary}})
	free, err := r.unreprieved(t.Context(), place{1, v.Slot(0)}, []stripe.ID{kept, ordinary}, byRecord)
	if begun, _ := r.Reprieves.state(stripe.Ref{ID: kept, Volume: v.ID}, time.Hour); !begun || err != nil || !slices.Equal(free, []stripe.ID{ordinary}) {
		t.Errorf("%v are freed, and the reprieve has begun is %t: %v", free, begun, err)
	}
}

func TestAStrayStaysIfItMayHaveTheLastOfAWriteOnceStripe(t *testing.T) {
	const holder, former = 0, 7
	type disks = map[topology.NodeID][]stripe.ID
	for name, c := range map[string]struct {
		disks           disks
		mute            bool // it lists, but does not say whose the stripes are
		junk            bool // the holder has other bytes
		dropped, failed bool
	}{
		"the holder has it too":         {disks: disks{former: {kept}, holder: {kept}}, dropped: true},
		"the holder lacks only another": {disks: disks{former: {kept, ordinary}, holder: {kept}}, dropped: true},
		"the holder lacks it":           {disks: disks{former: {kept}, holder: nil}},
		"the holder has junk for it":    {disks: disks{former: {kept}, holder: {kept}}, junk: true},
		"it has junk only for another":  {disks: disks{former: {ordinary}, holder: {ordinary}}, junk: true, dropped: true},
		"the stray cannot be listed":    {disks: disks{holder: nil}, failed: true},
		"its owner cannot be learnt":    {disks: disks{former: {kept}, holder: nil}, mute: true, failed: true},
	} {
		r, v := withDisks(t, c.disks)
		if c.mute {
			r.whose = func(context.Context, topology.NodeID, *protocol.SlotStripes) (*map[stripe.ID]protocol.Owned, error) {
				return new(map[stripe.ID]protocol.Owned), errAway
			}
		}
		if c.junk {
			r.vouch = func(_ context.Context, node topology.NodeID, q *protocol.VouchRequest) (*map[stripe.ID]protocol.Fingerprint, error) {
				if (q.Epoch == v.Epoch) != (node == holder) {
					t.Errorf("node %d vouches at epoch %d", node, q.Epoch)
				}
				all := make(map[stripe.ID]protocol.Fingerprint)
				for _, id := range q.Stripes {
					all[id] = protocol.Fingerprint{byte(node)}
				}
				return &all, nil
			}
		}
		v.Epoch = 5
		s := sighting{volume: v}
		s.node, s.Slot = former, v.Slot(0)
		drop, err := r.spareLastCopies(t.Context(), []sighting{s})
		spared := len(r.sparedStrays()) > 0
		if (len(drop) > 0) != c.dropped || (err != nil) != c.failed || spared != (!c.dropped && !c.failed) {
			t.Errorf("if %s, %d are dropped, and spared is %t: %v", name, len(drop), spared, err)
		}
	}
}

// witnesses gives the site nodes that remember write-once buckets, with ids from 0.
func (s *site) witnesses(count topology.NodeID) {
	here := &topology.Site{Healers: []*topology.Process{{Name: "healer", Role: topology.Healer}}}
	for id := range count {
		here.Nodes = append(here.Nodes, &topology.Process{Name: fmt.Sprint("node", id), Role: topology.Node, ID: id, Addr: fmt.Sprint("node:", id+1)})
	}
	c := (&topology.Cluster{Name: "test", Sites: []*topology.Site{here}, Links: [][]topology.Link{{{}}}}).Index()
	host, file := network.New(c.Links, 0).Host(0), filepath.Join(s.tb.TempDir(), "cluster.yaml")
	c.Network, s.config.Cluster = host, func() *topology.Cluster { return c }
	_, err := pki.Init(pki.Beside(file), c, false)
	s.must(err)
	identity := func(name string) *pki.Identity {
		id, err := pki.Load(pki.Beside(file), name)
		s.must(err)
		return id
	}
	s.config.Client = wire.NewClient(s.config.Cluster, 0, identity("healer"))
	var serving sync.WaitGroup
	s.tb.Cleanup(func() { host.Kill(); serving.Wait() })
	for _, node := range here.Nodes {
		var mu sync.Mutex
		var known stripe.Buckets
		server, id := wire.NewServer(s.config.Cluster, 0), identity(node.Name)
		protocol.Witness.Handle(server, func(_ context.Context, q *protocol.WitnessRequest) (*lineage.Testimony, error) {
			mu.Lock()
			defer mu.Unlock()
			known = known.With(q.WriteOnce...)
			return &lineage.Testimony{WriteOnce: known}, nil
		})
		l, err := host.Listen(node.Addr)
		s.must(err)
		serving.Go(func() { _ = server.Serve(s.tb.Context(), l, id, s.config.Log) })
	}
}

func TestTheNodesRememberAWriteOnceBucketThatTheCatalogForgets(t *testing.T) {
	s, _ := newSite(t, 2, 1)
	s.witnesses(3)
	leader := func(answering topology.NodeID) *learner {
		s.config.Site = partlySilent{answering: answering}
		return &learner{New(s.config), make(map[topology.NodeID]knowledge)}
	}
	first := leader(3)
	s.must(first.learn(t.Context()))
	s.must(s.config.Catalog.CreateBucket(t.Context(), "vault", true))
	s.must(first.learn(t.Context()))

	forged, _ := newSite(t, 2, 1)
	s.config.Catalog = forged.config.Catalog
	for answering, enough := range map[topology.NodeID]bool{1: false, 2: true} {
		next := leader(answering)
		s.must(next.learn(t.Context()))
		if buckets, known := next.writeOnceBuckets(); known != enough || !buckets.HasAny(stripe.HashBucket("vault")) {
			t.Errorf("if %d of 3 answer, the buckets are %v, and known is %t", answering, buckets, known)
		}
	}
}

// Otherwise a stripe that was restored would have none the next time.
func TestAReprieveEndsWhenItsStripeIsAliveAgainButNotWhenErasingFails(t *testing.T) {
	s, uncommitted := newSite(t, 2, 1)
	s.config.Reprieves, s.config.Begin = new(Reprieves), behind
	r, dead, alive := New(s.config), uncommitted[0], stripe.Ref{ID: s.lists[1][2], Volume: 1}
	r.Reprieves.begin(protocol.QuarantinedStripe{Ref: dead}, byRecord)
	r.Reprieves.begin(protocol.QuarantinedStripe{Ref: alive}, byRecord)
	r.Reprieves.examined(dead, protocol.Examination{Finding: protocol.Harmless})
	err := r.endReprieves(t.Context())
	if left, _ := r.Reprieves.some(2); !errors.Is(err, errBehind) || len(left) != 1 || left[0].Ref != dead {
		t.Errorf("%v are left, want %v: %v", left, dead, err)
	}
}

// restarted saves nothing first.
func restarted(r *Reprieves, dir, cluster string) (*Reprieves, error) {
	if err := r.shelf.close(); err != nil {
		return r, err
	}
	return OpenReprieves(dir, cluster)
}

func TestReprievesOutliveARestartUnlessTheyWereRevokedOrTheFileIsBad(t *testing.T) {
	const grace = time.Hour
	dir, stays, revived := t.TempDir(), stripe.Ref{ID: kept, Volume: 7}, stripe.Ref{ID: ordinary, Volume: 7}
	r, _ := OpenReprieves(dir, "test")
	r.pass(time.Minute)
	r.begin(protocol.QuarantinedStripe{Ref: stays, Length: 64}, byRecord)
	r.begin(protocol.QuarantinedStripe{Ref: revived}, byRecord)
	r.examined(stays, protocol.Examination{Finding: protocol.Harmless})
	r.remember(stripe.Buckets{5})
	r.pass(grace - time.Second)
	err := r.save(grace)
	r.end(revived)
	if err = errors.Join(err, r.save(grace)); err != nil {
		t.Fatal(err)
	}

	r, err = restarted(r, dir, "test")
	left, _ := r.some(2)
	if _, over := r.state(stays, grace); err != nil || over || !slices.Equal(left, []protocol.QuarantinedStripe{{Ref: stays, Length: 64}}) {
		t.Fatalf("after a restart there are %v, and over is %t: %v", left, over, err)
	}
	r.pass(time.Second)
	if _, over := r.state(stays, grace); !over || !r.remember(nil).HasAny(5) {
		t.Error("the time that it had had, or the buckets, were forgotten")
	}

	if r, err = restarted(r, dir, "another"); err == nil || r.shelf.Reprieves > 0 {
		t.Errorf("another cluster takes %v: %v", r.shelf.Reprieves, err)
	}
	if err := os.Truncate(filepath.Join(dir, reprievesFile), 20); err != nil {
		t.Fatal(err)
	}
	if r, err = restarted(r, dir, "test"); err == nil || r.shelf.Reprieves > 0 {
		t.Errorf("a torn file gives %v: %v", r.shelf.Reprieves, err)
	}
}

// A forged map may say that the silent nodes have no slots, and that they are dead.
func TestAMinorityOfNodesSpeaksForASiteOnlyOnceTheRestHaveLongBeenSilent(t *testing.T) {
	s, _ := newSite(t, 2, 1)
	s.witnesses(3)
	s.config.Site, s.config.Cluster().Timing.DeadAfter = partlySilent{answering: 1}, time.Hour
	l, v := &learner{New(s.config), make(map[topology.NodeID]knowledge)}, s.config.Map.Snapshot().Volumes[1]
	known := func() bool {
		s.must(l.learn(t.Context()))
		_, known := l.writeOnceBuckets()
		return known
	}
	clear(v.Nodes)
	if first := known(); first || known() {
		t.Fatal("the map's word was enough")
	}
	for id := range l.silentSince {
		l.silentSince[id] = time.Now().Add(-time.Hour)
	}
	if v.Nodes[0] = 2; known() {
		t.Fatal("a node that still has a slot was not waited for")
	}
	if v.Nodes[0] = 0; !known() {
		t.Fatal("the site waits for nodes that are gone")
	}
}

// Those that know were away when a new healer began to lead, the rest have empty disks, and the catalog is forged.
func TestANodeThatComesBackLosesNothingBeforeItHasToldWhatWasWriteOnce(t *testing.T) {
	const returning = 2
	s, _ := newSite(t, 2, 1)
	s.witnesses(3)
	vault := stripe.Buckets{stripe.HashBucket("vault")}
	_, err := protocol.Witness.CallNode(t.Context(), s.config.Client, wire.Control, returning, &protocol.WitnessRequest{WriteOnce: vault})
	s.must(err)
	s.config.Site, s.config.Reprieves, s.config.Cluster().Timing.Grace = partlySilent{answering: returning}, new(Reprieves), time.Hour
	l, v := &learner{New(s.config), make(map[topology.NodeID]knowledge)}, s.config.Map.Snapshot().Volumes[1]
	s.must(l.learn(t.Context()))

	l.Site = partlySilent{answering: returning + 1}
	l.whose = func(context.Context, topology.NodeID, *protocol.SlotStripes) (*map[stripe.ID]protocol.Owned, error) {
		return &map[stripe.ID]protocol.Owned{kept: {Buckets: vault}, ordinary: {}}, nil
	}
	free, err := l.unreprieved(t.Context(), place{returning, v.Slot(0)}, []stripe.ID{kept, ordinary}, byRecord)
	if err != nil || !slices.Equal(free, []stripe.ID{ordinary}) {
		t.Errorf("%v are freed: %v", free, err)
	}
}

// Otherwise a forger could swap a slot back and forth, and have each of two nodes drop it on the other's word.
func TestAHolderVouchesBeforeItIsListedEvenWithNoWriteOnceBucket(t *testing.T) {
	const holder, former = 0, 7
	r, v := withDisks(t, map[topology.NodeID][]stripe.ID{former: {ordinary}, holder: {ordinary}})
	r.writeOnce, v.Epoch = nil, 5
	var vouched atomic.Bool
	list, vouch := r.list, r.vouch
	r.vouch = func(ctx context.Context, node topology.NodeID, q *protocol.VouchRequest) (*map[stripe.ID]protocol.Fingerprint, error) {
		vouched.Store(node == holder && q.Epoch == v.Epoch)
		return vouch(ctx, node, q)
	}
	r.list = func(ctx context.Context, node topology.NodeID, q *protocol.ListRequest) (*protocol.Listing, error) {
		if !vouched.Load() {
			t.Error("the holder's list is taken before it has vouched")
		}
		return list(ctx, node, q)
	}
	s := sighting{volume: v}
	s.node, s.Slot = former, v.Slot(0)
	if drop, err := r.spareLastCopies(t.Context(), []sighting{s}); len(drop) != 1 || err != nil {
		t.Errorf("%d are dropped: %v", len(drop), err)
	}
}
