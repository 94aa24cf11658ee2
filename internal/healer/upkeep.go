package healer

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/placement"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/healer/schedule"
	"github.com/regrow-archive/regrow/internal/meta/catalog"
	"github.com/regrow-archive/regrow/internal/rpc/listing"
	"github.com/regrow-archive/regrow/internal/rpc/pace"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
)

const (
	// Any site may open volumes. They wait their turn, so that usually only one does.
	openingTurn = 400 * time.Millisecond
	// narrowAfter is how long a site must be out before volumes are opened without it.
	narrowAfter  = time.Second
	settlingIn   = 2 * time.Second // while a whole cluster starts, most of it looks down
	pendingFrees = 512
	releasedPage = 2000
	freeLimit    = 5 * time.Second
)

// opener gives the task that keeps enough volumes open for writing.
func (h *leader) opener() func(context.Context) error {
	rng := rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))
	var shortSince time.Time
	return func(ctx context.Context) error {
		c, m, now := h.Cluster(), h.Map.Snapshot(), time.Now()
		h.mu.Lock()
		views, _ := h.views(now)
		h.mu.Unlock()
		wait := time.Duration(h.site) * openingTurn
		if !m.Founded() {
			// A new cluster is laid out on all its nodes, whichever of them have started yet.
			for _, s := range c.Sites {
				views[s.ID] = placement.View{}
			}
		} else if now.Sub(h.began) < settlingIn {
			return nil
		}
		health := placement.NewHealth(c, views)
		if health.Sites() < placement.FullWidth(c) {
			wait += narrowAfter
		}
		n := health.Shortfall(m.Volumes)
		if n == 0 || shortSince.IsZero() {
			shortSince = now
		}
		if n == 0 || now.Sub(shortSince) < wait {
			return nil
		}
		opened := health.Open(m.Volumes, m.NextVolume, n, rng)
		if shortSince = (time.Time{}); len(opened) == 0 {
			return nil
		}
		if !m.Founded() && !h.foundOrWait(ctx) {
			return nil
		}
		h.Log.Info("opening volumes", "count", len(opened), "sites", health.Sites())
		return h.term.Create(ctx, m, opened)
	}
}

// markFull turns writers away from volumes that have had their share, and back when half is freed.
// Each volume is the concern of its first site.
func (h *leader) markFull(ctx context.Context) error {
	share := placement.SlotBytes(h.Cluster())
	updates, ctx := errgroup.WithContext(ctx)
	h.mu.Lock()
	for _, v := range h.Map.Snapshot().Volumes {
		if v.Sites[0] != h.site {
			continue
		}
		size := h.fullest(v).Bytes
		if v.Full && size < share/2 && h.missing(v, time.Time{}).Empty() || !v.Full && size >= share {
			updates.Go(func() error {
				return h.term.Update(ctx, v.ID, func(now *volume.Volume) (*volume.Volume, error) {
					return now.WithFull(!v.Full), nil
				})
			})
		}
	}
	h.mu.Unlock()
	return updates.Wait()
}

// recordTotals is called from two places, and a late write must not undo an earlier one.
func (h *leader) recordTotals(ctx context.Context) error {
	h.recording.Lock()
	defer h.recording.Unlock()
	h.mu.Lock()
	totals := h.totals
	if totals == h.Map.Snapshot().Totals[h.site] {
		h.mu.Unlock()
		return nil
	}
	for _, w := range h.processes() {
		w.receipt = protocol.Receipt{Boot: w.meter.Boot, Offer: report.Offer{Reading: w.meter.Reading, In: totals.Mark()}}
	}
	h.mu.Unlock()
	// They are told first, or a leader that took over just after the write would count their share again.
	h.rollCall(ctx, time.Now(), topology.Node, topology.Gateway)
	return h.term.SetTotals(ctx, totals)
}

