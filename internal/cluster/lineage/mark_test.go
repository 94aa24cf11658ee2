package lineage

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

func TestAClusterKeepsItsMarkThroughItsEras(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	pilot, own, old := FirstEra(now), FirstEra(now.Add(time.Second)), Era(volume.EpochAt(now))
	m := own.Mark()
	for _, least := range []Era{own, own + 1, own + 1<<19, old + 5*volume.EpochsPerSecond} {
		if e := least.With(m); e < least || e >= least+volume.EpochsPerSecond || m.Foreign(e) || (e+1).Mark() != m {
			t.Errorf("after %d comes %d", least, e)
		}
	}
	if !m.Foreign(pilot) || m.Foreign(old) || m.Foreign(0) || old.Mark().Foreign(own) {
		t.Error("only another mark is foreign")
	}
	for name, c := range map[string]struct {
		sites [][]Era
		want  Mark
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
		if got := said.Mark(sites); got != c.want {
			t.Errorf("if %s, the mark is %d, want %d", name, got, c.want)
		}
	}
}
