package gateway

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/gateway/object"
	"github.com/regrow-archive/regrow/internal/healer/reclaim"
	"github.com/regrow-archive/regrow/internal/meta/catalog"
)

const (
	upgradeLookEvery = 2 * time.Second
	firstLookLimit   = time.Second
	allReachedBy     = 10 * time.Second // after a start. Until then a site that has not answered may be there all the same
)

// witness is the catalog's Witness.
type witness struct {
	*object.Archive
	unwanted atomic.Bool
	looked   chan struct{} // is closed once unwanted has been found out
}

// Wanted says yes in doubt: a needless verdict costs a warning, and a missing one may cost a delete.
func (w *witness) Wanted() bool {
	select {
	case <-w.looked:
	case <-time.After(firstLookLimit):
	}
	return !w.unwanted.Load()
}

func (w *witness) WriteVerdicts(ctx context.Context, group stripe.Group, encoded []byte) error {
	return w.Archive.WriteVerdicts(ctx, group, stripe.Label{Part: catalog.VerdictPart}, encoded)
}

// awaitUpgrade keeps verdicts off while a site that can be reached is led by a healer of 0.1.0.
func (g *Gateway) awaitUpgrade(ctx context.Context) {
	began, looked := time.Now(), sync.OnceFunc(func() { close(g.witness.looked) })
	pace.Every(ctx, upgradeLookEvery, func() {
		unwanted := false
		for _, site := range g.Cluster().Sites {
			knows, err := reclaim.KnowsVerdicts(ctx, g.Groups[0].Client, site.ID)
			if err != nil {
				return
			}
			unwanted = unwanted || !knows && (g.relay.Health().Reaches(site.ID) || time.Since(began) < allReachedBy)
		}
		if g.witness.unwanted.Swap(unwanted) != unwanted {
			g.Log.Info("verdicts are stored only while every site's healer knows them", "stored", !unwanted)
		}
		looked()
	})
}
