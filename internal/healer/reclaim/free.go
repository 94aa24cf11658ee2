package reclaim

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/meta/catalog"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
)

const (
	pendingFrees = 512
	releasedPage = 2000
	freeLimit    = 5 * time.Second
)

// follower gives the task that frees, in this site, the stripes of replaced versions and failed writes.
func (r *Reclaimer) follower() func(context.Context) error {
	var cursor catalog.Cursor
	return func(ctx context.Context) error {
		for {
			refs, next, err := r.Catalog.Released(ctx, cursor, time.Now().Add(-r.Cluster().Timing.ReclaimAfter), releasedPage)
			if err != nil {
				return err
			}
			homes := make(map[stripe.ID]volume.ID, len(refs))
			for _, ref := range refs {
				homes[ref.ID] = ref.Volume
			}
			dead, err := r.Catalog.Settle(ctx, slices.Collect(maps.Keys(homes)), time.Time{})
			if err != nil {
				return err
			}
			byVolume := make(map[volume.ID][]stripe.ID)
			for _, id := range dead {
				byVolume[homes[id]] = append(byVolume[homes[id]], id)
			}
			var frees errgroup.Group
			frees.SetLimit(16)
			for id, stripes := range byVolume {
				if v := r.Map.Snapshot().Volumes[id]; v != nil {
					frees.Go(func() error { r.free(ctx, v, stripes); return nil })
				}
			}
			frees.Wait()
			if cursor = next; len(refs) == 0 {
				return nil
			}
		}
	}
}

// freeLater is for stripes that were found dead by chance, and may have been replaced a moment ago
// under a reader. If too many are waiting, the next audit finds them again.
func (r *Reclaimer) freeLater(id volume.ID, dead []stripe.ID) {
	if len(dead) == 0 {
		return
	}
	select {
	case r.freeing <- struct{}{}:
		dead = slices.Clone(dead)
		time.AfterFunc(r.Cluster().Timing.ReclaimAfter, func() {
			if v := r.Map.Snapshot().Volumes[id]; v != nil {
				r.free(context.Background(), v, dead)
			}
			<-r.freeing
		})
	default:
	}
}

// free deletes stripes that the catalog has recorded as dead. The audit deals with nodes that miss it.
func (r *Reclaimer) free(ctx context.Context, v *volume.Volume, dead []stripe.ID) {
	if len(dead) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, freeLimit)
	defer cancel()
	var wg sync.WaitGroup
	for _, holder := range r.answering(v, v.Destined(r.Self)) {
		if n := r.Cluster().Node(holder.Node); n != nil {
			wg.Go(func() {
				q := &protocol.FreeRequest{Slot: v.Slot(holder.Position), Stripes: dead}
				protocol.Free.Call(ctx, r.Client, wire.Control, n, q)
			})
		}
	}
	wg.Wait()
}
