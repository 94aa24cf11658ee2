package reclaim

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/stripeio/listing"
)

const (
	mostSuspects = 256 << 10 // any more are found again by the next audit
	perRound     = 8000      // stripes that are examined, and that are erased
	perReview    = 256
)

// suspect is a stripe that seemed not to be alive.
type suspect struct {
	stripe.Ref
	at time.Time
}

// suspect has a stripe examined once the log has been followed up to now. By then a delete would have explained it,
// and its readers have had their time. Repair calls it, so it must not wait for the reprieves' disk.
func (r *Reclaimer) suspect(ref stripe.Ref) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.suspects) < mostSuspects {
		r.suspects = append(r.suspects, suspect{ref, time.Now()})
	}
}

// suspectUnlessHarmless keeps the harmless stripes from crowding out the others, before the keeper drops them. A reprieve outlasts
// the records that explain it, so such a stripe would pass for a lost object.
func (r *Reclaimer) suspectUnlessHarmless(ref stripe.Ref) {
	if !r.Reprieves.harmless(ref) {
		r.suspect(ref)
	}
}

func (r *Reclaimer) ripeSuspects() (refs []stripe.Ref) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for ; len(r.suspects) > 0 && len(refs) < perRound && r.suspects[0].at.Before(r.followed); r.suspects = r.suspects[1:] {
		refs = append(refs, r.suspects[0].Ref)
	}
	return refs
}

// keeper is the one task that changes the quarantine.
type keeper struct {
	*Reclaimer
	*quarantine
	last       progress     // as saved. Grace periods end by this, so a leader that was deposed ends none
	unreviewed []stripe.Ref // while the status warns
	unmappedAt time.Time    // when eraseUnmapped last had work

	beforeLoss func(stripe.ID) bool // as the catalog last said, or nil
}

func (k *keeper) round(ctx context.Context) error {
	strays, unmapped := k.findStrays()
	k.forgetMissed()
	k.forgetMovedAway(k.Map.Snapshot().Volumes, k.Self.Site, strays)
	errs := []error{k.examine(ctx, slices.DeleteFunc(k.ripeSuspects(), k.Reprieves.harmless)), k.appraise(ctx)}
	if k.last.Warns {
		errs = append(errs, k.review(ctx), k.heed(ctx))
	}
	k.weigh()
	if err := k.save(ctx); err != nil {
		return err
	}
	due := k.last.Served - k.Cluster().Timing.Grace
	if k.last.Stopped || k.mayStop() {
		due = math.MinInt64
	}
	select {
	case k.needless <- k.droppable(strays, due):
	default: // the last ones are still being compared, which can take hours
	}
	return errors.Join(append(errs, k.expire(ctx, due), k.eraseUnmapped(ctx, unmapped, due))...)
}

// examine frees the suspects that are left over from a delete or a second attempt, and quarantines the others.
func (k *keeper) examine(ctx context.Context, suspects []stripe.Ref) error {
	discarded, found, err := k.investigate(ctx, suspects)
	if err != nil {
		return err
	}
	if err := k.explain(ctx, found); err != nil {
		return err
	}
	for id, stripes := range found {
		if added := k.add(id, stripes, k.saved().Served); len(added) > 0 {
			k.Log.Warn("quarantining stripes that nothing refers to", "volume", id, "stripes", len(added),
				"first", added[0].ID, "last", added[len(added)-1].ID, "grace", k.Cluster().Timing.Grace)
		}
	}
	_, err = k.erase(ctx, discarded, k.abandoned(), bySilence)
	return err
}

