package lineage

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

func TestAClusterKeepsItsMarkThroughItsEras(t *testing.T) {
	const m = 700
	old := Era(volume.EpochAt(time.Unix(1_800_000_000, 0)))
	pilot, own := old+3<<8, old+m<<8 // as 0.1.1 founded them
	for _, least := range []Era{own, own + 1, own + 1<<19, old + 5*volume.EpochsPerSecond} {
		if e := EraFrom(volume.Epoch(least)); e < least || e >= least+volume.EpochsPerSecond || ClusterOf(0, e) != 0 || ClusterOf(m, e) != m {
			t.Errorf("after %d comes %d", least, e)
		}
	}
	id := ClusterOf(0, own+1)
	if id != m || !id.Foreign(ClusterOf(0, pilot)) || id.Foreign(ClusterOf(0, old)) || ClusterOf(0, old).Foreign(id) {
		t.Error("only another mark is foreign")
	}
	for name, c := range map[string]struct {
		sites [][]Era
		want  topology.ClusterID
	}{
		"a few disks are a pilot's": {[][]Era{{own, own, pilot}, {own, 0, 0}, {}}, m},
		"the largest site lies":     {[][]Era{{pilot, pilot, pilot, pilot}, {own}, {own}}, m},
		"only one site speaks":      {[][]Era{{pilot, pilot}, {0}, {}}, 0},
		"the sites are divided":     {[][]Era{{pilot}, {pilot}, {own}, {own}}, 0},
	} {
		said, sites := Testimonies{}, make([]*topology.Site, len(c.sites))
		for i, eras := range c.sites {
			sites[i] = new(topology.Site)
			for _, e := range eras {
				n := &topology.Process{ID: topology.NodeID(len(said))}
				sites[i].Nodes, said[n.ID] = append(sites[i].Nodes, n), &Testimony{Tokens: map[Group]Token{"g": {Era: e}}}
			}
		}
		if got := said.Cluster(sites); got != c.want {
			t.Errorf("if %s, the mark is %d, want %d", name, got, c.want)
		}
		for _, node := range said { // the same, once each has a token of a later era
			if e := node.latestEra(); e != 0 {
				node.Cluster, node.Tokens["g"] = ClusterOf(0, e), Token{Era: EraFrom(volume.Epoch(e))}
			}
		}
		if got := said.Cluster(sites); got != c.want {
			t.Errorf("if %s, the id is %d, want %d", name, got, c.want)
		}
	}
}
