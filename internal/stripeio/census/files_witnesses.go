package census

import (
	"fmt"
	"hash/fnv"
	"maps"
	"slices"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/lineage"
	"github.com/regrow-archive/regrow/internal/cluster/placement"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

// A file was acknowledged only when all of its volume's holders had it. So the holders that answer from the disks which the map
// has for them, its witnesses, show every such file if they are enough to read one. Of whole copies, any ten nodes may leave two,
// and those may be in one site.
//
// But a witness may be on an old copy of its disk, or have lost a file to rot. Ledgers that have kept their own logs make up
// for that. Empty ones cannot, so they are also told which holders are doubtful.

// answers are those of the sites that have listed the ledgers' files.
type answers map[topology.SiteID]protocol.FilesOfSite

// silent gives each volume's positions that have no witness. It fails if the end of the log may lie on silent nodes alone.
func (said answers) silent(c *topology.Cluster, m Layout) (map[volume.ID]code.Set, error) {
	silent := make(map[volume.ID]code.Set, len(m.Volumes))
	// A gateway that is cut off has an old map, and its own site may show nothing of the later volumes.
	cutOff := said.sitesOut(c) > 1
	for _, id := range slices.Sorted(maps.Keys(m.Volumes)) {
		v := m.Volumes[id]
		silent[id] = said.unheard(v, v.Where(func(n topology.NodeID) bool { return c.Node(n) == nil }))
		witnesses := v.Everywhere().Minus(silent[id])
		away := silent[id].Minus(v.Where(func(n topology.NodeID) bool {
			_, isNew := said.newDisk(c, n)
			return isNew || c.Node(n) == nil
		}))
		if placement.TakesLog(c, v.Shape) && (cutOff && !inSeveralSites(v, witnesses) || mustAwait(c, v, witnesses, away)) {
			var holders doubtful
			holders.add(c, said, v, silent[id])
			return nil, fmt.Errorf("%d of the %d nodes of volume %d do not answer, and it may hold the end of the log: %v. "+
				"Start them, on empty disks if theirs are lost", silent[id].Len(), len(v.Nodes), id, holders.sorted())
		}
	}
	return silent, nil
}

// doubts names the holders of the log that are no clean witnesses, and the volumes in which too few are. Either may be nil.
func (said answers) doubts(c *topology.Cluster, m Layout, silent map[volume.ID]code.Set) (*stripe.Doubtful, *stripe.Erasure) {
	var all, ofLost doubtful
	var lost []volume.ID
	var segments []stripe.ID
	loss := fnv.New64a()
	for _, id := range slices.Sorted(maps.Keys(m.Volumes)) {
		v := m.Volumes[id]
		if !placement.TakesLog(c, v.Shape) {
			continue
		}
		unclean := silent[id].Union(v.Heirs).Union(v.Where(func(n topology.NodeID) bool { return said.damage(c, v, n) != 0 }))
		if placement.ShowsLog(v, v.Everywhere().Minus(unclean)) {
			all.add(c, said, v, unclean.Union(v.Guessed))
			continue
		}
		lost = append(lost, id)
		segments = append(segments, said.lostSegments(v, v.Everywhere().Minus(silent[id]))...)
		ofLost.add(c, said, v, unclean)
		if !v.Heirs.Empty() {
			fmt.Fprintln(loss, v.Heirs)
		}
		for _, n := range v.Nodes {
			disk, _ := said.newDisk(c, n)
			fmt.Fprintln(loss, id, n, disk)
			if flag := said.damage(c, v, n); flag != 0 {
				fmt.Fprintln(loss, flag)
			}
		}
	}
	if len(lost) == 0 {
		return all.sorted(), nil
	}
	// A checkpoint can make up for those disks and flags, which the ID names. But a node may be silent again after later writes.
	all.Silent = append(all.Silent, ofLost.Silent...)
	return all.sorted(), &stripe.Erasure{Volumes: lost, ID: loss.Sum64(), Holders: ofLost.sorted(), Segments: segments}
}

// damage gives the number of a holder's flag for a volume, or zero.
func (said answers) damage(c *topology.Cluster, v *volume.Volume, id topology.NodeID) uint64 {
	n := c.Node(id)
	if n == nil {
		return 0
	}
	p := code.Position(slices.Index(v.Nodes, id))
	flag := said[n.Site].Damage[id][v.ID]
	if flag == 0 && slices.ContainsFunc(said[n.Site].Rotten, func(f protocol.HeldFile) bool { return f.Volume == v.ID && f.By.Has(p) }) {
		return 1 // it runs 0.2.1
	}
	return flag
}

// lostSegments gives a volume's latest segment that two holders have lost, or a later one each. One will do if it is the only witness.
func (said answers) lostSegments(v *volume.Volume, witnesses code.Set) []stripe.ID {
	byHolder := make(map[code.Position]stripe.ID)
	for site, answer := range said {
		for _, f := range answer.Rotten {
			for p := range f.By.Intersect(v.Positions(site)).All() {
				if f.Volume == v.ID && f.Entry.ID.Segment() {
					byHolder[p] = f.Entry.ID
				}
			}
		}
	}
	ids := slices.SortedFunc(maps.Values(byHolder), stripe.ID.Compare)
	if needed := min(placement.LeastWitnesses, max(witnesses.Len(), 1)); len(ids) >= needed {
		return ids[len(ids)-needed:][:1]
	}
	return nil
}

// doubtful gathers the names of holders, by what is wrong with them.
type doubtful struct{ stripe.Doubtful }

func (d *doubtful) add(c *topology.Cluster, said answers, v *volume.Volume, positions code.Set) {
	for p := range positions.All() {
		n := c.Node(v.Nodes[p])
		if n == nil {
			d.Silent = append(d.Silent, "a removed node")
			continue
		}
		answer, answered := said[n.Site]
		switch _, isNew := answer.NewDisks[n.ID]; {
		case !answered || !isNew && slices.Contains(answer.Silent, n.ID):
			d.Silent = append(d.Silent, n.Name)
		case isNew || v.Guessed.Has(p):
			d.Unfilled = append(d.Unfilled, n.Name)
		case v.Heirs.Has(p) && said.damage(c, v, n.ID) == 0:
			d.Refilled = append(d.Refilled, n.Name)
		default:
			d.Damaged = append(d.Damaged, n.Name)
		}
	}
}

// sorted has each name once, or is nil if there is none.
func (d *doubtful) sorted() *stripe.Doubtful {
	once := func(names []string) []string { return slices.Compact(slices.Sorted(slices.Values(names))) }
	if len(d.Names()) == 0 {
		return nil
	}
	return &stripe.Doubtful{Silent: once(d.Silent), Unfilled: once(d.Unfilled), Damaged: once(d.Damaged), Refilled: once(d.Refilled)}
}

// mustAwait says that the holders which are away may have a file that the witnesses do not show. One whole copy can be read, but
// its disk may be old or rotten. So it is enough only if the tolerance may leave no more.
func mustAwait(c *topology.Cluster, v *volume.Volume, witnesses, away code.Set) bool {
	if witnesses.Len() == 1 && readable(v, witnesses) {
		data, err := code.New(c.Shape(max(len(v.Sites), 3)))
		return err == nil && !away.Empty() && len(v.Nodes)-1 > data.Tolerance()
	}
	return !readable(v, witnesses) && readable(v, witnesses.Union(away))
}

// sitesOut counts the sites in use of which no node has answered.
func (said answers) sitesOut(c *topology.Cluster) (out int) {
	for _, site := range c.LiveSites() {
		if answer, answered := said[site.ID]; !answered || len(answer.Silent)-len(answer.NewDisks) >= len(site.Nodes) {
			out++
		}
	}
	return out
}

// newDisk gives the disk from which a node has answered, if the map has another for it.
func (said answers) newDisk(c *topology.Cluster, id topology.NodeID) (disk uint32, isNew bool) {
	if n := c.Node(id); n != nil {
		disk, isNew = said[n.Site].NewDisks[id]
	}
	return disk, isNew
}

// unheard gives the positions that have no witness. After a restore, any silent node of a site may be the holder for which one stands in.
func (said answers) unheard(v *volume.Volume, removed code.Set) (silent code.Set) {
	for _, site := range v.Sites {
		answer, answered := said[site]
		hidden := len(answer.Silent)
		for p := range v.Positions(site).All() {
			if !answered || removed.Has(p) || slices.Contains(answer.Silent, v.Nodes[p]) {
				silent = silent.With(p)
			} else if v.Guessed.Has(p) && hidden > 0 {
				silent, hidden = silent.With(p), hidden-1
			}
		}
	}
	return silent
}

func readable(v *volume.Volume, from code.Set) bool {
	return v.Code().Decodable(v.Everywhere().Minus(from))
}

func inSeveralSites(v *volume.Volume, some code.Set) bool {
	sites := slices.DeleteFunc(slices.Clone(v.Sites), func(s topology.SiteID) bool { return some.Intersect(v.Positions(s)).Empty() })
	return len(sites) >= lineage.Quorum
}
