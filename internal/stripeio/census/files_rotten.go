package census

import (
	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

// rottenOn takes a node's word for one file in each of the slots that the map gives it.
func rottenOn(n *topology.Process, m Layout, slots []protocol.FilesOfSlot) (files []protocol.HeldFile) {
	seen := make(map[volume.Slot]bool)
	for _, s := range slots {
		v, p := m.Volumes[s.Slot.Volume], code.Position(s.Slot.Position)
		if v == nil || int(p) >= len(v.Nodes) || !holds(v, p, n) {
			continue
		}
		if len(s.Files) == 1 && s.Files[0].ID.Ledger() && !seen[s.Slot] {
			files, seen[s.Slot] = append(files, protocol.HeldFile{Volume: v.ID, Entry: s.Files[0], By: code.SetOf(p)}), true
		}
	}
	return files
}

// RottenFiles gives those that some holder has dropped as corrupt, and that were once on enough nodes, in two sites, to be read.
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
	for site, answer := range said {
		add(site, answer.Rotten, true)
	}
	for site, answer := range said {
		add(site, answer.Held, false)
	}
	for ref, by := range had {
		if v := m.Volumes[ref.Volume]; readable(v, by) && inSeveralSites(v, by) {
			rotten = append(rotten, ref)
		}
	}
	return rotten
}
