package recovery

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/lineage"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/clustermap"
	"github.com/regrow-archive/regrow/internal/stripeio/census"
)

// layOut works out a volume's record from the nodes that hold its slots, and says which positions
// have such a node. The others get one that holds nothing, for the healers to fill, unless a silent node
// returns with the slot. was is the record at the backup, or nil. Its slots may have moved since, so it only breaks ties.
func layOut(
	c *topology.Cluster, nodes census.Census, shape code.Shape, holdings []census.Holding, was *volume.Volume,
) (v *volume.Volume, held code.Set, err error) {
	coder, err := code.New(shape)
	if err != nil {
		return nil, held, err
	}
	v = &volume.Volume{Shape: shape, Nodes: make([]topology.NodeID, coder.Fragments())}
	if was != nil {
		v.ID = was.ID
	} else {
		v.ID = holdings[0].Slot.Volume
	}
	holdings = slices.DeleteFunc(slices.Clone(holdings), func(h census.Holding) bool {
		return int(h.Slot.Position) >= len(v.Nodes)
	})
	// A slot that was moved may linger on its old node, or be only half there on its new one.
	moved := func(h census.Holding) int {
		if was != nil && was.Nodes[h.Slot.Position] == h.Node.ID {
			return 0
		}
		return 1
	}
	slices.SortFunc(holdings, func(a, b census.Holding) int {
		return cmp.Or(cmp.Compare(b.Stripes, a.Stripes), moved(a)-moved(b), cmp.Compare(a.Node.ID, b.Node.ID))
	})
	all := sharesOf(holdings, coder.Width())
	if v.Sites, err = sitesOf(c, nodes, coder, holdings, all); err != nil && was == nil {
		return nil, held, err
	} else if was != nil {
		// A share may have moved since, and any healer can forge a record's sites. So they yield to what most of the volume's slots show.
		shown, recorded := positionsIn(v.Sites, coder.Width(), holdings), positionsIn(was.Sites, coder.Width(), all.current(holdings, v.Sites))
		retired := func(s *topology.Site) bool { return s.State == topology.Retired && was.Index(s.ID) >= 0 }
		if (2*shown <= len(v.Nodes) || shown <= recorded) && (err != nil || !slices.ContainsFunc(c.Sites, retired)) {
			v.Sites = was.Sites
		}
		v.Full, v.Gaps, v.Unproven, v.Heirs = was.Full, slices.Clone(was.Gaps), was.Unproven, was.Heirs
		for i, g := range v.Gaps { // each goes with its positions
			v.Gaps[i].Site = v.Sites[was.Index(g.Site)]
		}
	}
	for _, h := range holdings {
		p := code.Position(h.Slot.Position)
		if !held.Has(p) && h.Node.Site == v.SiteOf(p) && !slices.Contains(v.Nodes, h.Node.ID) {
			v.Nodes[p], held = h.Node.ID, held.With(p)
		}
	}
	var guessed code.Set
	for p := range v.Where(func(n topology.NodeID) bool { return n == 0 }).All() {
		if !held.Empty() && nodes.SilentIn(v.SiteOf(p)) > 0 {
			guessed = guessed.With(p)
		}
		v.Nodes[p] = standIn(c, v, p, was)
		if v.Nodes[p] == 0 {
			return nil, held, fmt.Errorf("the cluster file has too few nodes in one of the sites of volume %d", v.ID)
		}
	}
	return v.WithGuessed(guessed), held, nil
}

// fitsSites says that a slot is in the site where a volume with these sites has it.
func fitsSites(h census.Holding, sites []topology.SiteID, width int) bool {
	index := int(h.Slot.Position) / width
	return index < len(sites) && sites[index] == h.Node.Site
}

// positionsIn counts those that have a slot in their site.
func positionsIn(sites []topology.SiteID, width int, holdings []census.Holding) int {
	var have code.Set
	for _, h := range holdings {
		if fitsSites(h, sites, width) {
			have = have.With(code.Position(h.Slot.Position))
		}
	}
	return have.Len()
}

