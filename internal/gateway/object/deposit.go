package object

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/health"
	"github.com/regrow-archive/regrow/internal/cluster/placement"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

// deposit stores a segment of the ledgers' log on those holders of a volume that can take it, while too few sites can for it to be
// stored on all. No client's data is ever stored so, and no write is acknowledged by it.
func (a *Archive) deposit(ctx context.Context, b *blob, data []byte, runs []stripe.Label) error {
	m, kind := a.Map.Snapshot(), placement.LogKind(a.Cluster())
	if err := m.Refusal(); err != nil {
		return err
	} else if !wantsDeposit(a.Sites.Health(), kind) {
		return errors.New("enough sites can store the segment, once they have room")
	}
	var fit []*volume.Volume
	down := make(map[volume.ID]code.Set)
	for id, v := range m.Volumes {
		unreached, _ := a.Sites.Health().Trouble(v)
		down[id] = unreached.Union(a.Sites.Health().Spent(v)).Union(a.found(v, health.Absent))
		if v.Open() && v.Guessed.Empty() && placement.KindOf(v.Shape) == kind && takesDeposit(v, down[id]) {
			fit = append(fit, v)
		}
	}
	slices.SortFunc(fit, func(x, y *volume.Volume) int {
		return cmp.Or(down[x.ID].Len()-down[y.ID].Len(), cmp.Compare(y.ID, x.ID))
	})
	err := fmt.Errorf("%w: too many holders of each volume for the log are down", stripe.ErrNoPlacement)
	for _, v := range fit[:min(len(fit), maxAttempts)] {
		b.without = down[v.ID]
		if _, err = a.attempt(ctx, b, v, data, runs, 0); err == nil {
			break
		}
	}
	return err
}

// wantsDeposit says that a site keeps segments from being stored. If the archive as a whole is too full for them, a deposit and its
// repair would take the last room, which is needed to tidy the log.
func wantsDeposit(h *placement.Health, kind placement.Kind) bool {
	return h.ForTidying(kind).Refusal() != nil || h.ForLog().Refusal() != nil && len(h.Roomy()) > 1
}

// takesDeposit says that the holders which are not down are enough to read a stripe, and are not all in one site.
func takesDeposit(v *volume.Volume, down code.Set) bool {
	up := slices.DeleteFunc(slices.Clone(v.Sites), func(s topology.SiteID) bool { return v.Positions(s).Minus(down).Empty() })
	return len(up) > 1 && v.Code().Decodable(down)
}
