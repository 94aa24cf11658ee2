package recovery

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/backup"
	"github.com/regrow-archive/regrow/internal/cluster/lineage"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/meta/catalog"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/stripeio/census"
)

// mapIsSound says that the live map knows every volume, and who holds each slot.
func (r *restore) mapIsSound() bool { return len(r.groups) > 0 && !r.groups[0].restored() }

// findVolumes takes a census, and lays out every volume that is known or holds anything.
func (r *restore) findVolumes(ctx context.Context) error {
	nodes, was := census.Take(ctx, r.File.Sites, r.Via), r.header.Map.Volumes
	if err := nodes.Fits(r.File); err != nil {
		return err
	}
	if r.backup != nil && nodes.Foreign(r.backup.Header.Disks) {
		r.doubt("no node is on a disk that the backup knows, so it may be of an earlier cluster of this name")
	}
	nodes.Recall(r.File, r.header.Disks)
	r.header.Map.Stamp, r.nodes, r.stock, r.report.Malformed = r.File.Stamp(), &roster{census: nodes}, make(inventory), 0
	holdings := make(map[volume.ID][]census.Holding)
	for _, h := range nodes.Holdings {
		holdings[h.Slot.Volume] = append(holdings[h.Slot.Volume], h)
	}
	var lone []volume.ID
	for id, all := range holdings {
		if was[id] == nil && !slices.ContainsFunc(all, func(h census.Holding) bool { return h.Node.Site != all[0].Node.Site }) {
			lone = append(lone, id)
		}
		r.stock[id] = new(stock)
	}
	for id := range was { // although no slot is seen: its nodes may be silent
		r.stock[id] = new(stock)
	}
	ids := slices.Sorted(maps.Keys(r.stock))
	err := inParallel(ctx, "finding the volumes", r.Progress, volumesAtOnce, ids, func(ctx context.Context, id volume.ID) error {
		err := r.findHolders(ctx, r.stock[id], holdings[id], was[id])
		if err != nil && (len(holdings[id]) > 0 && !slices.Contains(lone, id) || ctx.Err() != nil) {
			return fmt.Errorf("volume %d: %w", id, err)
		}
		return nil
	})
	if err != nil {
		return err
	}
	maps.DeleteFunc(r.stock, func(_ volume.ID, s *stock) bool { return s.Volume == nil })
	if err := r.judgeLone(ctx, lone); err != nil {
		return err
	}
	r.report.Volumes = len(slices.DeleteFunc(ids, func(id volume.ID) bool { return r.stock[id] == nil || len(holdings[id]) == 0 }))
	return nil
}

// findHolders fills in who holds each of a volume's slots. was is its record, or nil.
func (r *restore) findHolders(ctx context.Context, s *stock, holdings []census.Holding, was *volume.Volume) error {
	v := was
	s.mapped, s.unrecorded = was != nil && r.mapIsSound(), was == nil
	if !s.mapped {
		shape, err := r.shapeOf(ctx, holdings, was)
		if err != nil {
			return err
		}
		if v, _, err = layOut(r.File, r.nodes.now(), shape, r.withLatest(ctx, holdings, r.nodes), was); err != nil {
			return err
		}
	}
	s.Volume, s.summaries = v, make([]protocol.Summary, len(v.Nodes))
	misplaced := make(map[topology.SiteID]int)
	for _, h := range holdings {
		switch p := code.Position(h.Slot.Position); {
		case !fitsSites(h, v.Sites, v.Width()):
			misplaced[h.Node.Site]++
		case v.Nodes[p] == h.Node.ID:
			s.held, s.summaries[p] = s.held.With(p), protocol.Summary{Stripes: h.Stripes, Bytes: h.Bytes, Digest: h.Digest}
		default:
			s.rivals = append(s.rivals, h)
		}
	}
	// A volume never changes its sites, so such a record may be forged, and makes nobody a witness.
	if s.disputed = len(misplaced) >= lineage.Quorum; !s.disputed {
		s.settled = settled(v, was)
	}
	var slots int
	for _, n := range misplaced {
		slots += min(n, v.Width())
	}
	s.misplaced = s.disputed && 2*slots >= len(v.Nodes) && 2*s.held.Len() <= len(v.Nodes)
	if len(r.groups) > 0 {
		s.settledAt = r.groups[0].savedAt.Add(-recentFor) // a write is named before it arrives
	}
	return nil
}

