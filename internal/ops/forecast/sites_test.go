package forecast

import (
	"math"
	"slices"
	"testing"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

// addSite appends a copy of the first site, with disks that are so many times as large.
func addSite(c *topology.Cluster, scale float64) {
	site := &topology.Site{ID: topology.SiteID(len(c.Sites)), Name: "new", Gateways: c.Sites[0].Gateways}
	for _, n := range c.Sites[0].Nodes {
		site.Nodes = append(site.Nodes, &topology.Process{Rack: n.Rack, Addr: "new" + n.Addr, Capacity: int64(scale * float64(n.Capacity))})
	}
	link := c.Links[0][1]
	for i := range c.Links {
		c.Links[i] = append(c.Links[i], link)
	}
	c.Links = append(c.Links, append(slices.Repeat([]topology.Link{link}, len(c.Sites)), c.Links[0][0]))
	c.Sites = append(c.Sites, site)
}

func TestMoreSitesThanAStripeHas(t *testing.T) {
	four := tidewater(func(*topology.Cluster) {}).Profile("local")
	for name, c := range map[string]struct {
		edit                  func(*topology.Cluster)
		usable, writes, reads float64 // beside four sites
	}{
		"a fifth":          {func(c *topology.Cluster) { addSite(c, 1) }, 1.25, 3.2 / 3, 0.8 / 0.75},
		"half as large":    {func(c *topology.Cluster) { addSite(c, 0.5) }, 1.125, 3.2 / 3, 0.8 / 0.75},
		"too large":        {func(c *topology.Cluster) { addSite(c, 10) }, 4.0 / 3, 3.2 / 3, 0.8 / 0.75},
		"the first drains": {func(c *topology.Cluster) { addSite(c, 1); c.Sites[0].State = topology.Draining }, 1, 1, 1},
	} {
		p := tidewater(c.edit).Profile("local")
		got := []float64{p.UsableBytes / four.UsableBytes, p.WriteCrossSite / four.WriteCrossSite, p.ReadCrossSite / four.ReadCrossSite}
		if want := []float64{c.usable, c.writes, c.reads}; !slices.EqualFunc(got, want, func(a, b float64) bool { return math.Abs(a-b) < 0.002 }) {
			t.Errorf("%s: got %.4f, want %.4f", name, got, want)
		}
	}
}
