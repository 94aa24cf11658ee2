package listing

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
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

// sites are nodes with their lists. They count the entries that nodes have listed, and those that have crossed.
type sites struct {
	disks           map[topology.NodeID][]stripe.Entry
	beforeListing   func(topology.NodeID) // called between a node's summary and its list
	mu              sync.Mutex
	listed, crossed int
}

func (s *sites) list(_ context.Context, n topology.NodeID, q *protocol.ListRequest) (*protocol.Listing, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.beforeListing != nil && !q.OnlySummary {
		s.beforeListing(n)
	}
	disk, ok := s.disks[n]
	if !ok || q.Epoch != 9 {
		return nil, errors.New("down")
	}
	l := &protocol.Listing{Summary: &protocol.Summary{Stripes: int64(len(disk))}}
	for _, e := range disk {
		l.Summary.Digest += e.ID.Hash()
		if !q.OnlySummary && e.ID.Compare(q.After) > 0 && len(l.Entries) < protocol.ListPage {
			l.Entries = append(l.Entries, e)
		}
	}
	s.listed += len(l.Entries)
	return l, nil
}

// union pages through site 0 and compares with site 1.
func (s *sites) union(t *testing.T, v *volume.Volume, needed code.Set, thorough bool) (all []Stripe) {
	c := Comparison{Query: Query{Epoch: 9, Needed: needed}, Of: v, Sites: []topology.SiteID{1}, Thorough: thorough}
	for p := range v.Positions(0).All() {
		c.Holders = append(c.Holders, protocol.Holder{Position: p, Node: v.Nodes[p]})
	}
	c.Ask = func(ctx context.Context, _ topology.SiteID, q *protocol.CompareRequest) *protocol.CompareAnswer {
		answer, err := List(s.list).Answer(ctx, q, nil)
		if err != nil {
			t.Error(err)
			return nil
		}
		s.crossed += len(answer.Entries)
		return answer
	}
	for c.After != End {
		page := List(s.list).Compare(t.Context(), c)
		if page.Reached.Len() != len(s.disks) {
			t.Fatalf("reached %v", page.Reached)
		}
		all, c.After = append(all, page.Stripes...), page.Through
	}
	return all
}

func unionOf(t *testing.T, disks map[topology.NodeID][]stripe.Entry) (all []Stripe, crossed int) {
	s := &sites{disks: disks}
	return s.union(t, twoSites, code.SetOf(0, 1, 2), true), s.crossed
}

func TestSlotsAreListedOnlyWhereTheyDiffer(t *testing.T) {
	all := entries(100)
	v := &volume.Volume{Sites: []topology.SiteID{0, 1}}
	for id := range topology.NodeID(24) {
		v.Nodes = append(v.Nodes, id)
	}
	type disks = map[topology.NodeID][]stripe.Entry
	for name, c := range map[string]struct {
		odd            disks // the others have all
		rollBack       bool  // the nodes that are asked first lose a stripe once they have given their summaries
		lacked, listed int   // by position 0, and by all nodes together
	}{
		"a clean restart":            {},
		"a new target":               {odd: disks{0: nil}, lacked: 100, listed: 200},
		"a torn write":               {odd: disks{0: all[1:]}, lacked: 1, listed: 299},
		"an empty slot far away":     {odd: disks{20: nil}},
		"only a far node has it all": {odd: disks{20: entries(101)}, lacked: 101, listed: 601},
		"slots that change":          {odd: disks{0: nil}, rollBack: true, lacked: 100, listed: 1098},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { // so that no node is late
				s := &sites{disks: disks{}}
				for _, id := range v.Nodes {
					s.disks[id] = all
				}
				maps.Copy(s.disks, c.odd)
				if changed := 0; c.rollBack {
					s.beforeListing = func(n topology.NodeID) {
						if changed++; changed <= 2 {
							s.disks[n] = all[1:]
						}
					}
				}
				lacked := slices.DeleteFunc(s.union(t, v, code.SetOf(0), false), func(s Stripe) bool { return s.Has.Has(0) })
				if len(lacked) != c.lacked || s.listed > c.listed {
					t.Errorf("position 0 is found to lack %d by listing %d entries, want %d and %d", len(lacked), s.listed, c.lacked, c.listed)
				}
			})
		})
	}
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

// The two helpers of this site have a vote each, and the same summary as every other node.
func TestOtherSitesDecideALengthOnWhichThisOneIsDivided(t *testing.T) {
	all := entries(1)
	wrong := slices.Clone(all)
	wrong[0].Length++
	for try := range 100 { // a tie falls by the order of a map
		disks := map[topology.NodeID][]stripe.Entry{1: nil, 2: all, 3: all, 4: all, 5: all, 6: all}
		liar := code.Position(1 + try%2)
		disks[twoSites.Nodes[liar]] = wrong
		got, _ := unionOf(t, disks)
		if len(got) != 1 || got[0].Entry != all[0] || got[0].Has != code.SetOf(1, 2).Without(liar) {
			t.Fatalf("with position %d lying, the union is %v", liar, got)
		}
	}
}
