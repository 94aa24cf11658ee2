package recovery

import (
	"context"
	"maps"
	"math"
	"slices"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/meta/catalog"
	"github.com/regrow-archive/regrow/internal/stripeio/listing"
)

// strays are the stripes that rivals have, with the node for each position.
type strays map[stripe.Entry]map[code.Position]topology.NodeID

// listRivals asks the nodes that have a slot of the volume without being its holder.
func (s *stock) listRivals(ctx context.Context, ask listing.List, nodes *roster) strays {
	all := make(strays)
	for _, h := range s.rivals {
		listHolding(ctx, h, ask, nodes, func(e stripe.Entry) {
			if all[e] == nil {
				all[e] = make(map[code.Position]topology.NodeID)
			}
			all[e][code.Position(h.Slot.Position)] = h.Node.ID
		})
	}
	return all
}

// addTo gives a page's stripes, with those in its range that only rivals have.
func (all strays) addTo(page listing.Page, after stripe.ID) []listing.Stripe {
	if len(all) == 0 {
		return page.Stripes
	}
	for e := range all {
		if e.ID.Compare(after) > 0 && e.ID.Compare(page.Through) <= 0 {
			page.Stripes = append(page.Stripes, listing.Stripe{Entry: e})
		}
	}
	slices.SortStableFunc(page.Stripes, func(a, b listing.Stripe) int { return a.ID.Compare(b.ID) })
	return slices.CompactFunc(page.Stripes, func(a, b listing.Stripe) bool { return a.ID == b.ID })
}

// disputes says that a stripe is on rivals only, or that most holders have it although it cannot be of this volume's shape.
// The record that says so may be forged. But old nodes can also outlast a delete, so one counts only against a holder that has
// nothing at all of its slot.
func (s *stock) disputes(found listing.Stripe, rivals map[code.Position]topology.NodeID, h hearing) bool {
	if !found.Possible(s.Code()) {
		return 2*found.Has.Len() > len(s.Nodes)
	}
	return s.onlyWith(positionsOf(rivals).Minus(s.held), found, h)
}

func positionsOf(rivals map[code.Position]topology.NodeID) code.Set {
	return code.SetOf(slices.Collect(maps.Keys(rivals))...)
}

// onlyWith says that a stripe would count as freed, and is whole if some more positions count.
func (s *stock) onlyWith(more code.Set, found listing.Stripe, h hearing) bool {
	missing, anywhere := s.Everywhere().Minus(found.Has), found.Has.Union(more)
	outvoted := h.verified.Union(h.agreeing).Intersect(missing).Len() > found.Has.Len()
	freed := s.lackedBy(missing, h) && (outvoted || !s.Code().Decodable(missing))
	return freed && 2*anywhere.Len() > len(s.Nodes) && s.Code().Decodable(s.Everywhere().Minus(anywhere))
}

// noteWithRivals is note for a stripe that rivals may have too. That its holders lack it is then no proof of a delete, since they
// may never have been given it. So it is left to the verdicts, for as long as one on its delete cannot have been freed.
func (s *stock) noteWithRivals(found listing.Stripe, rivals map[code.Position]topology.NodeID, h hearing) {
	missing := s.Everywhere().Minus(found.Has)
	switch {
	case len(rivals) == 0:
	case !s.Code().Decodable(missing) && !s.lackedBy(missing, h):
		s.borrow(&found, rivals)
	case !s.onlyWith(positionsOf(rivals), found, h):
	case !s.horizons.mayHaveFreed(found.ID.Blob().Time()):
		s.borrow(&found, rivals)
		s.note(found, h)
		s.stranded = append(s.stranded, found.ID)
		s.stripes[len(s.stripes)-1].lacks = math.MaxUint8 // so that any recoded copy is preferred
		return
	case !s.horizons.mayHaveFreed(s.savedAt): // a record of it stands, but it makes no new one
		s.partial = append(s.partial, partial{found.ID, halfFreed})
		return
	}
	s.note(found, h)
}

// dropDeleted takes out the stranded stripes whose versions a verdict has released, and their writes.
func (p *pass) dropDeleted(writes []*write) []*write {
	for _, s := range p.stock {
		s.stripes = slices.DeleteFunc(s.stripes, func(l listed) bool {
			_, stranded := slices.BinarySearchFunc(s.stranded, l.ID, stripe.ID.Compare)
			return stranded && p.verdicts.released[l.ID.Blob()] && !l.ID.Blob().Shared()
		})
	}
	p.offered = slices.DeleteFunc(p.offered, func(e catalog.Entry) bool { return !p.stock.has(e.Extents()) })
	return slices.DeleteFunc(writes, func(w *write) bool { return !p.stock.has(w.extents) })
}

// borrow adds the rivals' fragments to a stripe.
func (s *stock) borrow(found *listing.Stripe, rivals map[code.Position]topology.NodeID) {
	missing := s.Everywhere().Minus(found.Has)
	v := *s.Volume
	v.Nodes = slices.Clone(v.Nodes)
	for p, n := range rivals {
		if missing.Has(p) {
			v.Nodes[p], found.Has = n, found.Has.With(p)
		}
	}
	if s.borrowed == nil {
		s.borrowed = make(map[stripe.ID]*stock)
	}
	s.borrowed[found.ID] = &stock{Volume: &v, held: found.Has}
}

// holding gives the nodes from which to read a stripe.
func (s *stock) holding(id stripe.ID) *stock {
	if other := s.borrowed[id]; other != nil {
		return other
	}
	return s
}
