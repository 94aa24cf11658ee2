package object

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/health"
	"github.com/regrow-archive/regrow/internal/cluster/placement"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/clustermap"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/stripeio/gather"
	"github.com/regrow-archive/regrow/internal/testbed/simulate"
)

func archiveOn(sites answering) *Archive {
	c := simulate.Uniform("mbr", 3, 3, 1, 1, 0)
	sites.peers = new(health.Table)
	return &Archive{Config: Config{Sites: sites, Cluster: func() *topology.Cluster { return c }}}
}

func TestWritesWaitForFailedWritesButNotForLateReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		volumeOn := func(node string) *volume.Volume {
			return &volume.Volume{Sites: []topology.SiteID{0}, Nodes: []topology.NodeID{topology.NodeIDOf(node)}}
		}
		a, first, second := archiveOn(answering{}), volumeOn("a-node001"), volumeOn("a-node002")
		expect := func(when string, want *volume.Volume) {
			t.Helper()
			if got := a.trusted([]*volume.Volume{first, second}, nil, 0); got != want {
				t.Fatalf("%s: got %v, want %v", when, got, want)
			}
		}
		a.blame(first, code.SetOf(0), a.Sites.Peers().Late)
		expect("one has a late node", first)
		a.judge(first, 0, []protocol.Outcome{protocol.Stalled})
		expect("one failed a write", second)
		a.judge(second, 0, []protocol.Outcome{protocol.Stalled})
		expect("both did", nil)
		time.Sleep(2 * health.Memory)
		expect("later", first)
	})
}

// filling is sites whose disks fill up between two looks, once a write has waited long enough to be refused.
type filling struct {
	Sites
	roomy, full   *placement.Health
	began, looked time.Time
}

func (f *filling) Health() *placement.Health {
	if time.Since(f.began) > refusalWait && time.Now().Equal(f.looked) {
		return f.full
	}
	f.looked = time.Now()
	return f.roomy
}

func TestAWriteThatIsRefusedForFullDisksSaysSo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &topology.Cluster{Profile: "mbr", PerSite: 3}
		roomy, full := map[topology.SiteID]placement.View{}, map[topology.SiteID]placement.View{}
		for id := range topology.SiteID(4) {
			site := &topology.Site{ID: id}
			for n := range topology.NodeID(3) {
				site.Nodes = append(site.Nodes, &topology.Process{ID: 3*topology.NodeID(id) + n, Site: id})
			}
			c.Sites = append(c.Sites, site)
			roomy[id], full[id] = placement.View{}, placement.View{}.With(health.Node{Disk: health.Disk{Full: true}}, site.Nodes[0].ID)
		}
		sites := &filling{roomy: placement.NewHealth(c, roomy), full: placement.NewHealth(c, full), began: time.Now()}
		a := &Archive{Config: Config{Map: clustermap.New(nil, nil), Sites: sites}}
		if _, err := a.choose(t.Context(), placement.Coded, nil); !errors.Is(err, stripe.ErrNoSpace) {
			t.Fatalf("got %v", err)
		}
	})
}

// answering is sites whose nodes all confirm a fragment, but for the last node of one site.
type answering struct {
	Sites
	last  protocol.Outcome
	err   error
	peers *health.Table
}

func (s answering) Peers() *health.Table { return s.peers }

func (s answering) Spread(_ context.Context, _ *volume.Volume, site topology.SiteID, _, _ []byte, _ pace.Class, _ time.Duration) (*protocol.Spreading, error) {
	if site != 1 {
		return &protocol.Spreading{Outcomes: slices.Repeat([]protocol.Outcome{protocol.Durable}, 3)}, nil
	} else if s.err != nil {
		return nil, s.err
	}
	return &protocol.Spreading{Outcomes: []protocol.Outcome{protocol.Durable, protocol.Durable, s.last}}, nil
}

