package admin

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/rpc/pki"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
)

const (
	renewalLimit = 10 * time.Second
	askAgain     = 200 * time.Millisecond
)

// OfferCertificates leaves each process's certificates, as this folder has them, with its site's healers. It waits a little for the
// processes to take them, and names those that have not.
func (c *Client) OfferCertificates(ctx context.Context) (waiting []string) {
	cluster, lacking := c.Cluster(), map[string]bool{}
	bySite := make([]map[string]pki.Renewal, len(cluster.Sites))
	for _, site := range cluster.LiveSites() {
		bySite[site.ID] = map[string]pki.Renewal{}
	}
	for _, p := range cluster.Processes() {
		if renewals := bySite[p.Site]; renewals != nil {
			renewals[p.Name], lacking[p.Name] = pki.RenewalOf(c.keys, p.Name), true
		}
	}
	ctx, cancel := context.WithTimeout(ctx, renewalLimit)
	defer cancel()
	var mu sync.Mutex
	var wg sync.WaitGroup
	for _, site := range cluster.LiveSites() {
		for _, healer := range site.Healers {
			wg.Go(func() {
				for renewals := maps.Clone(bySite[site.ID]); len(renewals) > 0; {
					taken, err := protocol.OfferRenewals.Call(ctx, c.clients[site.ID], wire.Control, healer, &renewals)
					if err != nil {
						return
					}
					mu.Lock()
					for _, name := range *taken {
						delete(lacking, name)
					}
					maps.DeleteFunc(renewals, func(name string, _ pki.Renewal) bool { return !lacking[name] })
					mu.Unlock()
					if len(renewals) > 0 && pace.Sleep(ctx, askAgain) != nil {
						return
					}
				}
			})
		}
	}
	wg.Wait()
	return slices.Sorted(maps.Keys(lacking))
}