// explain looks in the log for the stripes that could be objects. Those that it names were deleted or given up, and a move has
// kept them or brought them back. They raise no warning, and what only former holders have of them goes with their slots.
// Nor do those that the other sites have freed: this one may have been away for longer than the log remembers.
func (k *keeper) explain(ctx context.Context, found map[volume.ID][]quarantinedStripe) error {
	var ids []stripe.ID
	for _, stripes := range found {
		for _, s := range stripes {
			if s.Whole || s.onlyStrays {
				ids = append(ids, s.ID)
			}
		}
	}
	logged, err := k.searchLog(ctx, ids)
	for id, stripes := range found {
		freed := k.freedElsewhere(ctx, id, slices.DeleteFunc(slices.Clone(stripes), func(s quarantinedStripe) bool {
			return !s.Whole || s.doubted || logged[s.ID] // doubt has asked already
		}))
		for i, s := range stripes {
			stripes[i].Whole = s.Whole && !logged[s.ID] && !freed[s.ID]
		}
		found[id] = slices.DeleteFunc(stripes, func(s quarantinedStripe) bool { return s.onlyStrays && logged[s.ID] })
	}
	return err
}

func (r *Reclaimer) freedElsewhere(ctx context.Context, id volume.ID, stripes []quarantinedStripe) (freed map[stripe.ID]bool) {
	var entries []stripe.Entry
	for _, s := range stripes {
		entries = append(entries, stripe.Entry{ID: s.ID, Length: s.Length})
	}
	if v := r.Map.Snapshot().Volumes[id]; v != nil {
		_, freed = r.hearOthers(ctx, v, entries)
	}
	return freed
}

// review lets go of quarantined stripes that a restore has given an owner, that are gone, or that another healer has explained, a few at a time.
func (k *keeper) review(ctx context.Context) error {
	if len(k.unreviewed) == 0 {
		k.unreviewed = k.stripesSince(math.MaxInt64, mostInSite, k.mostAnswerFor)
	}
	refs := slices.Clone(k.unreviewed[:min(perReview, len(k.unreviewed))])
	k.unreviewed = k.unreviewed[len(refs):]
	refs = slices.DeleteFunc(refs, func(ref stripe.Ref) bool { return !k.mostAnswerFor(ref.Volume) })
	_, found, err := k.investigate(ctx, refs)
	if err != nil {
		return err
	}
	k.forget(slices.DeleteFunc(refs, func(ref stripe.Ref) bool {
		return !k.Reprieves.harmless(ref) && slices.ContainsFunc(found[ref.Volume], func(s quarantinedStripe) bool { return s.ID == ref.ID })
	}))
	return nil
}

// investigate sorts out the stripes that are not alive. It asks the catalog first and the nodes after, so that one
// which was deleted, freed and forgotten meanwhile is not taken for unreferenced.
func (r *Reclaimer) investigate(
	ctx context.Context, refs []stripe.Ref,
) (discarded []stripe.Ref, unreferenced map[volume.ID][]quarantinedStripe, _ error) {
	fates, err := r.Catalog.Fates(ctx, idsOf(refs), r.abandoned())
	if err != nil {
		return nil, nil, err
	}
	silent := make(map[volume.ID][]stripe.ID)
	for _, ref := range refs {
		if fate := fates[ref.ID]; fate == catalog.Discarded {
			discarded = append(discarded, ref)
		} else if fate != catalog.Alive && fate != catalog.Torn {
			silent[ref.Volume] = append(silent[ref.Volume], ref.ID)
		}
	}
	unreferenced = make(map[volume.ID][]quarantinedStripe)
	var mu sync.Mutex
	var lists errgroup.Group
	lists.SetLimit(listsAtOnce)
	for id, ids := range silent {
		lists.Go(func() error {
			found, err := r.find(ctx, id, ids, fates)
			mu.Lock()
			defer mu.Unlock()
			for _, s := range found {
				if fates[s.ID] == catalog.Disowned && !s.Whole && !s.doubted {
					discarded = append(discarded, stripe.Ref{ID: s.ID, Volume: id})
				} else {
					unreferenced[id] = append(unreferenced[id], s)
				}
			}
			return err
		})
	}
	return discarded, unreferenced, lists.Wait()
}

