package spares

import (
	"slices"

	"github.com/regrow-archive/regrow/internal/cluster/placement"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

// Coverage says how much of the site's coded data has all its spares on nodes that answer, placed so that they make up for
// the loss of any rack and one more node. Whole copies need none.
func (s *Site) Coverage() (c report.SiteSpares) {
	all := census{s, s.copies(), make(map[topology.NodeID]string)}
	for _, n := range s.Nodes {
		all.rackOf[n.ID] = n.Place.Rack
		for _, u := range n.Spares {
			if !n.Absent {
				c.Bytes += u.Bytes
			}
		}
	}
	for i := range s.Volumes {
		if v := &s.Volumes[i]; s.Want > 0 && !v.Shape.Whole() {
			holders := slices.Clip(v.Nodes[v.Index(s.ID)*v.Width():][:v.Width()])
			c.Ready, c.Of = c.Ready+all.protected(v, holders, 0)*int64(v.Width()), c.Of+v.Holders.Bytes*int64(v.Width())
		}
	}
	return c
}

// census is the making of one Coverage.
type census struct {
	*Site
	copies map[volume.Slot][]held
	rackOf map[topology.NodeID]string
}

// protected gives the bytes of each slot that the spares from next on protect, with the best choice among their copies.
// nodes have the volume's fragments and its earlier spares.
func (c census) protected(v *Volume, nodes []topology.NodeID, next int) (bytes int64) {
	if next == c.Want {
		if c.mostInRack(nodes)+v.Missing > placement.MostInRack(v.Shape, c.Want) {
			return 0
		}
		return v.Holders.Bytes
	}
	for _, h := range c.copies[v.SpareSlot(c.ID, next)] {
		if h.node.Absent || slices.Contains(nodes, h.node.ID) {
			continue
		}
		has := v.Holders.Bytes
		if h.Digest != v.Holders.Digest {
			has = min(h.Bytes, has-1) // some of its bytes may be of dead stripes
		}
		bytes = max(bytes, min(has, c.protected(v, append(nodes, h.node.ID), next+1)))
	}
	return bytes
}

func (c census) mostInRack(nodes []topology.NodeID) (most int) {
	inRack := make(map[string]int, 8)
	for _, id := range nodes {
		if rack, alive := c.rackOf[id]; alive {
			inRack[rack]++
			most = max(most, inRack[rack])
		}
	}
	return most
}
