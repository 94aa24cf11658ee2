package reclaim

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
	"github.com/regrow-archive/regrow/internal/stripeio/listing"
)

// Any healer can forge the map's word on who holds a slot. So whether a site still has a stripe goes by its nodes' polls,
// which only its own leader has.

// places are the slots of a volume that the site's answering nodes have, whether the map gives them those or not.
func (r *Reclaimer) places(id volume.ID) (all []place) {
	for _, n := range r.Cluster().Sites[r.Self.Site].Nodes {
		for _, u := range r.Site.Slots(n.ID) {
			if u.Slot.Volume == id && int(u.Slot.Position) < code.MaxFragments && r.Site.Answers(n.ID) {
				all = append(all, place{n.ID, u.Slot})
			}
		}
	}
	return all
}

// heldIn says that the map gives a slot to this node.
func (at place) heldIn(v *volume.Volume) bool {
	return int(at.slot.Position) < len(v.Nodes) && v.Nodes[at.slot.Position] == at.node
}

// survey has a query ask the site's holders of a volume. If most of its slots are on other nodes too, the holders may lack
// what the site has. Then it asks those as well, as positions beyond the volume's. One node cannot bring that about.
// It gives the List to ask with, and the place behind each position.
func (r *Reclaimer) survey(v *volume.Volume, q *listing.Query) (listing.List, map[code.Position]place) {
	q.Holders, q.Needed = r.answering(v, v.Nodes), v.Positions(r.Self.Site)
	var positions code.Set
	var strays []place
	nodes := make(map[topology.NodeID]bool)
	for _, at := range r.places(v.ID) {
		p := code.Position(at.slot.Position)
		if q.Needed.Has(p) && v.Nodes[p] != at.node && !slices.Contains(strays, at) && len(v.Nodes)+len(strays) < code.MaxFragments {
			positions, nodes[at.node], strays = positions.With(p), true, append(strays, at)
		}
	}
	if 2*min(positions.Len(), len(nodes)) <= v.Width() {
		strays = nil
	}
	asked := make(map[code.Position]place)
	for _, h := range q.Holders {
		asked[h.Position] = place{h.Node, v.Slot(h.Position)}
	}
	for i, at := range strays {
		p := code.Position(len(v.Nodes) + i)
		asked[p], q.Holders, q.Needed = at, append(q.Holders, protocol.Holder{Position: p, Node: at.node}), q.Needed.With(p)
	}
	return func(ctx context.Context, node topology.NodeID, q *protocol.ListRequest) (*protocol.Listing, error) {
		q.Slot = asked[code.Position(q.Slot.Position)].slot
		return r.list(ctx, node, q)
	}, asked
}

// onMost says that a stripe with these copies is in most of a site's positions, as an object must be to be kept as one.
func onMost(v *volume.Volume, copies []place) bool {
	positions := make(map[uint8]bool)
	for _, at := range copies {
		positions[at.slot.Position] = true
	}
	return 2*len(positions) > v.Width()
}

// misfits gives those of some ascending stripes that are not on most positions, but were written with another code than the
// volume's record has. A volume never changes its code. So the record is forged, and they may be whole.
//
// One node's stripe is a leftover under any code. The others cost a read of a manifest each, up to the first that fits: what
// follows that was written later.
func (r *Reclaimer) misfits(
	ctx context.Context, v *volume.Volume, stripes []stripe.Entry, copies map[stripe.Entry][]place,
) (map[stripe.ID]bool, error) {
	ctx, cancel := context.WithTimeout(ctx, ownersLimit)
	defer cancel()
	misfits := make(map[stripe.ID]bool)
	for _, e := range stripes {
		all := copies[e]
		if e.ID.Reserved() || onMost(v, all) || !slices.ContainsFunc(all, func(at place) bool { return at.node != all[0].node }) {
			continue
		}
		read := false
		for _, at := range all {
			stored, err := protocol.Manifest.CallNode(ctx, r.Client, wire.Bulk, at.node, &protocol.ManifestRequest{Slot: at.slot, Stripe: e.ID})
			if errors.Is(err, wire.NotFound) { // it was freed, or has rotted, since it was listed
				continue
			} else if err != nil {
				return nil, err
			}
			m, err := stripe.ParseManifest(*stored)
			if err == nil && m.Shape == v.Shape {
				return misfits, nil
			}
			read = read || err == nil
		}
		if read && len(misfits) == 0 {
			r.Log.Error("keeping stripes that were written with another code than their volume's record has; the record may be forged",
				"volume", v.ID, "first", e.ID)
		}
		if read {
			misfits[e.ID] = true
		}
	}
	return misfits, nil
}

