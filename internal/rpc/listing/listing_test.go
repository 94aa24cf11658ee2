package listing

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

// Two sites of three nodes are enough to compare lists.
var twoSites = &volume.Volume{Sites: []topology.SiteID{0, 1}, Nodes: []topology.NodeID{1, 2, 3, 4, 5, 6}}

func entries(n int) (all []stripe.Entry) {
	for i := range n {
		all = append(all, stripe.Entry{ID: stripe.NewBlob(0, time.UnixMilli(int64(i+1))).Stripe(0), Length: 64})
	}
	return all
}

// union pages through site 0 and compares with site 1. It gives the entries, and how many crossed.
func unionOf(t *testing.T, disks map[topology.NodeID][]stripe.Entry) (all []Stripe, crossed int) {
	list := List(func(_ context.Context, n topology.NodeID, q *protocol.ListRequest) (*protocol.Listing, error) {
		disk, ok := disks[n]
		if !ok || q.Epoch != 9 {
			return nil, errors.New("down")
		}
		disk = slices.DeleteFunc(slices.Clone(disk), func(e stripe.Entry) bool { return e.ID.Compare(q.After) <= 0 })
		return &protocol.Listing{Entries: disk[:min(len(disk), protocol.ListPage)]}, nil
	})
	q := Query{Epoch: 9, Needed: code.SetOf(0, 1, 2)}
	for p := range code.Position(3) {
		q.Holders = append(q.Holders, protocol.Holder{Position: p, Node: twoSites.Nodes[p]})
	}
	for q.After != End {
		page := list.Take(t.Context(), q)
		answer, err := list.Answer(t.Context(), page.Question(q, twoSites, 1, true), nil)
		if err != nil {
			t.Fatal(err)
		}
		page.Merge(answer)
		if page.Reached.Len() != len(disks) {
			t.Fatalf("reached %v", page.Reached)
		}
		all, crossed, q.After = append(all, page.Stripes...), crossed+len(answer.Entries), page.Through
	}
	return all, crossed
}

func TestTheUnionHasEveryStripeOnceAndOnlyDifferencesCross(t *testing.T) {
	all := entries(2*protocol.ListPage + 100)
	lacksOne := slices.Delete(slices.Clone(all), 5000, 5001)
	for name, c := range map[string]struct {
		disks       map[topology.NodeID][]stripe.Entry
		mostCrossed int
	}{
		"all agree":             {map[topology.NodeID][]stripe.Entry{1: all, 2: all, 3: all, 4: all, 5: all}, 0},
		"one node is behind":    {map[topology.NodeID][]stripe.Entry{1: all[4000:], 2: all, 3: nil, 4: all}, 0},
		"only one far node has": {map[topology.NodeID][]stripe.Entry{1: lacksOne, 2: lacksOne, 4: lacksOne, 6: all}, 200},
		"this site is erased":   {map[topology.NodeID][]stripe.Entry{1: nil, 2: nil, 3: nil, 4: all, 5: all[100:]}, len(all)},
		"the other is erased":   {map[topology.NodeID][]stripe.Entry{1: all, 4: nil, 5: nil}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			got, crossed := unionOf(t, c.disks)
			if !slices.EqualFunc(got, all, func(s Stripe, e stripe.Entry) bool { return s.Entry == e }) || crossed > c.mostCrossed {
				t.Fatalf("%d entries of %d, and %d crossed", len(got), len(all), crossed)
			}
			for p := range code.Position(3) {
				has := slices.DeleteFunc(slices.Clone(got), func(s Stripe) bool { return !s.Has.Has(p) })
				if want := len(c.disks[twoSites.Nodes[p]]); len(has) != want {
					t.Errorf("position %d is said to have %d, not %d", p, len(has), want)
				}
			}
		})
	}
}
