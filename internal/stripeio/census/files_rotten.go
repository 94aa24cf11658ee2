package census

import (
	"slices"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/lineage"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

// mostAstray bounds the names that a node can give for slots which the map does not give it. Only the latest can end the log.
const mostAstray = 16

// mostHidden keeps a page of the list within one message, however many segments were half deleted.
const mostHidden = 256

// rottenOn takes a node's word for one file in each slot. A map that was rebuilt from the nodes knows nothing of a slot that
// rot has emptied. So those that the map does not give to the node count too, but for no position.
func rottenOn(n *topology.Process, m Layout, slots []protocol.FilesOfSlot) (files []protocol.HeldFile) {
	var astray []protocol.HeldFile
	seen := make(map[volume.Slot]bool)
	for _, s := range slots {
		if len(s.Files) != 1 || !s.Files[0].ID.Ledger() || seen[s.Slot] {
			continue
		}
		seen[s.Slot] = true
		if v, p := m.Volumes[s.Slot.Volume], code.Position(s.Slot.Position); v != nil && int(p) < len(v.Nodes) && holds(v, p, n) {
			files = append(files, protocol.HeldFile{Volume: v.ID, Entry: s.Files[0], By: code.SetOf(p)})
		} else {
			astray = append(astray, protocol.HeldFile{Volume: s.Slot.Volume, Entry: s.Files[0]})
		}
	}
	slices.SortFunc(astray, func(a, b protocol.HeldFile) int { return b.Entry.ID.Compare(a.Entry.ID) })
	return append(files, astray[:min(len(astray), mostAstray)]...)
}

// RottenFiles gives those that nodes of two sites have dropped as corrupt, whatever the map says. It adds those that any holder
// has dropped, and that were once on enough nodes to be read, which are in two sites or are all the witnesses.
func RottenFiles(m Layout, said map[topology.SiteID]protocol.FilesOfSite) (rotten []stripe.Ref) {
	had := make(map[stripe.Ref]code.Set)
	add := func(site topology.SiteID, files []protocol.HeldFile, dropped bool) {
		for _, f := range files {
			ref := stripe.Ref{ID: f.Entry.ID, Volume: f.Volume}
			if v := m.Volumes[f.Volume]; v != nil && (dropped || !had[ref].Empty()) {
				had[ref] = had[ref].Union(f.By.Intersect(v.Positions(site)))
			}
		}
	}
	droppedIn := make(map[stripe.Ref][]topology.SiteID)
	for site, answer := range said {
		add(site, answer.Rotten, true)
		for _, f := range answer.Rotten {
			if ref := (stripe.Ref{ID: f.Entry.ID, Volume: f.Volume}); !slices.Contains(droppedIn[ref], site) {
				droppedIn[ref] = append(droppedIn[ref], site)
			}
		}
	}
	for site, answer := range said {
		add(site, answer.Held, false)
	}
	for ref, sites := range droppedIn {
		if v := m.Volumes[ref.Volume]; len(sites) >= lineage.Quorum || v != nil && answers(said).mayHaveBeenWhole(v, had[ref]) {
			rotten = append(rotten, ref)
		}
	}
	return rotten
}

// mayHaveBeenWhole is given the positions that have a file, or have dropped it.
func (said answers) mayHaveBeenWhole(v *volume.Volume, had code.Set) bool {
	denying := v.Everywhere().Minus(had).Minus(said.unheard(v, code.Set{}))
	return readable(v, had) && (inSeveralSites(v, had) || denying.Empty())
}

// HiddenSegments gives the latest coded segments that only the silent holders could make readable. The witnesses that lack one
// do not show that no read has seen it: it may be a deposit from while they were down, or one of them may be on an old disk.
func HiddenSegments(m Layout, said map[topology.SiteID]protocol.FilesOfSite) (hidden []stripe.Ref) {
	held, silent := make(map[stripe.Ref]code.Set), make(map[volume.ID]code.Set)
	for site, answer := range said {
		for _, f := range answer.Held {
			if v := m.Volumes[f.Volume]; v != nil && !v.Shape.Whole() && !f.Entry.ID.Tidies() {
				ref := stripe.Ref{ID: f.Entry.ID, Volume: v.ID}
				held[ref] = held[ref].Union(f.By.Intersect(v.Positions(site)))
			}
		}
	}
	for ref, by := range held {
		v := m.Volumes[ref.Volume]
		if by.Empty() || readable(v, by) {
			continue
		} else if _, known := silent[v.ID]; !known {
			silent[v.ID] = answers(said).unheard(v, code.Set{})
		}
		if readable(v, by.Union(silent[v.ID])) {
			hidden = append(hidden, ref)
		}
	}
	slices.SortFunc(hidden, func(a, b stripe.Ref) int { return b.ID.Compare(a.ID) })
	return hidden[:min(len(hidden), mostHidden)]
}
