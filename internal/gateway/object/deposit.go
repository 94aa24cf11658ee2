package object

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/regrow-archive/regrow/internal/cluster/health"
	"github.com/regrow-archive/regrow/internal/cluster/placement"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

// deposit stores a segment of the ledgers' log on all holders of a volume but those of one site, which is out. No client's data is
// ever stored so, and no write is acknowledged by it.
func (a *Archive) deposit(ctx context.Context, b *blob, data []byte, runs []stripe.Label) (err error) {
	m := a.Map.Snapshot()
	if err := m.Refusal(); err != nil {
		return err
	}
	failure := fmt.Errorf("%w: no volume for the log lacks only one site", stripe.ErrNoPlacement)
	for _, id := range slices.Backward(slices.Sorted(maps.Keys(m.Volumes))) {
		v := m.Volumes[id]
		if b.without = a.onlySiteOut(v); b.without == nil {
			continue
		}
		if _, err = a.attempt(ctx, b, v, data, runs, 0); err == nil || len(b.tried) == maxAttempts {
			return err
		}
	}
	return errors.Join(failure, err)
}

// onlySiteOut is nil unless the volume would take a segment but for the holders of one site, and can be read without them.
func (a *Archive) onlySiteOut(v *volume.Volume) *topology.SiteID {
	if !v.Open() || !v.Guessed.Empty() || placement.KindOf(v.Shape) != placement.LogKind(a.Cluster()) {
		return nil
	}
	down, _ := a.Sites.Health().Trouble(v)
	down = down.Union(a.found(v, health.Absent))
	for _, site := range v.Sites {
		if out := v.Positions(site); !down.Empty() && down.Minus(out).Empty() && v.Code().Decodable(out) {
			return &site
		}
	}
	return nil
}
