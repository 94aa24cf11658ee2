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
	return spread(fit, down, func(v *volume.Volume) error {
		b.without = down[v.ID]
		_, err := a.attempt(ctx, b, v, data, runs, 0)
		return err
	})
}

// spread stores a deposit on the volume with the most holders up that takes it. The holders that were down pass for witnesses once they are
// back, though they lack it. So whole copies go to further volumes, until they are on as many nodes as any other segment, or on all
// that are up. A coded deposit is on more nodes than may be lost in any case, so census.HiddenSegments finds its traces.
func spread(fit []*volume.Volume, down map[volume.ID]code.Set, store func(*volume.Volume) error) error {
	lacking := make(map[topology.NodeID]bool)
	for _, v := range fit {
		for p := range v.Everywhere().Minus(down[v.ID]).All() {
			lacking[v.Nodes[p]] = true
		}
	}
	gain := func(v *volume.Volume) code.Set {
		return v.Where(func(n topology.NodeID) bool { return lacking[n] }).Minus(down[v.ID])
	}
	untried, holders := slices.Clone(fit), 0
	failure := fmt.Errorf("%w: too many holders of each volume for the log are down", stripe.ErrNoPlacement)
	for range min(len(fit), maxAttempts) {
		v := slices.MaxFunc(untried, func(x, y *volume.Volume) int { return gain(x).Len() - gain(y).Len() })
		if gain(v).Empty() {
			break
		}
		untried = slices.DeleteFunc(untried, func(other *volume.Volume) bool { return other == v })
		if err := store(v); err != nil {
			failure = err
			continue
		}
		for p := range gain(v).All() {
			delete(lacking, v.Nodes[p])
			holders++
		}
		if !v.Shape.Whole() || holders >= len(v.Nodes) || len(lacking) == 0 {
			return nil
		}
	}
	return failure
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