// find gives those of the stripes that some node has, but for any that cannot be judged yet.
func (r *Reclaimer) find(ctx context.Context, id volume.ID, ids []stripe.ID, fates map[stripe.ID]catalog.Fate) (found []quarantinedStripe, _ error) {
	v := r.Map.Snapshot().Volumes[id]
	for slices.SortFunc(ids, stripe.ID.Compare); len(ids) > 0 && v != nil; {
		q := listing.Query{Volume: id, After: before(ids[0]), Limit: firstPage + len(ids)}
		list, places := r.survey(v, &q)
		page, ours := list.Take(ctx, q), v.Positions(r.Self.Site)
		hasStrays := slices.ContainsFunc(r.places(v.ID), func(at place) bool { return !at.heldIn(v) })
		var doubtful []listing.Stripe
		onlyStrays := make(map[stripe.ID]bool)
		for _, s := range page.Stripes {
			if _, asked := slices.BinarySearchFunc(ids, s.ID, stripe.ID.Compare); !asked {
				continue
			}
			held := s.Has.Intersect(ours)
			whole := 2*held.Len() > page.Reached.Intersect(ours).Len()
			if fates[s.ID] == catalog.Unreferenced && (whole || held == s.Has && held.Len() == 1 && !hasStrays) {
				found = append(found, toQuarantine(s, whole))
			} else {
				doubtful, onlyStrays[s.ID] = append(doubtful, s), held.Empty()
			}
		}
		for _, s := range r.doubt(ctx, v, doubtful, places) {
			s.onlyStrays = onlyStrays[s.ID]
			if s.doubted || !s.onlyStrays { // a mere leftover goes with the former holders' slots
				found = append(found, s)
			}
		}
		ids = slices.DeleteFunc(ids, func(id stripe.ID) bool { return id.Compare(page.Through) <= 0 })
	}
	return found, ctx.Err()
}

func toQuarantine(s listing.Stripe, whole bool) quarantinedStripe {
	return quarantinedStripe{ID: s.ID, Bytes: int64(s.Length) * int64(s.Has.Len()), Length: s.Length, Whole: whole}
}

// doubt judges stripes that only a tombstone calls dead, or that only the map says are on few nodes. What was deleted or given up is
// in the log too, which no healer can write, and so has left most of its nodes. One that has not may be of an object that the catalog has lost.
// A later audit finds those that it leaves out.
func (r *Reclaimer) doubt(ctx context.Context, v *volume.Volume, stripes []listing.Stripe, places map[code.Position]place) (judged []quarantinedStripe) {
	copies, err := r.copies(ctx, v, entriesOf(stripes), nil)
	if err != nil {
		return nil
	}
	misfits, err := r.misfits(ctx, v, entriesOf(stripes), copies)
	if err != nil {
		return nil
	}
	intact := make(map[place][]listing.Stripe) // by one of their holders
	for _, s := range stripes {
		held := 2*s.Has.Intersect(v.Everywhere()).Len() > v.Width()
		if (held || onMost(v, copies[s.Entry])) && !r.released.Contains(s.ID) {
			at := places[slices.Collect(s.Has.All())[0]]
			intact[at] = append(intact[at], s)
		} else if !misfits[s.ID] {
			judged = append(judged, toQuarantine(s, false))
		}
	}
	r.mu.Lock()
	unfreed := r.unfreed[v.ID]
	r.mu.Unlock()
	var doubted []listing.Stripe
	for at, stripes := range intact {
		writeOnce, err := r.writeOnceAmong(ctx, at, stripes)
		for _, s := range stripes {
			if writeOnce[s.ID] { // which waits for its reprieve, and has that warning
				judged = append(judged, toQuarantine(s, false))
			} else if err == nil && !unfreed && s.ID.Blob().Time().Before(r.abandoned()) { // or else its release may be yet to come
				doubted = append(doubted, s)
			}
		}
	}
	ids := entryIDs(entriesOf(doubted))
	// A repair can have brought a deleted stripe back to this site, but not to the others. Their holders' word is enough for the
	// warning. To do without it takes their leaders', since a forged map can point at nodes that lack the stripe.
	var everywhere map[stripe.ID]Presence
	if len(ids) > 0 {
		everywhere = r.Site.Inspect(ctx, v, ids)
	}
	onHolders := func(s listing.Stripe) bool { return everywhere[s.ID].unfreed(v) }
	lost, freed := r.hearOthers(ctx, v, entriesOf(slices.DeleteFunc(slices.Clone(doubted), onHolders)))
	for _, s := range doubted {
		if kept := toQuarantine(s, onHolders(s) || lost[s.ID]); kept.Whole || freed[s.ID] {
			kept.doubted = true
			judged = append(judged, kept)
		}
	}
	slices.SortFunc(judged, func(a, b quarantinedStripe) int { return a.ID.Compare(b.ID) })
	return judged
}

