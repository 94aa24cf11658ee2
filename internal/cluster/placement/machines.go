package placement

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

// MachineWarnings says where the loss of one machine would do more harm than the cluster file's racks suggest.
// Each kind of warning comes once for a site, with its first example.
func MachineWarnings(c *topology.Cluster) (all []string) {
	shape, siteOf := c.Shape(FullWidth(c)), make(map[string]*topology.Site)
	for _, site := range c.Sites {
		nodes := make(map[Place]int)
		for _, n := range site.Nodes {
			nodes[PlaceOf(n)]++
		}
		layout, racks, fragments := layoutOf(c, site, shape), make(map[string][]string), make(map[string]int)
		for place, n := range nodes {
			racks[place.Machine] = append(racks[place.Machine], place.Rack)
			fragments[place.Machine] += min(n, cmp.Or(layout.machines[place], layout.Share(place.Rack)))
		}
		warn := func(test func(machine string) bool, text func(machine string) string) {
			found := slices.DeleteFunc(slices.Sorted(maps.Keys(racks)), func(machine string) bool { return !test(machine) })
			if len(found) > 1 {
				all = append(all, fmt.Sprintf("%s That goes for %d machines of the site.", text(found[0]), len(found)))
			} else if len(found) == 1 {
				all = append(all, text(found[0]))
			}
		}
		warn(func(m string) bool { return siteOf[m] != nil }, func(m string) string {
			return fmt.Sprintf("Machine %s has nodes in site %s and in site %s, so its loss would strike both.", m, siteOf[m].Name, site.Name)
		})
		warn(func(m string) bool { return len(racks[m]) > 1 }, func(m string) string {
			return fmt.Sprintf("Machine %s has nodes in several racks of site %s (%s), so its loss can take more of a stripe than a rack's. "+
				"List all of its nodes in one rack.", m, site.Name, strings.Join(slices.Sorted(slices.Values(racks[m])), ", "))
		})
		warn(func(m string) bool { return spare(shape) > 0 && fragments[m] > spare(shape) }, func(m string) string {
			return fmt.Sprintf("Machine %s can hold %d fragments of a stripe, and site %s rebuilds only %d by itself, so its loss would send repair "+
				"between sites. Use more machines, with fewer nodes each.", m, min(fragments[m], shape.Width()), site.Name, spare(shape))
		})
		for machine := range racks {
			siteOf[machine] = cmp.Or(siteOf[machine], site)
		}
	}
	return all
}
