package reclaim

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

var (
	kept, ordinary = stripe.ID{1}, stripe.ID{2} // of a write-once bucket, and of another
	errAway        = errors.New("away")
)

// withDisks gives a reclaimer whose nodes hold these stripes of volume 1. One that is not named does not answer.
func withDisks(t *testing.T, disks map[topology.NodeID][]stripe.ID) (*Reclaimer, *volume.Volume) {
	s, _ := newSite(t, 2, 1)
	s.config.Reprieves, s.config.Cluster().Timing.Grace = new(Reprieves), time.Hour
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
				owners[id] = protocol.Owned{Buckets: stripe.Buckets{stripe.BucketTag(id[0])}}
			}
		}
		return &owners, nil
	}
	return r, s.config.Map.Snapshot().Volumes[1]
}

func TestADeadStripeOfAWriteOnceBucketGetsAReprieve(t *testing.T) {
	r, v := withDisks(t, map[topology.NodeID][]stripe.ID{1: {kept, ordinary}, 2: nil, 3: nil})
	free, known := r.unreprieved(t.Context(), v, []protocol.Holder{{Node: 1}, {Node: 2}, {Node: 3}}, []stripe.ID{kept, ordinary})
	if begun, _ := r.Reprieves.state(stripe.Ref{ID: kept, Volume: v.ID}, time.Hour); !begun || !known || !slices.Equal(free, []stripe.ID{ordinary}) {
		t.Errorf("%v are freed, known is %t, and the reprieve has begun is %t", free, known, begun)
	}
}

func TestAStrayStaysIfItMayHaveTheLastOfAWriteOnceStripe(t *testing.T) {
	const holder, former = 0, 7
	type disks = map[topology.NodeID][]stripe.ID
	for name, c := range map[string]struct {
		disks           disks
		mute            bool // it lists, but does not say whose the stripes are
		dropped, failed bool
	}{
		"the holder has it too":         {disks: disks{former: {kept}, holder: {kept}}, dropped: true},
		"the holder lacks only another": {disks: disks{former: {kept, ordinary}, holder: {kept}}, dropped: true},
		"the holder lacks it":           {disks: disks{former: {kept}, holder: nil}},
		"the stray cannot be listed":    {disks: disks{holder: nil}, failed: true},
		"its owner cannot be learnt":    {disks: disks{former: {kept}, holder: nil}, mute: true, failed: true},
	} {
		r, v := withDisks(t, c.disks)
		if c.mute {
			r.whose = func(context.Context, topology.NodeID, *protocol.SlotStripes) (*map[stripe.ID]protocol.Owned, error) {
				return new(map[stripe.ID]protocol.Owned), errAway
			}
		}
		s := sighting{volume: v}
		s.node, s.Slot = former, v.Slot(0)
		drop, err := r.spareLastCopies(t.Context(), []sighting{s})
		spared := len(r.sparedStrays()) > 0
		if (len(drop) > 0) != c.dropped || (err != nil) != c.failed || spared != (!c.dropped && !c.failed) {
			t.Errorf("if %s, %d are dropped, and spared is %t: %v", name, len(drop), spared, err)
		}
	}
}
