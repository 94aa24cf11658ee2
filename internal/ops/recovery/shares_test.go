package recovery

import (
	"fmt"
	"slices"
	"testing"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/stripeio/census"
)

func TestLayOutFindsAShareThatMoves(t *testing.T) {
	shape := code.Shape{Profile: "rs", Sites: 4, PerSite: 10}
	type held struct {
		nodes   int
		stripes int64 // zero if withLatest has found later ones elsewhere
	}
	for name, x := range map[string]struct {
		source, target held
		retired        bool
		want           topology.SiteID
	}{
		"half of it has been copied":        {held{10, 7}, held{10, 3}, false, 0},
		"and a node of the source is quiet": {held{9, 7}, held{10, 3}, false, 0},
		"it has moved, and taken writes":    {held{10, 0}, held{10, 7}, false, 4},
		"and a node of the target is quiet": {held{10, 0}, held{9, 7}, false, 4},
		"its old site has retired":          {held{}, held{10, 7}, true, 4},
		"and its new one is erased":         {held{}, held{}, true, 4},
		"one node says that it has moved":   {held{10, 0}, held{1, 99}, false, 0},
	} {
		c := new(topology.Cluster)
		for id := range topology.SiteID(5) {
			site := &topology.Site{ID: id}
			for i := range 10 {
				site.Nodes = append(site.Nodes, &topology.Process{Site: id, ID: topology.NodeIDOf(fmt.Sprint(id, "-", i))})
			}
			c.Sites = append(c.Sites, site)
		}
		was := &volume.Volume{ID: 5, Shape: shape, Sites: []topology.SiteID{0, 1, 2, 3}, Nodes: make([]topology.NodeID, 40)}
		var holdings []census.Holding
		for site, h := range []held{x.source, {10, 7}, {10, 7}, {10, 7}, x.target} {
			for i, n := range c.Sites[site].Nodes[:h.nodes] {
				holdings = append(holdings, holding(n, site%4*10+i, h.stripes))
			}
		}
		if x.retired {
			c.Sites[0] = &topology.Site{State: topology.Retired}
		}
		for _, record := range []*volume.Volume{nil, was} {
			v, _, err := layOut(c, census.Census{}, shape, holdings, record)
			if err != nil || !slices.Equal(v.Sites, []topology.SiteID{x.want, 1, 2, 3}) {
				t.Errorf("%s, with an old record (%v): got %+v, %v", name, record != nil, v, err)
			}
		}
	}
}

func TestRivalsCountOnlyWhatTheOtherSitesHave(t *testing.T) {
	// Site 0 keeps three stripes that are deleted, the newest among them. Site 1 has its share now. Site 4 has missed the deletes.
	stripes := []string{"acde", "ab", "ab", "a", "abcde"}
	var holdings []census.Holding
	for site, position := range []int{0, 0, 1, 2, 3} {
		holdings = append(holdings, holding(&topology.Process{Site: topology.SiteID(site)}, position, int64(len(stripes[site]))))
	}
	recountRivals(holdings, func(h census.Holding, visit func(stripe.Entry)) {
		for _, id := range []byte(stripes[h.Node.Site]) {
			visit(stripe.Entry{ID: stripe.ID{id}})
		}
	})
	if old, present := holdings[0].Stripes, holdings[1].Stripes; old != 1 || present != 2 {
		t.Errorf("the old site counts %d stripes, and the new one %d", old, present)
	}
}
