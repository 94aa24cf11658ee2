package topology

import (
	"slices"
	"strconv"
	"strings"

	"github.com/regrow-archive/regrow/code"
)

// Shape is the code of new writes that go to so many sites.
func (c *Cluster) Shape(sites int) code.Shape {
	return code.Shape{Profile: c.Profile, Sites: sites, PerSite: c.PerSite, Extra: c.Extra, Word: c.Word}.Winding()
}

func (c *Cluster) fragmentsPerWord() string {
	if c.Word == 0 {
		return "all"
	}
	return strconv.Itoa(c.Word)
}

// SetFragmentsPerWord takes zero for all of them. PerSite must be set first.
func (c *Cluster) SetFragmentsPerWord(n int) {
	c.Word = n
	if n == c.PerSite {
		c.Word = 0
	}
}

// checkProfile makes sure that every site can hold, serve and heal its share of a stripe.
func (p *parser) checkProfile(profile value, sites []value) {
	c := &p.cluster
	shape := c.Shape(c.Width())
	if shape.Whole() {
		profile.errorf("profile %s is only for small objects; choose one of %s", c.Profile, strings.Join(code.Profiles(), ", "))
		return
	}
	if err := shape.Check(); err != nil && !slices.Contains(code.Profiles(), c.Profile) {
		profile.errorf("%v", err)
		return
	} else if err != nil {
		profile.errorf("change profile, fragments_per_site, local_parities, fragments_per_word or the number of sites: %v", err)
		return
	}
	width := shape.Width()
	for i, s := range c.Sites {
		if s.State == Retired {
			continue
		}
		if len(s.Nodes) < width && s.State == Active {
			sites[i].errorf("site %s has %d nodes, and profile %s puts %d fragments of a stripe in each site; "+
				"add nodes, or lower fragments_per_site", s.Name, len(s.Nodes), c.Profile, width)
		}
		if len(s.Gateways) == 0 {
			sites[i].errorf("site %s has no gateway, so no data could enter or leave it; list two under gateways", s.Name)
		}
		if len(s.Healers) == 0 {
			sites[i].errorf("site %s has no healer, so nothing in it would be repaired; list two under healers", s.Name)
		}
	}
}