func entriesOf(stripes []listing.Stripe) []stripe.Entry {
	entries := make([]stripe.Entry, len(stripes))
	for i, s := range stripes {
		entries[i] = s.Entry
	}
	return entries
}

// unfreed says that most holders have a stripe, and that those who lack it are all in one site, which may lie.
func (p Presence) unfreed(v *volume.Volume) bool {
	oneSite := slices.ContainsFunc(v.Sites, func(site topology.SiteID) bool { return p.Lacking.Minus(v.Positions(site)).Empty() })
	return oneSite && 2*p.Lacking.Union(p.Silent).Len() < len(v.Nodes)
}

// before is the id just before this one.
func before(id stripe.ID) stripe.ID {
	for i := len(id) - 1; i >= 0; i-- {
		id[i]--
		if id[i] != 0xff {
			return id
		}
	}
	return stripe.ID{}
}

func (r *Reclaimer) mostAnswerFor(id volume.ID) bool {
	v := r.Map.Snapshot().Volumes[id]
	return v == nil || 2*len(r.answering(v, v.Nodes)) > v.Positions(r.Self.Site).Len()
}

// weigh stops or starts the erasing.
func (k *keeper) weigh() {
	p := k.saved()
	t, lost := k.tally(p.Accepted), k.whole(p.Accepted, protocol.MostQuarantinedReported)
	waiting := k.Reprieves.awaitingOperator()
	k.mu.Lock()
	stopped := t.unusual(k.stripes-k.verdicts, p.Stopped)
	k.quarantined, k.lost, k.waiting = t, lost, waiting
	k.progress.Stopped, k.progress.Warns = stopped, t.alarming > 0 || waiting > 0
	k.mu.Unlock()
	if stopped && !p.Stopped {
		k.Log.Error("nothing refers to an unusual amount of data, so none of it is erased; see `regrow status`", "stripes", t.alarming)
	} else if !stopped && p.Stopped {
		k.Log.Info("unreferenced data is erased again once its grace period is over")
	}
}

// mayStop says that the appraisals under way could still stop the erasing.
func (k *keeper) mayStop() bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.quarantined.atWorst().unusual(k.stripes-k.verdicts, false)
}

// expire erases the stripes that have been quarantined since due or earlier, unless something refers to them by now.
func (k *keeper) expire(ctx context.Context, due time.Duration) error {
	refs, why := k.stripesSince(min(due, k.last.Accepted-1), perRound, k.mostAnswerFor), byOperator
	if len(refs) == 0 {
		var err error
		if refs, err = k.dueBySilence(ctx, due); err != nil {
			return err
		}
		why = bySilence
	}
	missed, err := k.erase(ctx, refs, k.abandoned(), why)
	if err != nil || len(refs) == 0 {
		return err
	}
	refs = slices.DeleteFunc(refs, func(ref stripe.Ref) bool { return slices.Contains(missed, ref.Volume) })
	k.Log.Info("the grace period of some stripes is over, and those that nothing refers to are erased", "stripes", len(refs))
	k.forget(refs)
	return nil
}

// dueBySilence leaves to an operator what is whole and older than an accepted loss, since the catalog is known to lack such objects.
// It asks the catalog only if there is something to erase by its last answer.
func (k *keeper) dueBySilence(ctx context.Context, due time.Duration) ([]stripe.Ref, error) {
	unheld := func() []stripe.Ref {
		return k.stripesSinceBut(due, perRound, k.mostAnswerFor, func(id stripe.ID) bool { return k.beforeLoss != nil && k.beforeLoss(id) })
	}
	if len(unheld()) == 0 {
		return nil, nil
	}
	beforeLoss, err := k.Catalog.BeforeLoss(ctx)
	if err != nil {
		return nil, err
	}
	k.beforeLoss = beforeLoss
	return unheld(), nil
}
