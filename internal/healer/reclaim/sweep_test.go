package reclaim

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/stripeio/listing"
)

// archive is each volume's stripes in order. A few volumes are open at a time, and some are opened again later.
func archive(volumes, open, stripes int) (lists map[volume.ID][]stripe.ID, all []stripe.Ref) {
	lists, random := make(map[volume.ID][]stripe.ID), rand.New(rand.NewPCG(1, 2))
	for i := range stripes {
		ref := stripe.Ref{
			ID: stripe.NewBlob(0, time.UnixMilli(int64(i+1))).Stripe(0), Volume: volume.ID((2*i*volumes/stripes + random.IntN(open)) % volumes),
		}
		lists[ref.Volume], all = append(lists[ref.Volume], ref.ID), append(all, ref)
	}
	return lists, all
}

// advance adds the wanted pages, and takes what it can.
func advance(s *sweep, lists map[volume.ID][]stripe.ID) (refs []stripe.Ref, through stripe.ID, pages int) {
	for _, q := range s.wanted() {
		from, found := slices.BinarySearchFunc(lists[q.Volume], q.After, stripe.ID.Compare)
		if found {
			from++
		}
		if rest := lists[q.Volume][from:]; len(rest) >= q.Limit {
			s.add(q, rest[:q.Limit], rest[q.Limit-1])
		} else {
			s.add(q, rest, listing.End)
		}
		pages++
	}
	refs, through = s.take()
	return refs, through, pages
}

func TestASweepGivesEveryStripeOnceInOrderHoweverOftenItIsResumed(t *testing.T) {
	lists, all := archive(50, 8, 100_000)
	for _, resumeEvery := range []int{1 << 30, 37} {
		var got []stripe.Ref
		var s *sweep
		var through stripe.ID
		listed := 0
		for step := 0; through != listing.End; step++ {
			if step%resumeEvery == 0 {
				s = newSweep(slices.Collect(maps.Keys(lists)), through)
			}
			refs, next, pages := advance(s, lists)
			got, through, listed = append(got, refs...), next, listed+pages
		}
		if !slices.Equal(got, all) {
			t.Fatalf("resumed every %d steps, it gave %d of %d stripes, or not in order", resumeEvery, len(got), len(all))
		}
		if resumeEvery > len(all) && listed > len(all)/firstPage/4 {
			t.Errorf("it took %d pages, so they did not grow", listed)
		}
	}
}