// judgeLone decides about the volumes that only one site shows, and no map has. A node can have its neighbours store
// anything, so that is no proof of a volume. But it is also what is left of one after the other sites' disks were lost.
func (r *restore) judgeLone(ctx context.Context, lone []volume.ID) error {
	unnamed := make(map[volume.ID]bool)
	for _, id := range lone {
		if r.stock[id] == nil {
			r.report.Malformed++
		} else {
			unnamed[id] = true
		}
	}
	if err := r.strikeNamed(ctx, unnamed); err != nil {
		return err
	}
	recordsLost := len(r.groups) > 0 && !r.mapIsSound() && slices.Contains(r.restoring(), true)
	for id := range unnamed {
		if s := r.stock[id]; recordsLost && s.lostElsewhere(r.nodes.now()) {
			r.doubt("only one site shows volume %d, so either other disks are missing or a node has forged it. Going on would keep it", id)
		} else {
			r.report.Malformed++
			delete(r.stock, id)
		}
	}
	return nil
}

// lostElsewhere says that there are enough emptied disks to have held all that a volume lacks.
func (s *stock) lostElsewhere(nodes census.Census) bool {
	return !slices.ContainsFunc(s.Sites, func(site topology.SiteID) bool {
		return s.held.Intersect(s.Positions(site)).Empty() && nodes.UnheardIn(site) < s.Width()
	})
}

// strikeNamed takes out the volumes that some record of the catalog or the backup names.
func (r *restore) strikeNamed(ctx context.Context, volumes map[volume.ID]bool) (err error) {
	strike := func(e catalog.Entry) error {
		for _, x := range e.Extents() {
			delete(volumes, x.Volume)
		}
		return nil
	}
	for id := range stripe.Group(len(r.File.Groups) - home) {
		if err == nil && len(volumes) > 0 {
			err = r.Catalog.ContentsBehindFence(id).Export(ctx, strike)
		}
		if err == nil && len(volumes) > 0 {
			err = r.backup.Read(id, func(i backup.Item) error {
				if i.Entry == nil {
					return nil
				}
				return strike(*i.Entry)
			})
		}
	}
	return err
}

// hear says who can speak for the volume, with the nodes as they are now.
func (s *stock) hear(c *topology.Cluster, nodes census.Census) hearing {
	h := hearing{silent: make([]int, len(c.Sites)), emptied: make([]int, len(c.Sites)), until: s.settledAt}
	silent, emptied := s.silent(nodes.Silent), s.Where(nodes.Emptied)
	h.verified = s.settled.Intersect(s.Where(nodes.Verified)).Minus(silent)
	for _, site := range s.Sites {
		own := s.Positions(site)
		if s.mapped {
			h.silent[site], h.emptied[site] = own.Intersect(silent).Len(), own.Intersect(emptied).Len()
			continue
		}
		if s.unrecorded && nodes.Unchanged(c.Sites[site]) {
			h.sameDisks = h.sameDisks.Union(own)
		}
		// Any of the site's nodes may have been given a slot since the record was made.
		h.silent[site] = nodes.SilentIn(site)
		h.emptied[site] = min(nodes.UnheardIn(site)-h.silent[site], own.Minus(s.held.Minus(emptied)).Len())
		if nodes.UnheardIn(site) > 0 {
			h.earlier, h.verified = h.earlier.Union(h.verified.Intersect(own).Intersect(s.held)), h.verified.Minus(own)
		}
	}
	alike := make(map[protocol.Summary]code.Set)
	for p := range s.held.Minus(silent).Minus(emptied).All() {
		same := alike[s.summaries[p]].With(p)
		alike[s.summaries[p]] = same
		if 2*same.Len() > len(s.Nodes) {
			h.agreeing = same
		}
	}
	return h
}
