package grey

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

// Virtual machines on crowded hosts were seen to fare about so. See journal/where-the-time-goes.md.
const (
	starvedOneIn              = 5
	starvedSpell              = 10 * time.Second
	leastStopped, mostStopped = 0.3, 0.8 // of a starved process's time
)

// manyStarved starves a fifth of all nodes and gateways at any time, in stops that last p.by on average. Clients stay with those
// gateways, since no load balancer could follow.
func (p place) manyStarved() fault {
	return fault{wander: func(ctx context.Context, f Faults, seed uint64) error {
		var groups errgroup.Group
		for _, role := range []topology.Role{topology.Node, topology.Gateway} {
			all, draw := p.all(role), rand.New(rand.NewPCG(seed, 0))
			draw.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
			for group := range slices.Chunk(all, starvedOneIn) {
				own := rand.New(rand.NewPCG(draw.Uint64(), 0))
				groups.Go(func() error { return starveInTurn(ctx, f, group, p.by, own) })
			}
		}
		return groups.Wait()
	}}
}

// starveInTurn starves one of a group after another, until ctx ends.
func starveInTurn(ctx context.Context, f Faults, group []*topology.Process, stop time.Duration, draw *rand.Rand) (err error) {
	times := func(d time.Duration, factor float64) time.Duration { return time.Duration(float64(d) * factor) }
	for spell := times(starvedSpell, draw.Float64()); err == nil && ctx.Err() == nil; spell = starvedSpell {
		name, share := group[draw.IntN(len(group))].Name, leastStopped+(mostStopped-leastStopped)*draw.Float64()
		for end := time.Now().Add(spell); err == nil && ctx.Err() == nil && time.Now().Before(end); {
			stopped := times(stop, 0.2+1.6*draw.Float64())
			if err = f.Pause(name); err == nil {
				_ = pace.Sleep(ctx, stopped) // the loops see ctx end
			}
			err = errors.Join(err, f.Resume(name))
			_ = pace.Sleep(ctx, times(stopped, (1-share)/share))
		}
	}
	return err
}
