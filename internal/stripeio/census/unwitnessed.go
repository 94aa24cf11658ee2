package census

import (
	"fmt"
	"maps"
	"slices"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/placement"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

// Unwitnessed gives the volumes that may have lost the end of the ledgers' log in a way that a map of the found volumes would hide.
// Such a map gives the slots that no node shows to stand-ins, or lacks the volume, so the ledgers would never ask the true holders.
func (c Census) Unwitnessed(cluster *topology.Cluster, found map[volume.ID]*volume.Volume) (ids []volume.ID) {
	flagged := make(map[volume.ID]int)
	for _, d := range c.disks {
		for id := range d.damage {
			flagged[id]++
		}
	}
	shown, clean := make(map[volume.ID]code.Set), make(map[volume.ID]code.Set)
	for id := range flagged {
		shown[id] = code.Set{}
	}
	for _, h := range c.Holdings {
		id, p := h.Slot.Volume, code.Position(h.Slot.Position)
		if v := found[id]; v != nil && int(p) < len(v.Nodes) && v.Nodes[p] == h.Node.ID {
			shown[id] = shown[id].With(p)
			if c.disks[h.Node.ID].damage[id] == 0 {
				clean[id] = clean[id].With(p)
			}
		}
	}
	for _, id := range slices.Sorted(maps.Keys(shown)) {
		copies := cluster.Shape(3).Copies() // no volume outlasts fewer faults than this one would
		switch v := found[id]; {
		case v == nil:
		case !placement.TakesLog(cluster, v.Shape), shown[id] == v.Everywhere(), placement.ShowsLog(v, clean[id]):
			continue
		case v.Shape.Whole():
			copies = v.Shape
		case flagged[id] == 0:
			continue
		}
		// Its other holders have answered from their own disks, without damage, that they have nothing of it.
		others := copies.Sites*copies.PerSite - flagged[id]
		for _, site := range cluster.Sites {
			others -= min(c.count(site.ID, missing), copies.PerSite)
		}
		if others < placement.LeastWitnesses {
			ids = append(ids, id)
		}
	}
	return ids
}

// Doubtful names the nodes that leave some volumes Unwitnessed.
func (c Census) Doubtful(ids []volume.ID) string {
	var damaged []string
	for _, site := range c.asked {
		for _, n := range site.Nodes {
			if slices.ContainsFunc(ids, func(id volume.ID) bool { return c.disks[n.ID].damage[id] != 0 }) {
				damaged = append(damaged, n.Name)
			}
		}
	}
	return fmt.Sprintf("%s have found damage, %s", some(damaged), c.describe([]worth{missing}))
}