// reclaimer gives the task that frees, in this site, the stripes of replaced versions and failed writes.
func (h *leader) reclaimer() func(context.Context) error {
	var cursor catalog.Cursor
	return func(ctx context.Context) error {
		for {
			refs, next, err := h.Catalog.Released(ctx, cursor, time.Now().Add(-h.Cluster().Timing.ReclaimAfter), releasedPage)
			if err != nil {
				return err
			}
			homes := make(map[stripe.ID]volume.ID, len(refs))
			for _, r := range refs {
				homes[r.ID] = r.Volume
			}
			dead, err := h.Catalog.Settle(ctx, slices.Collect(maps.Keys(homes)), time.Time{})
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
				if v := h.Map.Snapshot().Volumes[id]; v != nil {
					frees.Go(func() error { h.free(ctx, v, stripes); return nil })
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
func (h *leader) freeLater(id volume.ID, dead []stripe.ID) {
	if len(dead) == 0 {
		return
	}
	select {
	case h.freeing <- struct{}{}:
		dead = slices.Clone(dead)
		time.AfterFunc(h.Cluster().Timing.ReclaimAfter, func() {
			if v := h.Map.Snapshot().Volumes[id]; v != nil {
				h.free(context.Background(), v, dead)
			}
			<-h.freeing
		})
	default:
	}
}

// free deletes stripes that the catalog has recorded as dead. The audit deals with nodes that miss it.
func (h *leader) free(ctx context.Context, v *volume.Volume, dead []stripe.ID) {
	if len(dead) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, freeLimit)
	defer cancel()
	var wg sync.WaitGroup
	for _, holder := range h.answering(v, v.Destined(h.site)) {
		if n := h.Cluster().Node(holder.Node); n != nil {
			wg.Go(func() {
				q := &protocol.FreeRequest{Slot: v.Slot(holder.Position), Stripes: dead}
				protocol.Free.Call(ctx, h.client, wire.Control, n, q)
			})
		}
	}
	wg.Wait()
}

// answering picks this site's nodes that answer out of a volume's.
func (h *leader) answering(v *volume.Volume, nodes []topology.NodeID) (holders []protocol.Holder) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for p := range v.Positions(h.site).All() {
		if n := h.nodes[nodes[p]]; n != nil && n.state() < schedule.Silent {
			holders = append(holders, protocol.Holder{Position: p, Node: nodes[p]})
		}
	}
	return holders
}

// audit goes through the site's volumes once in AuditEvery. It frees stripes that were never
// committed or whose release was missed, and finds fragments that a node lacks without knowing it.
func (h *leader) audit(ctx context.Context) error {
	var errs []error
	ids := slices.Collect(maps.Keys(h.Map.Snapshot().Volumes))
	for _, id := range ids {
		if err := pace.Sleep(ctx, h.Cluster().Timing.AuditEvery/time.Duration(len(ids))); err != nil {
			return err
		}
		if v := h.Map.Snapshot().Volumes[id]; v != nil && v.Index(h.site) >= 0 && len(errs) < 3 {
			if err := h.auditVolume(ctx, v); err != nil {
				errs = append(errs, err)
			}
		}
	}
	return errors.Join(errs...)
}

func (h *leader) auditVolume(ctx context.Context, v *volume.Volume) error {
	cutoff := time.Now().Add(-h.Cluster().Timing.AbandonAfter)
	q := listing.Query{Volume: v.ID, Holders: h.answering(v, v.Nodes), Needed: v.Positions(h.site)}
	for q.After != listing.End && q.After.Blob().Time().Before(cutoff) {
		page := h.list.Take(ctx, q)
		var old []stripe.ID
		lacking := make(map[stripe.ID]code.Set)
		for _, s := range page.Stripes {
			if s.ID.Blob().Time().Before(cutoff) {
				old, lacking[s.ID] = append(old, s.ID), page.Reached.Minus(s.Has)
			}
		}
		dead, err := h.Catalog.Settle(ctx, old, cutoff)
		if err != nil {
			return err
		}
		h.freeLater(v.ID, dead)
		for _, id := range dead {
			delete(lacking, id)
		}
		for _, positions := range lacking {
			for p := range positions.All() {
				h.suspect(v, p)
			}
		}
		q.After = page.Through
	}
	return nil
}
