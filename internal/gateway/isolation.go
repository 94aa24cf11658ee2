package gateway

import (
	"fmt"
	"slices"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/etcd/etcdclient"
)

// connected is nil unless this gateway is on the losing side of a partition. It takes two signs: a catalog without a leader may
// only be electing one, which is worth waiting for, and with a leader some reads need no other site's gateway.
func (g *Gateway) connected() error {
	sites, health, reached := g.Cluster().LiveSites(), g.relay.Health(), 0
	for _, site := range sites {
		if health.Reaches(site.ID) {
			reached++
		}
	}
	if 2*reached > len(sites) || slices.ContainsFunc(g.Groups[1:], (*etcdclient.Conn).Led) {
		return nil
	}
	return fmt.Errorf("%w: this site is cut off from the others; try a gateway of another", catalog.ErrUnavailable)
}
