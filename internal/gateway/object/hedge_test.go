package object

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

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

const (
	usualSync = 80 * time.Millisecond
	slowSync  = 4 * time.Second
)

// logSites is a cluster in which each site answers for a segment after a time that the test chooses.
type logSites struct {
	Sites
	archive *Archive
	health  *placement.Health
	peers   health.Table

	mu       sync.Mutex
	takes    func(attempt int, v *volume.Volume, site topology.SiteID) time.Duration
	attempts []stripe.Ref
	synced   map[stripe.Ref]int // sites
	written  byte
}

// newLogSites gives so many sites that answer, of a cluster with at least three. Its gateway has timed enough segments to hedge.
func newLogSites(t *testing.T, answering int) *logSites {
	c, m, rng := simulate.Uniform("local", max(answering, 3), 16, 2, 2<<30, 0), clustermap.New(nil, nil), rand.New(rand.NewPCG(1, 2))
	c.CopiesUpTo = 64 << 10
	views, volumes := make(map[topology.SiteID]placement.View), m.Snapshot().Volumes
	for site := range topology.SiteID(answering) {
		views[site] = placement.View{}
	}
	s := &logSites{health: placement.NewHealth(c, views), synced: make(map[stripe.Ref]int)}
	next := func() volume.ID { return volume.ID(1 + len(volumes)) }
	add := func(opened []*volume.Volume) {
		for _, v := range opened {
			volumes[v.ID] = v
		}
	}
	add(s.health.For(placement.Copies).TopUp(volumes, next(), rng))
	s.archive = New(Config{
		Cluster: func() *topology.Cluster { return c }, Map: m, Keys: writersKeys, Sites: s, Log: slog.New(slog.DiscardHandler),
		OpenDetours: func(k placement.Kind, round []topology.SiteID) {
			add(s.health.For(k).OpenDetours(round, volumes, next(), rng))
		},
		OpenInTwoSites: func() { add(s.health.OpenInTwoSites(volumes, next(), rng)) },
	})
	t.Cleanup(func() { time.Sleep(slowSync) }) // for the attempts that have lost
	s.slow(func(int, *volume.Volume, topology.SiteID) bool { return false })
	for range 4 * hedgeAfterTiming {
		s.write(t)
	}
	return s
}

func (s *logSites) Health() *placement.Health { return s.health }
func (s *logSites) Peers() *health.Table      { return &s.peers }
func (*logSites) Gatherer() *gather.Gatherer  { return nil }

func (*logSites) Unanswering(context.Context, topology.SiteID, []topology.NodeID) bool { return false }

