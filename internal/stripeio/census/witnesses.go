package census

import (
	"fmt"
	"slices"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/placement"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

// worth is what it proves that a node has shown no slot of some volume.
type worth int

const (
	// A witness is on the disk on which the map last verified it, and so has all that the map gave it.
	witness worth = iota
	// An excused node had no slot.
	excused
	// A missing node is silent, or on another disk, whatever it has taken since. It may hide any slot.
	missing
	// The map never verified an unproven node, or the nodes have no roll to say so. It is empty, but may always have been.
	unproven
)

func (c Census) worthOf(n *topology.Process) worth {
	var verified uint32
	if c.roll != nil {
		var listed bool
		if verified, listed = c.roll.Disks[n.ID]; !listed {
			return excused
		}
	}
	switch d, answered := c.disks[n.ID]; {
	case !answered || verified != 0 && d.id != verified:
		return missing
	case verified != 0 || !d.blank:
		return witness
	case !c.LastToken.IsZero() && d.since.After(c.LastToken): // no map was left to give it anything
		return missing
	}
	return unproven
}

func (c Census) nodesOf(site topology.SiteID) []*topology.Process {
	if i := slices.IndexFunc(c.asked, func(s *topology.Site) bool { return s.ID == site }); i >= 0 {
		return c.asked[i].Nodes
	}
	return nil
}

// count says how many of a site's nodes have one of some worths.
func (c Census) count(site topology.SiteID, worths ...worth) (count int) {
	for _, n := range c.nodesOf(site) {
		if slices.Contains(worths, c.worthOf(n)) {
			count++
		}
	}
	return count
}

// UnheardIn counts a site's nodes that may have had slots which they have not shown.
func (c Census) UnheardIn(site topology.SiteID) int { return c.count(site, missing, unproven) }

// NoWitnessIn says that a site may have had slots, and that no node can speak for it.
func (c Census) NoWitnessIn(site topology.SiteID) bool {
	return c.UnheardIn(site) > 0 && c.count(site, witness) == 0
}

// Lacks says that the map knew a site to lack live stripes of a volume. Its witnesses prove nothing about that one.
func (c Census) Lacks(site topology.SiteID, v volume.ID) bool {
	return c.roll != nil && slices.Contains(c.roll.Gaps[v], site)
}

// MissedIn counts a site's nodes whose disks cannot be expected to have what was written at some time, which is zero if
// it is unknown. Only for disks that the map never verified does that go by the clocks.
func (c Census) MissedIn(site topology.SiteID, written time.Time) (count int) {
	for _, n := range c.nodesOf(site) {
		verified := c.roll != nil && c.roll.Disks[n.ID] != 0
		newer := !written.IsZero() && c.disks[n.ID].since.After(written)
		if w := c.worthOf(n); w == missing || w != excused && !verified && newer {
			count++
		}
	}
	return count
}

// Conclusive is nil if no volume can have escaped a census of all sites. known are the shapes of the volumes that
// were found, or are in a backup: the cluster file says only what new ones look like.
func (c Census) Conclusive(cluster *topology.Cluster, known ...code.Shape) error {
	if err := c.Fits(cluster); err != nil {
		return err
	}
	return c.rulesOut(cluster, possibleShapes(cluster, known))
}

// MayHideLog says that a volume which can have escaped the census may hold the end of the ledgers' log.
func (c Census) MayHideLog(cluster *topology.Cluster, known ...code.Shape) bool {
	shapes := slices.DeleteFunc(possibleShapes(cluster, known), func(s code.Shape) bool { return !placement.TakesLog(cluster, s) })
	return c.rulesOut(cluster, shapes) != nil
}

func possibleShapes(cluster *topology.Cluster, known []code.Shape) []code.Shape {
	shapes := append(slices.Clip(known), cluster.Shape(3))
	for sites := 3; cluster.CopiesUpTo > 0 && sites <= placement.FullWidth(cluster); sites++ {
		shapes = append(shapes, cluster.Shape(sites).Copies())
	}
	return append(shapes, placement.TwoSiteShape(cluster))
}

// rulesOut is nil if no volume of these shapes can be hidden.
func (c Census) rulesOut(cluster *topology.Cluster, shapes []code.Shape) error {
	anyMissing := slices.ContainsFunc(cluster.Sites, func(s *topology.Site) bool { return c.count(s.ID, missing) > 0 })
	for _, shape := range shapes {
		// A coded volume fills PerSite nodes in three sites or more. If one site hides it, and one more was erased, it is still seen.
		hiding, enough := []worth{missing}, 2
		// One whole copy is all the data, and its node may be the silent one among eleven that have lost their disks.
		if shape.Whole() {
			enough = shape.Sites
			if c.used && anyMissing {
				hiding = append(hiding, unproven)
			}
		}
		var hidden []string
		for _, site := range cluster.Sites {
			if c.count(site.ID, hiding...) >= shape.PerSite {
				hidden = append(hidden, site.Name)
			}
		}
		if len(hidden) >= enough {
			return fmt.Errorf("too many nodes in each of the sites %v could hide data: %s", hidden, c.describe(hiding))
		}
	}
	return nil
}

// describe names some of the nodes that have these worths.
func (c Census) describe(worths []worth) string {
	var silent, other []string
	for _, site := range c.asked {
		for _, n := range site.Nodes {
			switch _, answered := c.disks[n.ID]; {
			case !slices.Contains(worths, c.worthOf(n)):
			case answered:
				other = append(other, n.Name)
			default:
				silent = append(silent, n.Name)
			}
		}
	}
	return fmt.Sprintf("%s do not answer, and %s are on empty or new disks", some(silent), some(other))
}

func some(names []string) string {
	const mostNamed = 16
	if len(names) > mostNamed {
		return fmt.Sprintf("%d, such as %v,", len(names), names[:mostNamed])
	} else if len(names) > 0 {
		return fmt.Sprint(names)
	}
	return "none"
}
