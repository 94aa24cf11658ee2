package volume

import "github.com/regrow-archive/regrow/internal/cluster/topology"

// CountIn says in how many volumes a site has a share, or is getting one.
func CountIn(volumes map[ID]*Volume, site topology.SiteID) (n int) {
	for _, v := range volumes {
		if v.Touches(site) {
			n++
		}
	}
	return n
}
