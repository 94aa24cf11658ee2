package recovery

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/stripeio/census"
	"github.com/regrow-archive/regrow/internal/stripeio/listing"
)

// source is a stripe to read.
type source struct {
	stripe.Entry
	volume  *volume.Volume
	has     code.Set
	reached code.Set // the positions that were listed
	fate    catalog.Fate
}

// whole says that it may be of an object. What few nodes have is left from a failed write, or from a delete that they missed.
func (s source) whole() bool {
	return 2*s.has.Len() > s.reached.Len() && s.volume.Code().Decodable(s.volume.Everywhere().Minus(s.has))
}

// hidden says that it would be whole if the nodes that were not listed had it, and that nothing speaks against that.
func (s source) hidden() bool {
	s.has, s.reached = s.has.Union(s.volume.Everywhere().Minus(s.reached)), s.volume.Everywhere()
	return s.whole() && !s.lackedByASite()
}

// lackedByASite says that its write never reached some site, and so was not committed, or that the site has freed it.
func (s source) lackedByASite() bool {
	return slices.ContainsFunc(s.volume.Sites, func(site topology.SiteID) bool {
		return 2*s.reached.Minus(s.has).Intersect(s.volume.Positions(site)).Len() > s.volume.Width()
	})
}

// unowned gives, by blob and in order, the group's whole stripes that the catalog does not keep alive, or not for all their objects.
func (s *salvage) unowned(ctx context.Context) (map[stripe.Blob][]source, error) {
	holdings := make(map[volume.ID][]census.Holding)
	for _, h := range s.nodes.Holdings {
		holdings[h.Slot.Volume] = append(holdings[h.Slot.Volume], h)
	}
	blobs := make(map[stripe.Blob][]source)
	take := func(found source) {
		s.mu.Lock()
		defer s.mu.Unlock()
		switch b := found.ID.Blob(); {
		case !found.Possible(found.volume.Code()):
			s.report.Malformed++
		case found.whole():
			blobs[b] = append(blobs[b], found)
		case found.hidden():
			s.doubt("some stripes cannot be decoded without nodes that do not answer")
		default:
			s.report.Partial++
		}
	}
	volumes := slices.Collect(maps.Values(s.volumes))
	err := inParallel(ctx, "listing the volumes", s.Progress, volumesAtOnce, volumes, func(ctx context.Context, v *volume.Volume) error {
		return s.listUnowned(ctx, v, s.answering(v, s.nodes), holdings[v.ID], take)
	})
	sortSources(blobs)
	return blobs, err
}

func sortSources(blobs map[stripe.Blob][]source) {
	for _, sources := range blobs {
		slices.SortFunc(sources, func(a, b source) int { return a.ID.Compare(b.ID) })
	}
}

// answering gives a volume's positions whose nodes have answered a census.
func (c Cluster) answering(v *volume.Volume, nodes census.Census) code.Set {
	return v.Everywhere().Minus(v.Where(func(id topology.NodeID) bool {
		return c.File.Node(id) == nil || slices.ContainsFunc(nodes.Silent, func(n *topology.Process) bool { return n.ID == id })
	}))
}

// listUnowned goes through a volume by the lists of a few holders, and asks them all only where a stripe has no owner.
func (s *salvage) listUnowned(ctx context.Context, v *volume.Volume, answering code.Set, holdings []census.Holding, take func(source)) error {
	scouts := scoutsOf(v, holdings)
	for after := (stripe.ID{}); after != listing.End; {
		page := s.listPage(ctx, v, scouts, after, &s.group)
		if page.Reached != scouts || scouts.Empty() {
			page = s.listPage(ctx, v, answering, after, &s.group)
		}
		if page.Reached.Empty() {
			s.mu.Lock()
			s.doubt("no node of some volumes answers")
			s.mu.Unlock()
		}
		var ids []stripe.ID
		for _, found := range page.Stripes {
			if found.ID.Blob().Group() == s.group {
				ids = append(ids, found.ID)
			}
		}
		fates, err := s.Catalog.Ownerless(ctx, ids, s.abandoned)
		if err != nil {
			return err
		}
		for len(fates) > 0 && after.Compare(page.Through) < 0 {
			all := s.listPage(ctx, v, answering, after, &s.group)
			for _, found := range all.Stripes {
				if fate, dead := fates[found.ID]; dead {
					take(source{found.Entry, v, found.Has, all.Reached, fate})
				}
			}
			after = all.Through
		}
		after = page.Through
	}
	return ctx.Err()
}

// scoutsOf gives the position with the most stripes in each site. So no one node or site can hide a stripe.
func scoutsOf(v *volume.Volume, holdings []census.Holding) (scouts code.Set) {
	slices.SortFunc(holdings, func(a, b census.Holding) int { return cmp.Compare(b.Stripes, a.Stripes) })
	for _, h := range holdings {
		p := code.Position(h.Slot.Position)
		if int(p) < len(v.Nodes) && v.Nodes[p] == h.Node.ID && scouts.Intersect(v.Positions(v.SiteOf(p))).Empty() {
			scouts = scouts.With(p)
		}
	}
	return scouts
}

// listPage gives the next stripes at some positions: those of one group, or all if that is nil.
func (c Cluster) listPage(ctx context.Context, v *volume.Volume, positions code.Set, after stripe.ID, owner *stripe.Group) listing.Page {
	q := listing.Query{Volume: v.ID, After: after, Needed: positions}
	for p := range positions.All() {
		q.Holders = append(q.Holders, protocol.Holder{Position: p, Node: v.Nodes[p]})
	}
	return listing.List(func(ctx context.Context, id topology.NodeID, q *protocol.ListRequest) (*protocol.Listing, error) {
		q.Owner = owner
		return c.listSlot(ctx, id, q)
	}).Take(ctx, q)
}
