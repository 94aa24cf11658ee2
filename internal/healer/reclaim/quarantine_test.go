package reclaim

import (
	"math"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

func fresh(n int, whole bool) (stripes []quarantinedStripe) {
	for range n {
		stripes = append(stripes, quarantinedStripe{ID: stripe.NewBlob(0, time.Now()).Stripe(0), Bytes: 10, Whole: whole})
	}
	return stripes
}

func always[T any](T) bool { return true }

func TestFindingAStripeAgainDoesNotMoveItsGracePeriod(t *testing.T) {
	q, first := newQuarantine(map[volume.ID]*record{}), fresh(3, true)
	q.add(1, first, 10)
	if added := q.add(1, append(fresh(2, true), first...), 20); len(added) != 2 {
		t.Fatalf("%d were added", len(added))
	}
	for through, want := range map[time.Duration]int{9: 0, 10: 3, 19: 3, 20: 5} {
		if due := q.stripesSince(through, 100, always); len(due) != want {
			t.Errorf("%d have been quarantined since %d, want %d", len(due), through, want)
		}
	}
	q.forget(q.stripesSince(20, 100, always))
	if saved, changed := q.changes()[1]; saved != nil || !changed || q.size != 0 {
		t.Fatalf("the record is %v, and %d stripes are counted", saved, q.size)
	}
}

func TestLeftoversNeitherAlarmNorHideWhatDoes(t *testing.T) {
	const site = 600e6
	q := newQuarantine(map[volume.ID]*record{})
	for id := range volume.ID(40) {
		q.add(id, fresh(mostInVolume, false), 1)
	}
	if q.tally(0).unusual(site, false) {
		t.Fatal("leftovers stop the erasing")
	}
	q.add(0, fresh(2*mostInVolume, true), 2)
	if !q.tally(0).unusual(site, false) || len(q.volumes[0].Stripes) > mostInVolume {
		t.Fatalf("one lost volume does not stop the erasing, or its record has %d stripes", len(q.volumes[0].Stripes))
	}
	if q.tally(3).unusual(site, true) {
		t.Fatal("what an operator has accepted still stops it")
	}
}

func TestGrowthDoesNotStartTheErasingAgain(t *testing.T) {
	lost := tally{alarming: 500}
	if !lost.unusual(10_000, false) || lost.unusual(100_000, false) || !lost.unusual(100_000, true) {
		t.Fatal("500 stripes are unusual among 10,000, and among 100,000 only if they were before")
	}
}

func TestASlotIsQuarantinedAnewIfItGrowsButNotIfItsNodeIsAway(t *testing.T) {
	q := newQuarantine(map[volume.ID]*record{})
	s := stray{7, protocol.SlotUsage{Slot: volume.Slot{Volume: 1, Position: 2}, Stripes: 200}}
	q.setSlots([]stray{s}, always, 10)
	q.setSlots(nil, func(topology.NodeID) bool { return false }, 20)
	q.setSlots([]stray{s}, always, 30)
	if q.hasSince(s, 9) || !q.hasSince(s, 10) || !q.tally(0).unusual(1000, false) {
		t.Fatalf("quarantined: %+v", q.volumes[1])
	}
	s.Stripes++
	q.setSlots([]stray{s}, always, 40)
	if q.hasSince(s, 39) || q.tally(0).slots != 1 {
		t.Fatalf("after it grew: %+v", q.volumes[1])
	}
	q.setSlots(nil, always, 50)
	if q.hasSince(s, math.MaxInt64) {
		t.Fatal("a slot that is gone is still quarantined")
	}
}
