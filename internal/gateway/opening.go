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
	rng     *rand.Rand
	pace    *rate.Limiter
	detours chan wantedDetours
}

type wantedDetours struct {
	kind  placement.Kind
	round []topology.SiteID // none for the usual volumes
}

func (g *Gateway) newOpener() *opener {
	o := &opener{g, g.Seed.For("placement").Rand(), rate.NewLimiter(rate.Every(openingPause), openingsInARow), make(chan wantedDetours)}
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

// wantDetours returns at once. Writes ask again for as long as they wait.
func (o *opener) wantDetours(kind placement.Kind, round []topology.SiteID) {
	select {
	case o.detours <- wantedDetours{kind, round}:
	default:
	}
}

func (o *opener) run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case want := <-o.detours:
			m := o.Map.Snapshot()
			opened := o.relay.Health().For(want.kind).OpenDetours(want.round, m.Volumes, m.NextVolume, o.rng)
			if len(want.round) == 0 {
				_, _ = o.serve(ctx, &protocol.OpenRequest{Kind: want.kind}) // the write asks again
			} else if len(opened) > 0 {
				err := o.create(ctx, m, opened)
				o.Log.Warn("no volume takes writes, so this gateway opens some that each leave out a site", "error", err)
			}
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
