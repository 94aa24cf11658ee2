package placement

import (
	"testing"

	"github.com/regrow-archive/regrow/internal/cluster/health"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

func TestOnlyTheArchivesDataOrItsDisksMakeASiteFull(t *testing.T) {
	const capacity = 1e6
	site := &topology.Site{}
	v := &volume.Volume{ID: 1, Sites: []topology.SiteID{site.ID}, Nodes: []topology.NodeID{1, 2, 3}}
	for _, id := range v.Nodes {
		site.Nodes = append(site.Nodes, &topology.Process{ID: id, Capacity: capacity})
	}
	c := &topology.Cluster{Sites: []*topology.Site{site}, PerSite: len(v.Nodes)}
	for name, test := range map[string]struct {
		Fill
		in       volume.ID
		unfilled bool
	}{
		"half empty":                     {Fill{Used: capacity / 2}, v.ID, true},
		"just below its limit":           {Fill{Used: 0.815 * capacity}, v.ID, true},
		"at its limit":                   {Fill{Used: 0.82 * capacity}, v.ID, false},
		"on disks that other files fill": {Fill{Disk: health.Disk{Full: true}}, v.ID, false},
		"full of stray slots":            {Fill{Used: capacity, Disk: health.Disk{Full: true}}, v.ID + 1, true},
	} {
		stocks := make(map[topology.NodeID]Stock)
		for p, id := range v.Nodes {
			stocks[id] = Stock{test.Fill, map[volume.Slot]int64{{Volume: test.in, Position: uint8(p)}: test.Used}}
		}
		if got := Unfilled(c, site, map[volume.ID]*volume.Volume{v.ID: v}, stocks); got != test.unfilled {
			t.Errorf("a site that is %s gives %t", name, got)
		}
	}
}
