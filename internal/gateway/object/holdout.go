package object

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/placement"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

const askHoldoutAfter, askHoldoutEvery = 500 * time.Millisecond, 200 * time.Millisecond

var errHeldUp = errors.New("was given up, since one site is late, or none of its nodes answers the gateway there")

// holdout watches an attempt for the last of its sites. One that is only busy is worth waiting for, and only its gateway can tell.
type holdout struct {
	v *volume.Volume

	mu      sync.Mutex
	awaited []topology.SiteID
}

func newHoldout(v *volume.Volume) *holdout { return &holdout{v: v, awaited: slices.Clone(v.Sites)} }

// watchHoldout gives a context that ends if that site is late or its nodes do not answer, and the stripe can go round it.
func (a *Archive) watchHoldout(ctx context.Context, b *blob, h *holdout) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	v, began := h.v, time.Now()
	timer := time.AfterFunc(askHoldoutAfter, func() {
		for ; a.mayDetour(b.ledgersFile()) && ctx.Err() == nil; pace.Sleep(ctx, askHoldoutEvery) {
			site, alone := h.last()
			if !alone || !a.outwaited(site, began) && !a.Sites.Unanswering(ctx, site, nodesAt(v, v.Positions(site))) {
				continue
			}
			if a.Sites.Health().For(placement.KindOf(v.Shape)).Without(site) != nil {
				cancel(unanswered{site, fmt.Errorf("volume %d %w", v.ID, errHeldUp)})
			}
		}
	})
	return ctx, func() {
		timer.Stop()
		cancel(nil)
	}
}

// outwaited says that new writes go round a site, and that this one has waited for it as long as for one whose nodes do not answer.
func (a *Archive) outwaited(site topology.SiteID, began time.Time) bool {
	late, avoided := a.Sites.Health().Avoided()
	return avoided && late == site && time.Since(began) >= 2*a.Sites.Peers().ProbeLimit(time.Now())
}

func (h *holdout) answered(site topology.SiteID) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.awaited = slices.DeleteFunc(h.awaited, func(s topology.SiteID) bool { return s == site })
}

func (h *holdout) late() placement.Late {
	h.mu.Lock()
	defer h.mu.Unlock()
	return placement.Late{Volume: h.v, Sites: slices.Clone(h.awaited)}
}

func (h *holdout) last() (_ topology.SiteID, alone bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.awaited) != 1 {
		return 0, false
	}
	return h.awaited[0], true
}
