package gateway

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/base/random"
	"github.com/regrow-archive/regrow/internal/cluster/placement"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/clustermap"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

// Of two openings at once, one is void. So a healer that could ask without pause would keep any detour from being opened.
const (
	openingsInARow = 16
	openingPause   = time.Second
)

// opener lays out and opens volumes. They lie in every site, so a healer only says when.
type opener struct {
	*Gateway
	rng    *rand.Rand
	pace   *rate.Limiter
	wanted chan func(context.Context) // openings that writes wait for
}

func (g *Gateway) newOpener() *opener {
	o := &opener{g, g.Seed.For("placement").Rand(), rate.NewLimiter(rate.Every(openingPause), openingsInARow), make(chan func(context.Context))}
	protocol.Open.Handle(g.server, o.serve)
	return o
}

func (o *opener) serve(ctx context.Context, q *protocol.OpenRequest) (_ *bool, err error) {
	m := o.Map.Snapshot()
	if m.Revision < q.Revision {
		if m, err = o.Map.Sync(ctx); err != nil {
			return nil, err
		}
	}
	if !slices.Contains(placement.Kinds(o.Cluster()), q.Kind) {
		return new(false), nil
	}
	opened := o.relay.Health().For(q.Kind).TopUp(m.Volumes, m.NextVolume, o.rng)
	if len(opened) > 0 && !o.pace.Allow() {
		return nil, errors.New("this gateway has opened volumes too often")
	}
	return new(len(opened) > 0), o.create(ctx, m, opened)
}

// wantDetours has volumes opened that each leave out one of some sites, or the usual ones if it is given none.
func (o *opener) wantDetours(kind placement.Kind, round []topology.SiteID) {
	o.want(func(ctx context.Context) {
		m := o.Map.Snapshot()
		opened := o.relay.Health().For(kind).OpenDetours(round, m.Volumes, m.NextVolume, o.rng)
		if len(round) == 0 {
			_, _ = o.serve(ctx, &protocol.OpenRequest{Kind: kind}) // the write asks again
		} else if len(opened) > 0 {
			err := o.create(ctx, m, opened)
			o.Log.Warn("writes are held up, so this gateway opens volumes that each leave out a site", "error", err)
		}
	})
}

func (o *opener) wantTwoSites() {
	o.want(func(ctx context.Context) {
		m := o.Map.Snapshot()
		if err := o.create(ctx, m, o.relay.Health().OpenInTwoSites(m.Volumes, m.NextVolume, o.rng)); err != nil {
			o.Log.Warn("cannot open volumes for the ledgers' log in the two sites that are left", "error", err)
		}
	})
}

// want returns at once, and does nothing if another opening is under way. Writes ask again for as long as they wait.
func (o *opener) want(opening func(context.Context)) {
	select {
	case o.wanted <- opening:
	default:
	}
}

func (o *opener) run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case opening := <-o.wanted:
			opening(ctx)
			pace.Sleep(ctx, random.Duration(o.rng, openingPause/2))
		}
	}
}

func (o *opener) create(ctx context.Context, from *clustermap.Snapshot, volumes []*volume.Volume) error {
	if len(volumes) == 0 {
		return nil
	}
	o.Log.Info("opening volumes", "count", len(volumes), "shape", volumes[0].Shape)
	return o.Map.Create(ctx, from, volumes)
}
