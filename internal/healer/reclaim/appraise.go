package reclaim

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/stripeio/listing"
)

// An appraisal counts the stripes of a quarantined slot that could be of lost objects. A restore of the map forgets all moves, so
// most such slots are only spare copies of what is alive, or has been deleted since. It decides on the alarm, and erases nothing.
type appraisal struct {
	alarming int64 // so far, or by the last pass
	done     bool  // some pass has ended
	due      time.Time

	// Of the pass under way:
	after         stripe.ID
	listed, found int64
}

// add takes in a page. A slot that alarms is gone through again after the rest, since deletes and restores may explain it by then.
func (a *appraisal) add(listed, found int, through stripe.ID, now time.Time, rest time.Duration) {
	a.after, a.listed, a.found, a.due = through, a.listed+int64(listed), a.found+int64(found), now
	if a.listed > mostInSite { // its list may never end
		a.after, a.found = listing.End, a.listed
	}
	a.alarming = max(a.alarming, a.found)
	if a.after == listing.End {
		*a = appraisal{alarming: a.found, done: true, due: now.Add(rest)}
	}
}

// appraised is a slot's appraisal, with its place.
type appraised struct {
	place
	*appraisal
}

// toAppraise gives the slots that are due, those that have waited longest first. Until its first pass has ended, a slot counts in
// full if the alarm is on, so that no new leader ends that, or if it came at overdue or earlier, so that it holds nothing up in silence.
func (q *quarantine) toAppraise(stopped bool, overdue time.Duration, now time.Time) (due []appraised) {
	for id, rec := range q.volumes {
		for i := range rec.Slots {
			s := &rec.Slots[i]
			s.appraisal = cmp.Or(s.appraisal, new(appraisal))
			if !s.appraisal.done && (stopped || s.Since <= overdue) {
				s.appraisal.alarming = s.Stripes
			}
			if a := s.appraisal; (!a.done || a.alarming > 0) && !a.due.After(now) {
				due = append(due, appraised{place{s.Node, volume.Slot{Volume: id, Position: s.Position}}, a})
			}
		}
	}
	slices.SortFunc(due, func(a, b appraised) int { return a.due.Compare(b.due) })
	return due
}

// unappraised counts the stripes that may yet turn out to alarm.
func (rec quarantinedSlot) unappraised() int64 {
	if rec.appraisal == nil || rec.appraisal.done {
		return 0
	}
	return rec.Stripes - rec.alarming()
}

func (rec quarantinedSlot) alarming() int64 {
	if rec.appraisal == nil {
		return rec.Stripes
	}
	return min(rec.appraisal.alarming, rec.Stripes)
}

// appraise goes through a page each of a few slots.
func (k *keeper) appraise(ctx context.Context) error {
	p := k.saved()
	due := k.toAppraise(p.Stopped, p.Served-k.Cluster().Timing.Grace, time.Now())
	due = slices.DeleteFunc(due, func(s appraised) bool { return !k.Site.Answers(s.node) })
	k.mu.Lock()
	followed := !k.followed.IsZero()
	k.mu.Unlock()
	if !followed { // the catalog may not be open yet
		return nil
	}
	var pages errgroup.Group
	for _, s := range due[:min(len(due), listsAtOnce)] {
		s.due = time.Now() // one that fails goes to the back too
		pages.Go(func() error { return k.appraisePage(ctx, s) })
	}
	return pages.Wait()
}

func (r *Reclaimer) appraisePage(ctx context.Context, s appraised) error {
	v := r.Map.Snapshot().Volumes[s.slot.Volume]
	page := r.list.OfSlot(s.slot).Take(ctx, listing.Query{
		After: s.after, Limit: perRound / listsAtOnce, Holders: []protocol.Holder{{Node: s.node}}, Needed: code.SetOf(0),
	})
	if page.Reached.Empty() {
		return errors.New("a quarantined slot cannot be listed")
	}
	stripes := slices.DeleteFunc(entriesOf(page.Stripes), func(e stripe.Entry) bool { return e.ID.Reserved() })
	fates, err := r.Catalog.Fates(ctx, entryIDs(stripes), r.abandoned())
	if err != nil {
		return err
	}
	stripes = slices.DeleteFunc(stripes, func(e stripe.Entry) bool { return fates[e.ID] == catalog.Alive })
	if v != nil {
		_, freed := r.hearOthers(ctx, v, stripes)
		stripes = slices.DeleteFunc(stripes, func(e stripe.Entry) bool { return freed[e.ID] })
	}
	now, wait := r.Clock.Now(), r.Cluster().Timing.ReclaimAfter
	soonFreed, err := r.Catalog.ReleasedAmong(ctx, entryIDs(stripes), now.Add(-wait-lateEntries), now.Add(lateEntries))
	if err != nil {
		return err
	}
	stripes = slices.DeleteFunc(stripes, func(e stripe.Entry) bool { return soonFreed[e.ID] })
	s.add(len(page.Stripes), len(stripes), page.Through, time.Now(), max(wait, leastRewind))
	return nil
}
