package placement_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/regrow-archive/regrow/internal/cluster/health"
	"github.com/regrow-archive/regrow/internal/cluster/placement"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/testbed/simulate"
)

func TestASegmentGoesToTwoSitesOnlyWhileThreeCannotTakeIt(t *testing.T) {
	readOnly := health.Node{Disk: health.Disk{Full: true, Exhausted: true, ReadOnly: true}}
	spent := health.Node{Disk: health.Disk{Full: true, Exhausted: true}}
	all := func(n health.Node, site int) placement.View { return with(n, first(site, 16)...) }
	for name, k := range map[string]struct {
		views views
		sites []topology.SiteID
	}{
		"all three answer":           {views{0: {}, 1: {}, 2: {}}, nil},
		"one is out":                 {views{0: {}, 2: {}}, []topology.SiteID{0, 2}},
		"one cannot be written":      {views{0: {}, 1: all(readOnly, 1), 2: {}}, []topology.SiteID{0, 2}},
		"one has used its last room": {views{0: {}, 1: {}, 2: all(spent, 2)}, []topology.SiteID{0, 1}},
		"all are full":               {views{0: all(full, 0), 1: all(full, 1), 2: all(spent, 2)}, nil},
		"six nodes are left":         {views{0: with(absent, first(0, 10)...), 1: {}}, []topology.SiteID{0, 1}},
		"five nodes are left":        {views{0: with(absent, first(0, 11)...), 1: {}}, nil},
		"two are out":                {views{1: {}}, nil},
	} {
		c := simulate.Uniform("local", 3, 16, 2, 2<<30, 0)
		c.CopiesUpTo = 64 << 10
		h, volumes, rng := placement.NewHealth(c, k.views), make(map[volume.ID]*volume.Volume), rand.New(rand.NewPCG(1, 2))
		for _, v := range h.OpenInTwoSites(volumes, 1, rng) {
			volumes[v.ID] = v
			isDown, _ := h.Trouble(v)
			if v.Check() != nil || v.Doubled() || len(v.Nodes) != 12 || !v.Shape.Whole() || !isDown.Empty() || !placement.TakesLog(c, v.Shape) ||
				!slices.Equal(slices.Sorted(slices.Values(v.Sites)), k.sites) {
				t.Errorf("if %s, it opens %+v", name, v)
			}
		}
		if (len(volumes) > 0) != (k.sites != nil) || len(h.OpenInTwoSites(volumes, 10, rng)) > 0 {
			t.Errorf("if %s, %d volumes are opened, or more after those", name, len(volumes))
		}
		for _, other := range []*placement.Health{h, h.For(placement.Copies), h.ForLog(), h.ForTidying(placement.Copies)} {
			if open, _ := other.Writable(volumes); len(open) > 0 {
				t.Errorf("if %s, other writes go to two sites too", name)
			}
		}
	}
}
