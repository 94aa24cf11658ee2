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
// and those may be in one site. They need not have had a deposit, which is therefore spread over more nodes than may be silent.

// answers are those of the sites that have listed the ledgers' files.
type answers map[topology.SiteID]protocol.FilesOfSite

// vouch gives each volume's positions that have no witness. It fails if the end of the log may lie on silent nodes.
func (said answers) vouch(c *topology.Cluster, m Layout) (silent map[volume.ID]code.Set, erased *stripe.Erasure, _ error) {
	silent = make(map[volume.ID]code.Set, len(m.Volumes))
	// A gateway that is cut off has an old map, and its own site may show nothing of the later volumes.
	cutOff, loss := said.sitesOut(c) > 1, fnv.New64a()
	var lost []volume.ID
	for _, id := range slices.Sorted(maps.Keys(m.Volumes)) {
		v := m.Volumes[id]
		silent[id] = said.unheard(v, v.Where(func(n topology.NodeID) bool { return c.Node(n) == nil }))
		witnesses := v.Everywhere().Minus(silent[id])
		away := silent[id].Minus(v.Where(func(n topology.NodeID) bool {
			_, isNew := said.newDisk(c, n)
			return isNew || c.Node(n) == nil
		}))
		switch {
		case !placement.TakesLog(c, v.Shape):
		case cutOff && !inSeveralSites(v, witnesses), mustAwait(c, v, witnesses, away):
			return nil, nil, fmt.Errorf("%d of the %d nodes of volume %d do not answer, and it may hold the end of the log", silent[id].Len(), len(v.Nodes), id)
		case !readable(v, witnesses):
			lost = append(lost, id)
			for _, n := range v.Nodes {
				disk, _ := said.newDisk(c, n)
				fmt.Fprintln(loss, id, n, disk)
			}
		}
	}
	if len(lost) > 0 {
		erased = &stripe.Erasure{Volumes: lost, ID: loss.Sum64()}
	}
	return silent, erased, nil
}

// mustAwait says that the holders which are away may have a file that the witnesses do not show. One whole copy can be read, but
// its disk may be old or rotten. So it is enough only if the tolerance may leave no more.
func mustAwait(c *topology.Cluster, v *volume.Volume, witnesses, away code.Set) bool {
	if witnesses.Len() == 1 && readable(v, witnesses) {
		data, err := code.New(c.Shape(len(v.Sites)))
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
