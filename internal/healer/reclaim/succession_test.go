package reclaim

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

func TestAPageOfReleasesThatMostNodesMissedIsFollowedAgain(t *testing.T) {
	s, uncommitted := newSite(t, 2, 1)
	s.config.Cluster().Timing.ReclaimAfter = -time.Minute // so that every entry has had its time
	s.config.Begin = func() func(context.Context) error { return func(context.Context) error { return nil } }
	var answering, freed atomic.Bool
	f := &follower{Reclaimer: New(s.config)}
	f.recalled, f.order = true, func(_ context.Context, _ topology.NodeID, q *protocol.FreeRequest) (*protocol.Freed, error) {
		if !answering.Load() {
			return nil, errors.New("no answer")
		}
		freed.CompareAndSwap(false, slices.Contains(q.Stripes, uncommitted[0].ID))
		return new(protocol.Freed), nil
	}
	s.must(f.Catalog.Release(t.Context(), uncommitted[:1]))
	before := f.saved().Log
	s.must(f.follow(t.Context()))
	if !slices.Equal(f.saved().Log, before) {
		t.Fatal("a new leader would begin after that page")
	}

	answering.Store(true)
	f.missed = f.missed.Add(-2 * leastRewind)
	s.must(f.follow(t.Context()))
	if passed := !slices.Equal(f.saved().Log, before); !freed.Load() || !passed {
		t.Errorf("the stripe is freed: %t, and the saved cursor has passed it: %t", freed.Load(), passed)
	}
}

func TestANewLeaderHasTheQuarantineWithItsTimes(t *testing.T) {
	s, uncommitted := newSite(t, 2, 1)
	_, first := s.lead(0)
	first.progress.Served = time.Hour
	s.must(first.examine(t.Context(), uncommitted))
	s.must(first.save(t.Context()))

	_, next := s.lead(0)
	everywhere := func(volume.ID) bool { return true }
	since := func(through time.Duration) int { return len(next.stripesSince(through, math.MaxInt, everywhere)) }
	if early, all := since(time.Hour-1), since(next.saved().Served); early > 0 || all != len(uncommitted) {
		t.Errorf("of %d stripes it has %d, and %d of those from before they were found", len(uncommitted), all, early)
	}
}
