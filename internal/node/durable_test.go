package node

import (
	"context"
	"errors"
	"math"
	"slices"
	"testing"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
	"github.com/regrow-archive/regrow/internal/stripeio/gather"
)

// lacking is a node that is all of a stripe's holders, and has lost position 0.
type lacking struct {
	*node
	t         *testing.T
	v         *volume.Volume
	m         *stripe.Manifest
	fragments [][]byte
}

func newLacking(t *testing.T) *lacking {
	shape := code.Shape{Profile: "local", Sites: 3, PerSite: 4}
	l := &lacking{t: t, v: &volume.Volume{ID: 1, Epoch: 1, Shape: shape, Sites: []topology.SiteID{0, 1, 2}, Nodes: make([]topology.NodeID, 18)}}
	l.node, l.m, l.fragments = alone(t, l.v)
	l.lose(0)
	return l
}

func (l *lacking) lose(positions ...code.Position) {
	for _, p := range positions {
		if err := l.store.Delete(l.v.Slot(p), l.m.ID); err != nil {
			l.t.Fatal(err)
		}
	}
}

func (l *lacking) mended() bool { return l.store.Slot(l.v.Slot(0)).Fragments > 0 }

func (l *lacking) writeRequest(data []byte) *protocol.WriteRequest {
	return &protocol.WriteRequest{Slot: l.v.Slot(0), Epoch: 1, Manifest: l.m.Marshal(), Payload: wire.Payload{Chunks: [][]byte{data}}}
}

func (l *lacking) rebuildRequest() *protocol.RebuildRequest {
	return &protocol.RebuildRequest{
		Volume: l.v, Wanted: []protocol.Holder{{Node: l.Self.ID}}, Unusable: code.SetOf(0),
		Stripes: []stripe.Entry{{ID: l.m.ID, Length: uint32(len(l.fragments[0]))}},
	}
}

func TestAWriteIsDurableOnlyIfItWasStored(t *testing.T) {
	l := newLacking(t)
	if _, err := l.storeFragment(t.Context(), l.writeRequest(l.fragments[1])); !errors.Is(err, errWrongFragment) || l.mended() {
		t.Errorf("another position's fragment: %v", err)
	}
	q := l.writeRequest(l.fragments[0])
	want := func(want protocol.Outcome, stored bool) {
		t.Helper()
		if got, err := l.storeFragment(t.Context(), q); err != nil || got.Outcome != want || l.mended() != stored {
			t.Fatalf("got %v and %v, want %v; stored is %t", got, err, want, l.mended())
		}
	}
	if _, err := l.list(t.Context(), &protocol.ListRequest{Slot: q.Slot, Epoch: 2}); err != nil {
		t.Fatal(err)
	}
	want(protocol.Sealed, false)
	q.Epoch = 2
	want(protocol.Durable, true)

	other := *l.m
	other.Digests = slices.Concat(l.m.Digests[1:2], l.m.Digests[1:])
	q.Manifest, q.Chunks = other.Marshal(), l.fragments[1:2]
	if _, err := l.storeFragment(t.Context(), q); err == nil {
		t.Error("a stripe was written again with other contents")
	}
}

func TestASealThatFailsListsNothing(t *testing.T) {
	l := newLacking(t)
	for range 1024 { // the disk's queue takes no more
		began := make(chan struct{})
		go l.forHealer(t.Context(), func() error { close(began); <-t.Context().Done(); return nil })
		<-began
	}
	if _, err := l.list(t.Context(), &protocol.ListRequest{Slot: l.v.Slot(1), Epoch: 2}); err == nil {
		t.Error("the slot was listed")
	}
}

func TestAnInstallSucceedsOnlyIfItWasStored(t *testing.T) {
	for name, spoil := range map[string]func(*lacking, *protocol.InstallRequest){
		"no manifest":        func(_ *lacking, q *protocol.InstallRequest) { q.Manifests[0] = nil },
		"too few bytes":      func(_ *lacking, q *protocol.InstallRequest) { q.Chunks = nil },
		"the wrong bytes":    func(l *lacking, q *protocol.InstallRequest) { q.Chunks = l.fragments[1:2] },
		"a store that fails": func(l *lacking, _ *protocol.InstallRequest) { l.store.Close() },
		"":                   func(*lacking, *protocol.InstallRequest) {},
	} {
		l := newLacking(t)
		q := &protocol.InstallRequest{Slot: l.v.Slot(0), Parts: l.v.Code().Parts(), Manifests: [][]byte{l.m.Marshal()}}
		q.Chunks = l.fragments[:1]
		spoil(l, q)
		if _, err := l.install(t.Context(), q); (err == nil) != (name == "") || l.mended() != (name == "") {
			t.Errorf("with %q: %v, and stored is %t", name, err, l.mended())
		}
	}
}

