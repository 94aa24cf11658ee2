package reclaim

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/rpc/listing"
	"github.com/regrow-archive/regrow/internal/rpc/pace"
)

// audit goes through the site's volumes once in AuditEvery. It frees stripes that were never
// committed or whose release was missed, and finds fragments that a node lacks without knowing it.
func (r *Reclaimer) audit(ctx context.Context) error {
	var errs []error
	ids := slices.Collect(maps.Keys(r.Map.Snapshot().Volumes))
	for _, id := range ids {
		if err := pace.Sleep(ctx, r.Cluster().Timing.AuditEvery/time.Duration(len(ids))); err != nil {
			return err
		}
		if v := r.Map.Snapshot().Volumes[id]; v != nil && v.Index(r.Self) >= 0 && len(errs) < 3 {
			if err := r.auditVolume(ctx, v); err != nil {
				errs = append(errs, err)
			}
		}
	}
	return errors.Join(errs...)
}

func (r *Reclaimer) auditVolume(ctx context.Context, v *volume.Volume) error {
	cutoff := time.Now().Add(-r.Cluster().Timing.AbandonAfter)
	q := listing.Query{Volume: v.ID, Holders: r.answering(v, v.Nodes), Needed: v.Positions(r.Self)}
	for q.After != listing.End && q.After.Blob().Time().Before(cutoff) {
		page := r.list.Take(ctx, q)
		var old []stripe.ID
		lacking := make(map[stripe.ID]code.Set)
		for _, s := range page.Stripes {
			if s.ID.Blob().Time().Before(cutoff) {
				old, lacking[s.ID] = append(old, s.ID), page.Reached.Minus(s.Has)
			}
		}
		dead, err := r.Catalog.Settle(ctx, old, cutoff)
		if err != nil {
			return err
		}
		r.freeLater(v.ID, dead)
		for _, id := range dead {
			delete(lacking, id)
		}
		for _, positions := range lacking {
			for p := range positions.All() {
				r.Site.Doubt(v, p)
			}
		}
		q.After = page.Through
	}
	return nil
}
