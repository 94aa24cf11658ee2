package healer

import (
	"maps"
	"slices"
	"testing"

	"github.com/regrow-archive/regrow/internal/cluster/health"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/clustermap"
)

func TestTheRollLeavesOutOnlyNodesThatCanHoldNothing(t *testing.T) {
	const holder, spare, deadHolder, unverifiedHolder, rebuilt, neverRun = 1, 2, 3, 4, 5, 6
	site := new(topology.Site)
	for id := topology.NodeID(holder); id <= neverRun; id++ {
		site.Nodes = append(site.Nodes, &topology.Process{ID: id})
	}
	boot := health.NewBoot(7, 1)
	roll := rollOf(&topology.Cluster{Sites: []*topology.Site{site}}, &clustermap.Snapshot{
		Volumes: map[volume.ID]*volume.Volume{9: {Nodes: []topology.NodeID{holder, deadHolder, unverifiedHolder}, Gaps: []volume.Gap{{Site: 2}}}},
		Nodes: map[topology.NodeID]health.Standing{
			holder: {Boot: boot}, spare: {Boot: boot}, deadHolder: {Boot: boot, Dead: true}, rebuilt: {Boot: boot, Dead: true},
		},
	})
	want := map[topology.NodeID]uint32{holder: 7, spare: 7, deadHolder: 7, unverifiedHolder: 0}
	if !maps.Equal(roll.Disks, want) || !slices.Equal(roll.Gaps[9], []topology.SiteID{2}) {
		t.Errorf("the roll is %+v", roll)
	}
}