// sitesOf finds the real site behind each of the code's. One that holds nothing gets the spare site in which its
// slots are likeliest to turn up. Any other would have to rebuild them over the links.
func sitesOf(c *topology.Cluster, nodes census.Census, coder *code.Code, holdings []census.Holding, all shares) ([]topology.SiteID, error) {
	found := make(map[int]topology.SiteID)
	spare := c.LiveSites()
	for _, h := range slices.SortedStableFunc(slices.Values(holdings), all.bestFirst) {
		index, at := coder.Site(code.Position(h.Slot.Position)), slices.Index(spare, c.Sites[h.Node.Site])
		if _, known := found[index]; !known && at >= 0 {
			found[index], spare = h.Node.Site, slices.Delete(spare, at, at+1)
		}
	}
	slices.SortStableFunc(spare, func(a, b *topology.Site) int {
		silent := func(s *topology.Site) int { return min(nodes.SilentIn(s.ID), coder.Width()) }
		couldHide := func(s *topology.Site) int {
			if len(holdings) > 0 && nodes.Lacks(s.ID, holdings[0].Slot.Volume) {
				return coder.Width()
			}
			return min(nodes.UnheardIn(s.ID), coder.Width())
		}
		return cmp.Or(couldHide(b)-couldHide(a), silent(b)-silent(a), nodes.SilentIn(b.ID)*len(a.Nodes)-nodes.SilentIn(a.ID)*len(b.Nodes))
	})
	sites := make([]topology.SiteID, coder.Shape().Sites)
	for index := range sites {
		if site, known := found[index]; known {
			sites[index] = site
		} else if len(spare) > 0 {
			sites[index], spare = spare[0].ID, spare[1:]
		} else {
			return nil, fmt.Errorf("a volume lies in %d sites, and the cluster file has %d", len(sites), len(c.Sites))
		}
	}
	return sites, nil
}

// standIn picks the node that had a position before, which may only be silent, or else one in the
// rack that has least of the volume. It returns zero if there is none.
func standIn(c *topology.Cluster, v *volume.Volume, p code.Position, was *volume.Volume) topology.NodeID {
	if int(v.SiteOf(p)) >= len(c.Sites) {
		return 0
	}
	var free []*topology.Process
	inRack := make(map[string]int)
	for _, n := range c.Sites[v.SiteOf(p)].Nodes {
		if slices.Contains(v.Nodes, n.ID) {
			inRack[n.Rack]++
		} else if was != nil && was.Nodes[p] == n.ID {
			return n.ID
		} else {
			free = append(free, n)
		}
	}
	if len(free) == 0 {
		return 0
	}
	rotation := int(v.ID) % len(free) // so that volumes do not all pick the same
	free = slices.Concat(free[rotation:], free[:rotation])
	return slices.MinFunc(free, func(a, b *topology.Process) int { return inRack[a.Rack] - inRack[b.Rack] }).ID
}

// firstEpoch is far ahead of all that the map and the nodes know. For the sake of nodes that do not answer it also
// follows the clock, so that a second restore from the same backup passes the first.
func firstEpoch(was clustermap.Saved, known volume.Epoch, now time.Time) volume.Epoch {
	all := []volume.Epoch{known, volume.Epoch(was.Era)}
	for _, v := range was.Volumes {
		all = append(all, v.Epoch)
	}
	epoch := volume.EpochAt(now)
	for _, e := range all {
		if e.Plausible(now) { // no node has taken any other
			epoch = max(epoch, e+volume.EpochsPerSecond)
		}
	}
	return epoch
}

// newGeneration gives the map to restore. The volume ids that were used after the backup are unknown, so they
// leap ahead by a random gap.
func newGeneration(was clustermap.Saved, found map[volume.ID]*volume.Volume, epoch volume.Epoch) clustermap.Saved {
	const leastGap = 1 << 16
	next := was
	next.Era = lineage.Era(epoch)
	next.Volumes = make(map[volume.ID]*volume.Volume, len(found))
	for id, laidOut := range found {
		v := *laidOut
		v.Epoch = epoch
		next.Volumes[id], next.NextVolume = &v, max(next.NextVolume, id)
	}
	next.NextVolume += leastGap + rand.N[volume.ID](16*leastGap)
	return next
}
