package reclaim

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/etcd/access"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

const (
	releasedPage   = 8000
	freeLimit      = 5 * time.Second
	freesAtOnce    = 16
	leastRewind    = 5 * time.Second
	mostRemembered = 256 << 10   // stripes that the log has named, and that it has not
	lateEntries    = time.Minute // how far a slow clock or a slow commit may put an entry back in the log
	permitTries    = 3           // a node's new permit is known after its next poll
)

// follower frees the stripes that the catalog's log releases. The saved cursor stays before the first page that
// most of some volume's nodes missed, and the follower goes back there now and then. Otherwise those deleted
// stripes would look whole and unreferenced.
type follower struct {
	*Reclaimer
	ahead  catalog.Cursor // of the saved one, after such a page
	missed time.Time
	begun  bool
}

func (f *follower) follow(ctx context.Context) error {
	wait := f.Cluster().Timing.ReclaimAfter
	if f.missed.IsZero() || time.Since(f.missed) > max(wait, leastRewind) {
		f.ahead, f.missed = f.saved().Log, time.Time{}
	}
	if protected, known := f.writeOnceBuckets(); known && !f.begun {
		if f.begun = true; len(protected) > 0 {
			f.ahead = f.ahead.Back(uncopied)
		}
	}
	// The end is fixed here. While clients keep overwriting, a round that chased the present would never reach it.
	through, before := time.Now().Add(-wait), f.Clock.Now().Add(-wait)
	for {
		refs, next, err := f.Catalog.Released(access.Unarchived(ctx), f.ahead, before, releasedPage) // only a hint
		if err != nil {
			return err
		}
		missed, err := f.erase(ctx, refs, time.Time{}, byRecord)
		if err != nil {
			return err
		}
		if len(missed) > 0 && f.missed.IsZero() {
			f.missed = time.Now()
		}
		f.Reprieves.sync() // before the cursor passes their evidence
		done := slices.Equal(next, f.ahead)
		f.ahead = next
		f.mu.Lock()
		for _, id := range missed {
			f.unfreed[id] = true
		}
		if f.missed.IsZero() {
			f.progress.Log = next
		}
		if done {
			f.followed = through
		}
		if done && f.missed.IsZero() {
			clear(f.unfreed)
		}
		f.mu.Unlock()
		if done {
			return nil
		}
	}
}

// noteFreed remembers the stripes that are being erased in a volume, if most of the site's slots of it are moving. A batch that is under
// way may copy them again, and former holders keep those that are released after the swap. The audit must not take that for an object which the catalog has lost.
func (r *Reclaimer) noteFreed(v *volume.Volume, dead []stripe.ID) {
	if 2*r.leftBehind(v).Len() > v.Width() {
		for _, id := range dead {
			r.released.Add(id, struct{}{})
		}
	}
}