// Kept tells another site which of some stripes this one has in most of a volume's positions. One that only waits for the
// end of its reprieve counts as freed.
func (r *Reclaimer) Kept(ctx context.Context, q *protocol.KeptRequest) (*[]stripe.ID, error) {
	v := r.Map.Snapshot().Volumes[q.Volume]
	r.mu.Lock()
	loaded := !r.loaded.IsZero()
	r.mu.Unlock()
	if !loaded {
		return nil, errors.New("the last leader's records have not been read yet")
	} else if v == nil || len(q.Stripes) > protocol.MaxInspected || !r.mostAnswerFor(v.ID) {
		return nil, errors.New("too few of the volume's nodes answer, or the question is out of bounds")
	}
	slices.SortFunc(q.Stripes, func(a, b stripe.Entry) int { return a.ID.Compare(b.ID) })
	copies, err := r.copies(ctx, v, q.Stripes, nil)
	if err != nil {
		return nil, err
	}
	misfits, err := r.misfits(ctx, v, q.Stripes, copies)
	var kept []stripe.ID
	for e, at := range copies {
		if (onMost(v, r.withoutMissed(v, at)) || misfits[e.ID]) && !r.Reprieves.harmless(stripe.Ref{ID: e.ID, Volume: v.ID}) {
			kept = append(kept, e.ID)
		}
	}
	return &kept, err
}

// hearOthers gives the other sites' word on stripes that this one has kept although no key has them. They are lost if at most
// one site does not have them too, and freed if two say that they do not. Of any other, nothing can be said yet.
func (r *Reclaimer) hearOthers(ctx context.Context, v *volume.Volume, stripes []stripe.Entry) (lost, freed map[stripe.ID]bool) {
	lost, freed = make(map[stripe.ID]bool), make(map[stripe.ID]bool)
	for some := range slices.Chunk(stripes, protocol.MaxInspected) {
		answers := make([]map[stripe.ID]bool, len(v.Sites))
		var calls sync.WaitGroup
		for i, site := range v.Sites {
			if site != r.Self.Site && int(site) < len(r.Cluster().Sites) { // the map may be ahead of the topology
				calls.Go(func() { answers[i] = r.keptAt(ctx, site, &protocol.KeptRequest{Volume: v.ID, Stripes: some}) })
			}
		}
		calls.Wait()
		answers = slices.DeleteFunc(answers, func(kept map[stripe.ID]bool) bool { return kept == nil })
		for _, e := range some {
			have := 0
			for _, kept := range answers {
				if kept[e.ID] {
					have++
				}
			}
			lost[e.ID], freed[e.ID] = have >= len(v.Sites)-2, len(answers)-have >= 2
		}
	}
	return lost, freed
}

// keptAt gives nil if no leader of that site answers.
func (r *Reclaimer) keptAt(ctx context.Context, site topology.SiteID, q *protocol.KeptRequest) map[stripe.ID]bool {
	for _, healer := range r.Cluster().Sites[site].Healers {
		limited, cancel := context.WithTimeout(ctx, freeLimit)
		ids, err := protocol.Kept.Call(limited, r.Client, wire.Control, healer, q)
		cancel()
		if err == nil {
			kept := make(map[stripe.ID]bool, len(*ids))
			for _, id := range *ids {
				kept[id] = true
			}
			return kept
		}
	}
	return nil
}