func TestARebuildNamesWhatItDidNotInstall(t *testing.T) {
	type helpers = func(*lacking, *protocol.HelpRequest) (*protocol.Pieces, error)
	honest := func(l *lacking, q *protocol.HelpRequest) (*protocol.Pieces, error) { return l.help(t.Context(), q) }
	lies := func(times int) helpers {
		left := make(chan struct{}, times)
		return func(l *lacking, q *protocol.HelpRequest) (*protocol.Pieces, error) {
			pieces, err := honest(l, q)
			select {
			case left <- struct{}{}:
				wrong := slices.Clone(pieces.Bytes())
				for i := range wrong {
					wrong[i] += byte(1 + i + len(left))
				}
				pieces.Chunks = [][]byte{wrong}
			default:
			}
			return pieces, err
		}
	}
	for name, c := range map[string]struct {
		help              helpers
		lost              []code.Position
		failed, postponed int
	}{
		"all is well":              {help: honest},
		"one piece is wrong":       {help: lies(1)},
		"all pieces are wrong":     {help: lies(1000), failed: 1},
		"no helper answers":        {help: func(*lacking, *protocol.HelpRequest) (*protocol.Pieces, error) { return nil, errors.New("away") }, postponed: 1},
		"too many helpers lack it": {help: honest, lost: []code.Position{1, 2, 3}, failed: 1},
	} {
		l := newLacking(t)
		l.lose(c.lost...)
		l.near = gather.NewSite(func(_ context.Context, _ topology.NodeID, q *protocol.HelpRequest) (*protocol.Pieces, error) {
			return c.help(l, q)
		})
		q := l.rebuildRequest()
		q.Urgent = c.postponed == 0
		answer, err := l.rebuild(t.Context(), q)
		if err != nil || len(answer.Failed) != c.failed || len(answer.Postponed) != c.postponed || l.mended() != (c.failed+c.postponed == 0) {
			t.Fatalf("if %s: %+v, %v, and stored is %t", name, answer, err, l.mended())
		}
		if c.failed > 0 && answer.Lacks[0].Empty() { // the healer would wait for it for ever
			t.Errorf("if %s, no helper is said to lack it", name)
		}
	}
}

func TestARebuildThatCannotBeDoneFails(t *testing.T) {
	for name, spoil := range map[string]func(*protocol.RebuildRequest){
		"no volume":               func(q *protocol.RebuildRequest) { q.Volume = nil },
		"an unsound volume":       func(q *protocol.RebuildRequest) { q.Volume.Nodes = q.Volume.Nodes[1:] },
		"an unknown site":         func(q *protocol.RebuildRequest) { q.Volume.Sites[2] = 7 },
		"another site's position": func(q *protocol.RebuildRequest) { q.Wanted[0].Position = 6 },
		"an impossible length":    func(q *protocol.RebuildRequest) { q.Stripes[0].Length = 0 },
		"an unknown holder":       func(q *protocol.RebuildRequest) { q.Wanted[0].Node = 7 },
	} {
		l := newLacking(t)
		q := l.rebuildRequest()
		spoil(q)
		_, err := l.rebuild(t.Context(), q)
		if state, _ := l.poll(t.Context(), new(protocol.NodePoll)); err == nil || state.Totals.RebuiltBytes > 0 {
			t.Errorf("with %s: %v, and the totals are %+v", name, err, state.Totals)
		}
	}
}

func TestARebuildInstallsNoOtherStripeThanItWasAskedFor(t *testing.T) {
	l := newLacking(t)
	other := *l.m
	other.ID = stripe.ID{2}
	l.near = gather.NewSite(func(ctx context.Context, _ topology.NodeID, q *protocol.HelpRequest) (*protocol.Pieces, error) {
		pieces, err := l.help(ctx, q)
		if err == nil && q.Batch.Manifests {
			pieces.Manifests = [][]byte{other.Marshal()}
		}
		return pieces, err
	})
	if answer, err := l.rebuild(t.Context(), l.rebuildRequest()); err != nil || len(answer.Failed) != 1 || l.mended() {
		t.Errorf("%+v, %v, and stored is %t", answer, err, l.mended())
	}
}

// That is how a rollback of the map is noticed.
func TestANodeNotesANewVolumeBeforeItStoresAnythingOfIt(t *testing.T) {
	l := newLacking(t)
	q := l.writeRequest(l.fragments[0])
	q.Small = true // which, once begun, goes on without its caller
	gone, leave := context.WithCancel(t.Context())
	leave()
	if _, err := l.storeFragment(gone, q); err == nil || l.mended() {
		t.Errorf("with no note made: %v, and stored is %t", err, l.mended())
	}
	if _, err := l.storeFragment(t.Context(), q); err != nil || l.witness.Newest().Volume != l.v.ID {
		t.Errorf("%v, and the newest volume is %d", err, l.witness.Newest())
	}
}

func TestNoSealIsStoredThatNoMapCouldLift(t *testing.T) {
	l := newLacking(t)
	if _, err := l.list(t.Context(), &protocol.ListRequest{Slot: l.v.Slot(0), Epoch: math.MaxInt64}); err == nil {
		t.Error("the slot was sealed and listed")
	}
}

func TestAnInstallIsDroppedWithItsBatch(t *testing.T) {
	l := newLacking(t)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	q := &protocol.InstallRequest{Slot: l.v.Slot(0), Parts: l.v.Code().Parts(), Manifests: [][]byte{l.m.Marshal()}}
	q.Chunks = l.fragments[:1]
	if _, err := l.install(ctx, q); err == nil || l.mended() {
		t.Errorf("%v, and stored is %t", err, l.mended())
	}
}