func (s *logSites) Spread(
	ctx context.Context, v *volume.Volume, site topology.SiteID, manifest, _ []byte, _ pace.Class, _ time.Duration,
) (*protocol.Spreading, error) {
	m, err := stripe.ParseManifest(manifest)
	if err != nil {
		return nil, err
	}
	ref := stripe.Ref{ID: m.ID, Volume: v.ID}
	s.mu.Lock()
	if !slices.Contains(s.attempts, ref) {
		s.attempts = append(s.attempts, ref)
	}
	takes := s.takes(int(m.ID.Seq())-stripe.FirstReserved, v, site)
	s.mu.Unlock()
	if err := pace.Sleep(ctx, takes); err != nil {
		return nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.synced[ref]++
	return &protocol.Spreading{Outcomes: slices.Repeat([]protocol.Outcome{protocol.Durable}, v.Width())}, nil
}

func (s *logSites) slow(isSlow func(attempt int, v *volume.Volume, site topology.SiteID) bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.takes = func(attempt int, v *volume.Volume, site topology.SiteID) time.Duration {
		if isSlow(attempt, v, site) {
			return slowSync
		}
		return usualSync
	}
}

type writtenSegment struct {
	*protocol.FileStored
	took     time.Duration
	attempts []stripe.Ref
}

// write fails the test unless all the sites of one volume have the segment, under a number that is not called failed.
func (s *logSites) write(t *testing.T) writtenSegment {
	t.Helper()
	s.mu.Lock()
	s.attempts, s.written = nil, s.written+1
	q := &protocol.PutFileRequest{Name: stripe.Blob{stripe.FirstLedgerByte, s.written}, Urgent: true, OrTwoSites: true}
	s.mu.Unlock()
	q.Chunks = [][]byte{[]byte("some entries")}
	began := time.Now()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	stored, err := s.archive.WriteFile(ctx, q)
	if err != nil {
		t.Fatal(err)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if !slices.ContainsFunc(s.attempts, func(ref stripe.Ref) bool {
		return s.synced[ref] == len(s.archive.Map.Snapshot().Volumes[ref.Volume].Sites) && !slices.Contains(stored.Failed, ref)
	}) {
		t.Fatalf("none of the attempts %v is whole and is kept: %v have failed", s.attempts, stored.Failed)
	}
	return writtenSegment{stored, time.Since(began), s.attempts}
}

func TestASegmentDoesNotWaitForASlowDisk(t *testing.T) {
	for _, sites := range []int{2, 3, 4} {
		synctest.Test(t, func(t *testing.T) {
			s := newLogSites(t, sites)
			var disk topology.NodeID
			s.slow(func(_ int, v *volume.Volume, site topology.SiteID) bool {
				if disk == 0 {
					disk = v.Nodes[0]
				}
				return slices.Contains(nodesAt(v, v.Positions(site)), disk)
			})
			w := s.write(t)
			if w.took > 5*usualSync || len(w.attempts) != 2 || w.TwoSites != (sites == 2) {
				t.Errorf("in %d sites it takes %v and %d attempts: %+v", sites, w.took, len(w.attempts), w.FileStored)
			}
			// Another gateway may have stored it in three sites under the first number.
			if named := slices.Equal(w.Failed, w.attempts[:1]); named != (sites > 2) {
				t.Errorf("in %d sites the attempts %v are called failed, of %v", sites, w.Failed, w.attempts)
			}
			for range 20 {
				if w := s.write(t); w.took != usualSync || len(w.attempts) != 1 {
					t.Fatalf("in %d sites a later one takes %v and %d attempts", sites, w.took, len(w.attempts))
				}
			}
		})
	}
}

func TestASegmentDoesNotWaitForASlowSiteOfFour(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newLogSites(t, 4)
		s.slow(func(_ int, _ *volume.Volume, site topology.SiteID) bool { return site == 2 })
		if w := s.write(t); w.took > 12*usualSync || len(w.Failed) != 2 || w.TwoSites {
			t.Errorf("the first takes %v: %+v", w.took, w.FileStored)
		}
		time.Sleep(2 * health.Memory)
		if w := s.write(t); w.took > 5*usualSync || len(w.attempts) != 2 {
			t.Errorf("once a volume without the site is open, one takes %v and %d attempts", w.took, len(w.attempts))
		}
	})
}

// Each of the three sites has the segment soon, but on no volume do all.
func TestAttemptsAtASegmentDoNotAddUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newLogSites(t, 3)
		s.slow(func(attempt int, _ *volume.Volume, site topology.SiteID) bool { return int(site) == attempt })
		w := s.write(t)
		// A hedge that is called failed may be all that another gateway has stored, which calls the first attempt failed.
		if w.took != slowSync || len(w.attempts) != 1+mostHedges || len(w.Failed) > 0 {
			t.Errorf("it takes %v and %d attempts, and %v have failed", w.took, len(w.attempts), w.Failed)
		}
		time.Sleep(slowSync)
		s.mu.Lock()
		defer s.mu.Unlock()
		for _, ref := range w.attempts {
			if s.synced[ref] != 3 {
				t.Errorf("%v is left in %d sites, for repair to complete", ref, s.synced[ref])
			}
		}
	})
}

func TestASegmentIsNotHedgedWhileMostSitesAreSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newLogSites(t, 4)
		s.slow(func(_ int, _ *volume.Volume, site topology.SiteID) bool { return site > 0 })
		if w := s.write(t); len(w.attempts) != 1 {
			t.Errorf("it takes %d attempts", len(w.attempts))
		}
	})
}

// Whichever volume is tried first is slow, so every segment would be hedged.
func TestHedgesAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newLogSites(t, 4)
		s.slow(func(attempt int, _ *volume.Volume, site topology.SiteID) bool { return attempt == 0 && site == 1 })
		const segments = 200
		s.attempts = nil
		var writes sync.WaitGroup
		for i := range segments {
			writes.Go(func() {
				q := &protocol.PutFileRequest{Name: stripe.Blob{stripe.FirstLedgerByte, 0, byte(1 + i)}, Urgent: true}
				if _, err := s.archive.WriteFile(t.Context(), q); err != nil {
					t.Error(err)
				}
			})
		}
		writes.Wait()
		if hedges := len(s.attempts) - segments; hedges < segments/10 || hedges > segments/3 {
			t.Errorf("%d segments have %d hedges", segments, hedges)
		}
	})
}
