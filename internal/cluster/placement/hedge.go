package placement

import (
	"cmp"
	"slices"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

// Late is a write that some of its volume's sites have not answered. A site answers for all its nodes at once, so any of those may
// be the slow one, or the site itself.
type Late struct {
	Volume *volume.Volume
	Sites  []topology.SiteID
}

// Suspects are the writes of one stripe that are late together.
type Suspects []Late

// Worthwhile says that another volume may be quicker. If most sites are late, the cause is near the writer or is everywhere.
func (s Suspects) Worthwhile() bool {
	pointless := func(l Late) bool { return len(l.Sites) == 0 || 2*len(l.Sites) > len(l.Volume.Sites) }
	return len(s) > 0 && !slices.ContainsFunc(s, pointless)
}

// Site gives the site that all of them wait for, if they wait for no other.
func (s Suspects) Site() (_ topology.SiteID, sole bool) {
	if len(s) == 0 || len(s[0].Sites) != 1 {
		return 0, false
	}
	return s[0].Sites[0], !slices.ContainsFunc(s, func(l Late) bool { return !slices.Equal(l.Sites, s[0].Sites) })
}

// BlameSite says that several volumes wait for that site, so that its other disks would hardly be quicker.
func (s Suspects) BlameSite() bool {
	_, sole := s.Site()
	return sole && len(s) > 1
}

// Avoid gives the first of some volumes that has fewest of the late sites, and then fewest of the late nodes. It is nil if none
// leaves out anything that may be slow.
func (s Suspects) Avoid(volumes []*volume.Volume) *volume.Volume {
	sites, nodes := make(map[topology.SiteID]bool), make(map[topology.NodeID]bool)
	for _, l := range s {
		for _, site := range l.Sites {
			sites[site] = true
			for p := range l.Volume.Positions(site).All() {
				nodes[l.Volume.Nodes[p]] = true
			}
		}
	}
	var best *volume.Volume
	var leastSites, leastNodes int
	for _, v := range volumes {
		inSites := len(slices.DeleteFunc(slices.Clone(v.Sites), func(id topology.SiteID) bool { return !sites[id] }))
		onNodes := v.Where(func(n topology.NodeID) bool { return nodes[n] }).Len()
		if onNodes == inSites*v.Width() && inSites == len(sites) || inSites > 0 && s.BlameSite() {
			continue
		}
		if best == nil || cmp.Or(inSites-leastSites, onNodes-leastNodes) < 0 {
			best, leastSites, leastNodes = v, inSites, onNodes
		}
	}
	return best
}
