package gateway

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/gateway/object"
	"github.com/regrow-archive/regrow/internal/healer/reclaim"
	"github.com/regrow-archive/regrow/internal/meta/catalog"
	"github.com/regrow-archive/regrow/internal/rpc/pace"
)

const upgradeLookEvery = 2 * time.Second

// witness is the catalog's Witness.
type witness struct {
	*object.Archive
	unwanted atomic.Bool
}

func (w *witness) Wanted() bool { return !w.unwanted.Load() }

func (w *witness) WriteVerdicts(ctx context.Context, group stripe.Group, encoded []byte) error {
	return w.Archive.WriteVerdicts(ctx, group, stripe.Label{Part: catalog.VerdictPart}, encoded)
}

// awaitUpgrade keeps verdicts off while a site that can be reached is led by a healer of 0.1.0.
func (g *Gateway) awaitUpgrade(ctx context.Context) {
	pace.Every(ctx, upgradeLookEvery, func() {
		unwanted := false
		for _, site := range g.Cluster().Sites {
			knows, err := reclaim.KnowsVerdicts(ctx, g.Groups[0].Client, site.ID)
			if err != nil {
				return
			}
			unwanted = unwanted || !knows && g.relay.Health().Reaches(site.ID)
		}
		if g.witness.unwanted.Swap(unwanted) != unwanted {
			g.Log.Info("verdicts are stored only while every site's healer knows them", "stored", !unwanted)
		}
	})
}
