package object

import (
	"errors"
	"slices"
	"testing"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

// Each volume has four neighbouring nodes in each site, from its number on. The third site is down.
func TestADepositCountsOnlyOnceItIsSpread(t *testing.T) {
	for name, k := range map[string]struct {
		volumes, failing, stored []volume.ID
		counts                   bool
	}{
		"no volume":              {},
		"two are enough":         {volumes: []volume.ID{1, 2, 5, 9}, stored: []volume.ID{1, 5}, counts: true},
		"one fails":              {volumes: []volume.ID{1, 5, 9}, failing: []volume.ID{5}, stored: []volume.ID{1, 9}, counts: true},
		"only ten nodes take it": {volumes: []volume.ID{1, 2, 5}, failing: []volume.ID{5}, stored: []volume.ID{1, 2}},
		"only ten nodes are up":  {volumes: []volume.ID{1, 2}, stored: []volume.ID{1, 2}, counts: true},
	} {
		var fit []*volume.Volume
		down := make(map[volume.ID]code.Set)
		for _, id := range k.volumes {
			v := &volume.Volume{ID: id, Shape: code.Shape{Profile: "local", Sites: 3, PerSite: 10}.Copies(), Sites: []topology.SiteID{0, 1, 2}}
			for p := range 12 {
				v.Nodes = append(v.Nodes, topology.NodeID(p/4*100+p%4+int(id)))
			}
			fit, down[id] = append(fit, v), v.Positions(2)
		}
		var stored []volume.ID
		err := spread(fit, down, func(v *volume.Volume) error {
			if slices.Contains(k.failing, v.ID) {
				return errors.New("a node did not answer")
			}
			stored = append(stored, v.ID)
			return nil
		})
		if (err == nil) != k.counts || !slices.Equal(stored, k.stored) {
			t.Errorf("%s: it is on volumes %v, and gives %v", name, stored, err)
		}
	}
}