// searchLog gives those of some stripes that the log has released, and whose readers have had their time. It may read a
// day's log of their groups, so it is for the rare stripes that could otherwise pass for lost objects, and remembers its answers.
//
// It does not look for a stripe that parts share, since an entry may be for one part of several.
func (r *Reclaimer) searchLog(ctx context.Context, ids []stripe.ID) (map[stripe.ID]bool, error) {
	if len(ids) == 0 {
		return nil, nil
	}
	select {
	case r.searching <- struct{}{}: // a volume's former holders ask about the same ones
		defer func() { <-r.searching }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	logged, before := make(map[stripe.ID]bool), r.Clock.Now().Add(-r.Cluster().Timing.ReclaimAfter)
	var unknown []stripe.ID
	since := before
	for _, id := range ids {
		if r.released.Contains(id) {
			logged[id] = true
			continue
		} else if id.Blob().Shared() {
			continue
		}
		from, searched := r.unlogged.Get(id)
		if !searched {
			from = id.Blob().Time()
		}
		if from.Before(since) {
			since = from
		}
		unknown = append(unknown, id)
	}
	named, err := r.Catalog.ReleasedAmong(ctx, unknown, since.Add(-lateEntries), before)
	if err != nil {
		return nil, err
	}
	for _, id := range unknown {
		if named[id] {
			logged[id] = true
			r.released.Add(id, struct{}{})
		} else {
			r.unlogged.Add(id, before)
		}
	}
	return logged, nil
}

// leftBehind gives the site's positions that are moving, or whose former holders have yet to drop them.
func (r *Reclaimer) leftBehind(v *volume.Volume) (positions code.Set) {
	if in := v.IntentOf(r.Self.Site); in != nil {
		for _, m := range in.Moves {
			positions = positions.With(m.Position)
		}
	}
	for _, former := range v.Former {
		is := func(u protocol.SlotUsage) bool { return u.Slot == v.Slot(former.Position) }
		if v.Positions(r.Self.Site).Has(former.Position) && slices.ContainsFunc(r.Site.Slots(former.Node), is) {
			positions = positions.With(former.Position)
		}
	}
	return positions
}

// erase has the catalog record the stripes as dead, and frees those of which it does. It gives the volumes in
// which most nodes missed that, or a stripe may not be buried yet. The audit finds what a few nodes are left with.
func (r *Reclaimer) erase(
	ctx context.Context, refs []stripe.Ref, spareRenewedAfter time.Time, why evidence,
) (missed []volume.ID, _ error) {
	for try := 1; len(refs) > 0; try++ {
		outcomes, err := r.eraseOnce(ctx, refs, spareRenewedAfter, why)
		if err != nil {
			return nil, err
		}
		again := func(id volume.ID) bool { return outcomes[id].refused && try < permitTries }
		for id, o := range outcomes {
			if (!o.byMost || o.spared) && !again(id) {
				missed = append(missed, id)
			}
		}
		refs = slices.DeleteFunc(slices.Clone(refs), func(ref stripe.Ref) bool { return !again(ref.Volume) })
	}
	return missed, nil
}

// freeing is what became of some stripes on a volume's nodes in this site.
type freeing struct {
	byMost  bool
	byAll   bool
	refused bool // by some, for an outdated permit
	spared  bool // some may not be buried yet
}

type permits = map[topology.NodeID]protocol.Permit

var errOutdated = errors.New("the node has started again, or a restore has looked at it")

func (r *Reclaimer) eraseOnce(
	ctx context.Context, refs []stripe.Ref, spareRenewedAfter time.Time, why evidence,
) (map[volume.ID]freeing, error) {
	before, outcomes := r.Site.Permits(), make(map[volume.ID]freeing)
	homes := make(map[stripe.ID][]volume.ID, len(refs)) // several only for a forged stripe
	for _, ref := range refs {
		homes[ref.ID] = append(homes[ref.ID], ref.Volume)
	}
	dead, spared, err := r.settle(ctx, slices.Collect(maps.Keys(homes)), spareRenewedAfter, why)
	if err != nil {
		return nil, err
	}
	byVolume := make(map[volume.ID][]stripe.ID)
	for _, id := range dead {
		for _, home := range homes[id] {
			byVolume[home] = append(byVolume[home], id)
		}
	}
	var mu sync.Mutex
	var frees errgroup.Group
	frees.SetLimit(freesAtOnce)
	for id, stripes := range byVolume {
		frees.Go(func() error {
			if v := r.Map.Snapshot().Volumes[id]; v != nil && v.Touches(r.Self.Site) {
				v = v.SeenBy(r.Self.Site)
				r.noteFreed(v, stripes)
				r.noteMissed(v)
				outcome := r.free(ctx, v, stripes, before, why)
				mu.Lock()
				defer mu.Unlock()
				outcomes[id] = outcome
			} else if r.leftOut(id) {
				r.freeUnmapped(ctx, id, stripes, before, why)
			}
			return nil
		})
	}
	err = frees.Wait()
	for _, id := range spared {
		for _, home := range homes[id] {
			outcome := outcomes[home]
			outcome.spared = true
			outcomes[home] = outcome
		}
	}
	return outcomes, err
}

// settle is the catalog's, on the word of a catalog that is not behind the nodes.
func (r *Reclaimer) settle(ctx context.Context, ids []stripe.ID, spareRenewedAfter time.Time, why evidence) (dead, spared []stripe.ID, _ error) {
	confirm, settle := r.Begin(), r.Catalog.SettleToErase
	if why == byReprieve {
		settle = r.Catalog.SettleAgainToErase
	}
	dead, spared, err := settle(ctx, ids, spareRenewedAfter)
	if err == nil && len(dead) > 0 {
		err = confirm(ctx)
	}
	if err != nil {
		return nil, nil, err
	}
	return dead, spared, nil
}

// free deletes dead stripes, but for the reprieved. The permits are from before the metadata said that they may go.
func (r *Reclaimer) free(ctx context.Context, v *volume.Volume, dead []stripe.ID, before permits, why evidence) freeing {
	r.Site.Freeing(v.ID, dead)
	defer r.Site.Freeing(v.ID, dead) // for a job that lists meanwhile
	var done atomic.Int32
	var refused atomic.Bool
	var wg sync.WaitGroup
	for stray, found := range r.sparedStrays() {
		if found.lacks && stray.slot.Volume == v.ID { // one that misses this has its reprieve begun again
			wg.Go(func() { r.freeAt(ctx, stray, dead, before, why) })
		}
	}
	if in := v.IntentOf(r.Self.Site); in != nil && 2*r.leftBehind(v).Len() > v.Width() { // or the move would bring them back whole
		for _, m := range in.Moves {
			if from := v.Nodes[m.Position]; r.Site.Answers(from) {
				wg.Go(func() { r.freeAt(ctx, place{from, v.Slot(m.Position)}, dead, before, why) })
			}
		}
	}
	for _, holder := range r.answering(v, v.Destined(r.Self.Site)) {
		wg.Go(func() {
			if err := r.freeAt(ctx, place{holder.Node, v.Slot(holder.Position)}, dead, before, why); err == nil {
				done.Add(1)
			} else if errors.Is(err, errOutdated) {
				refused.Store(true)
			}
		})
	}
	wg.Wait()
	outcome := freeing{byMost: 2*int(done.Load()) > v.Width(), byAll: int(done.Load()) == v.Width(), refused: refused.Load()}
	if outcome.byMost && r.Freed != nil {
		r.Freed(ctx, v, dead)
	}
	return outcome
}

func (r *Reclaimer) freeAt(ctx context.Context, at place, dead []stripe.ID, before permits, why evidence) error {
	dead, unsorted := r.unreprieved(ctx, at, dead, why)
	ctx, cancel := context.WithTimeout(ctx, freeLimit)
	defer cancel()
	q := &protocol.FreeRequest{Slot: at.slot, Stripes: dead, Permit: before[at.node]}
	answer, err := r.order(ctx, at.node, q)
	if err == nil && answer.Outdated {
		err = errOutdated
	}
	return errors.Join(unsorted, err)
}