func TestAStripeIsWrittenOnlyIfEveryNodeHasItsFragment(t *testing.T) {
	v := &volume.Volume{Shape: code.Shape{Profile: "mbr", Sites: 3, PerSite: 3}, Sites: []topology.SiteID{0, 1, 2}, Nodes: make([]topology.NodeID, 9)}
	attempt := func(sites answering, b *blob) error {
		_, err := archiveOn(sites).attempt(t.Context(), b, newHoldout(v), make([]byte, 100), nil, 0)
		return err
	}
	well := answering{last: protocol.Durable}
	if err := attempt(well, new(blob)); err != nil {
		t.Fatal(err)
	}
	for _, sites := range []answering{{last: protocol.Sealed}, {last: protocol.Full}, {last: protocol.Stalled}, {err: errors.New("no gateway")}} {
		if attempt(sites, new(blob)) == nil {
			t.Errorf("it is written with %+v", sites)
		}
	}
	if attempt(well, &blob{tried: make([]stripe.Ref, math.MaxUint16+1)}) == nil {
		t.Error("a stripe's id was used again")
	}
}

// refusing is healthy sites in which one node gives the same answer to the first so many stripes.
type refusing struct {
	answering
	health *placement.Health
	times  int

	mu    sync.Mutex // the stripes of a long write are stored side by side
	tried []volume.ID
}

func (s *refusing) Health() *placement.Health { return s.health }
func (*refusing) Gatherer() *gather.Gatherer  { return nil }

func (s *refusing) Spread(ctx context.Context, v *volume.Volume, site topology.SiteID, _, _ []byte, _ pace.Class, _ time.Duration) (*protocol.Spreading, error) {
	nodes := s.answering
	if site == 1 {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.tried = append(s.tried, v.ID); len(s.tried) > s.times {
			nodes.last = protocol.Durable
		}
	}
	return nodes.Spread(ctx, v, site, nil, nil, 0, 0)
}

func TestAStripeThatIsRefusedGoesToAnotherVolumeUnderANewID(t *testing.T) {
	for name, c := range map[string]struct {
		answer                   protocol.Outcome
		volumes, times, attempts int
		want                     error
	}{
		"none refuses":   {protocol.Sealed, 2, 0, 1, nil},
		"one is sealed":  {protocol.Sealed, 2, 1, 2, nil},
		"one stalls":     {protocol.Stalled, 2, 1, 2, nil},
		"all are sealed": {protocol.Sealed, 2, 1000, maxAttempts, stripe.ErrNoPlacement},
		"all are full":   {protocol.Full, 2, 1000, maxAttempts, stripe.ErrNoSpace},
		"there is none":  {protocol.Sealed, 0, 0, 0, stripe.ErrNoPlacement},
	} {
		synctest.Test(t, func(t *testing.T) {
			file, m := simulate.Uniform("mbr", 3, 6, 1, 1, 0), clustermap.New(nil, nil)
			file.PerSite = 3
			for i := range c.volumes {
				v := &volume.Volume{ID: volume.ID(1 + i), Shape: file.Shape(3), Sites: []topology.SiteID{0, 1, 2}}
				for p := range 9 {
					v.Nodes = append(v.Nodes, file.Sites[p/3].Nodes[3*i+p%3].ID)
				}
				m.Snapshot().Volumes[v.ID] = v
			}
			sites := &refusing{
				answering: answering{last: c.answer, peers: new(health.Table)}, times: c.times,
				health: placement.NewHealth(file, map[topology.SiteID]placement.View{0: {}, 1: {}, 2: {}}),
			}
			a := New(Config{Cluster: func() *topology.Cluster { return file }, Map: m, Keys: writersKeys, Sites: sites, Log: slog.New(slog.DiscardHandler)})
			b, began := new(blob), time.Now()
			extents, err := a.place(t.Context(), b, placement.Coded, make([]byte, 1000), []stripe.Label{{Length: 10}})
			// A client is told either to try again or that there is no room, and never both.
			both := errors.Is(err, stripe.ErrNoPlacement) && errors.Is(err, stripe.ErrNoSpace)
			if !errors.Is(err, c.want) || both || len(sites.tried) != c.attempts || c.attempts > 1 && sites.tried[0] == sites.tried[1] {
				t.Fatalf("if %s, the volumes %v are tried: %v", name, sites.tried, err)
			}
			if last := c.attempts - 1; err == nil && (extents[0].Volume != sites.tried[last] || extents[0].Stripe != b.id.Stripe(uint16(last))) {
				t.Errorf("if %s, the volumes %v are tried, and it is said to be at %+v", name, sites.tried, extents)
			}
			if waited := time.Since(began); err == nil && waited > 0 {
				t.Errorf("if %s, it waits for %v although a volume is open", name, waited)
			}
		})
	}
}
