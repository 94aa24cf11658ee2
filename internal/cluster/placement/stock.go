package placement

import (
	"github.com/regrow-archive/regrow/internal/cluster/health"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

// One site that is out stops no writes, but one that is full stops all. So that is not taken on its healer's word alone.

// Fill is a node's own word on how full it is.
type Fill struct {
	Used int64       `cbor:"1,keyasint,omitzero"`
	Disk health.Disk `cbor:"2,keyasint,omitzero"`
}

// Stock is what a node says that it holds.
type Stock struct {
	Fill
	Slots map[volume.Slot]int64 // bytes
}

// A node would take writes again without stray slots that have so many bytes, or that part of a tiny disk.
const (
	strayBytes = 1 << 20
	strayShare = 10
)

// StopsAllWrites says that by this view a site has enough nodes that answer, but too few with room.
func (v View) StopsAllWrites(c *topology.Cluster, site topology.SiteID) bool {
	h := newHealth(c, map[topology.SiteID]View{site: v}, leaving, stopping)
	return len(h.Roomy()) < len(h.in)
}

// Overruled is for a site that is Unfilled. If the view would still stop all writes, they leave the site out where they can.
func (v View) Overruled(c *topology.Cluster, site *topology.Site) View {
	v.AtLimit = false
	if !v.StopsAllWrites(c, site.ID) {
		return v
	}
	was := v.Nodes
	v.Nodes = nil
	for _, n := range site.Nodes {
		state := was[n.ID]
		state.Refused = true
		v.Set(n.ID, state)
	}
	return v
}

// Unfilled says that the archive's data does not fill a site, by the word of the nodes that answer. Slots that the map does not give a
// node do not count, since a healer can have any number of those made.
func Unfilled(c *topology.Cluster, site *topology.Site, volumes map[volume.ID]*volume.Volume, stocks map[topology.NodeID]Stock) bool {
	var view View
	var needed, silent int64
	largest := make(map[*volume.Volume]int64)
	for _, n := range site.Nodes {
		stock, answers := stocks[n.ID]
		if !answers {
			silent += n.Capacity
		}
		beside, stray := stock.Used, int64(0)
		for slot, bytes := range stock.Slots {
			beside -= bytes
			if v := volumes[slot.Volume]; v != nil && gives(v, slot, n) {
				largest[v] = max(largest[v], bytes)
			} else {
				stray += bytes
			}
		}
		needed += max(beside, 0)
		ofStrays := stray > min(strayBytes, n.Capacity/strayShare) && stock.Used-stray < n.Capacity/100*ClientPercent
		if ofStrays && !stock.Disk.ReadOnly {
			stock.Disk = health.Disk{}
		}
		view.Set(n.ID, health.Node{Absent: !answers, Disk: stock.Disk})
	}
	for v, bytes := range largest {
		needed += bytes * int64(v.Width())
	}
	view.AtLimit = needed > Limit(site, silent)
	return len(newHealth(c, map[topology.SiteID]View{site.ID: view}, leaving, stopping).Roomy()) > 0
}

// gives says that a node holds a slot, or is about to.
func gives(v *volume.Volume, slot volume.Slot, n *topology.Process) bool {
	p := int(slot.Position)
	return p < len(v.Nodes) && (v.Nodes[p] == n.ID || v.Destined(n.Site)[p] == n.ID)
}
