package placement

import (
	"fmt"
	"strings"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

// MostInRack is how many of a site's fragments and spares of one stripe may share a rack. The spares are to make up for the loss of
// a rack and one more node, and each of them makes up for one loss beyond those that the local parities do.
func MostInRack(shape code.Shape, spares int) int { return spare(shape) + spares - 1 }

// SpareWarning names the sites whose racks cannot keep to MostInRack, wherever the spares lie. It is empty if all can.
func SpareWarning(c *topology.Cluster) string {
	if c.Spares == 0 {
		return ""
	}
	shape := c.Shape(FullWidth(c))
	most, needed := MostInRack(shape, c.Spares), shape.Width()+c.Spares
	var sites []string
	for _, site := range c.ActiveSites() {
		usable, inRack := 0, make(map[string]int)
		for _, n := range site.Nodes {
			if inRack[n.Rack]++; inRack[n.Rack] <= most {
				usable++
			}
		}
		if usable < needed {
			sites = append(sites, site.Name)
		}
	}
	if sites == nil {
		return ""
	}
	return fmt.Sprintf("Spare parities cannot make up for a rack and a node in site %s, so they never count as ready there. "+
		"That takes %d nodes, counting at most %d of any rack. Add racks, or nodes to the smallest racks.", strings.Join(sites, ", "), needed, most)
}

// Warnings says where a cluster's nodes lie so that it survives less than its settings suggest.
func Warnings(c *topology.Cluster) []string {
	all := MachineWarnings(c)
	if warning := SpareWarning(c); warning != "" {
		all = append(all, warning)
	}
	return all
}
