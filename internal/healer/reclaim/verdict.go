package reclaim

import (
	"context"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/stripeio/listing"
)

const (
	mostLeftovers = 1 << 20 // any more hold verdicts back as whole stripes do
	leastPile     = 100_000 // stripes of verdicts that are worth a warning
)

// horizon is the time before which a site has nothing that a restore could take for an object although no key has it.
// Once the backups cover a verdict, it is needed only against such a write, which is older than itself. So each pass of the
// audit finds a horizon, and the next frees the verdicts before it. That takes no record of keys.
//
// Times are the cluster's, in Unix milliseconds. The zero value frees nothing. It is saved with the audit's progress.
type horizon struct {
	All    int64
	Groups map[stripe.Group]int64 // where one is earlier. The map is shared, and so is replaced and never changed
}

func (h horizon) of(g stripe.Group) int64 {
	if at, held := h.Groups[g]; held {
		return min(at, h.All)
	}
	return h.All
}

// heldBy gives the horizon that a stripe leaves.
func (h horizon) heldBy(id stripe.ID) horizon { return h.heldAt(id.Blob().Group(), id.Blob().Time()) }

func (h horizon) heldAt(g stripe.Group, at time.Time) horizon {
	if at.UnixMilli() < h.of(g) {
		groups := map[stripe.Group]int64{}
		maps.Copy(groups, h.Groups)
		groups[g], h.Groups = at.UnixMilli(), groups
	}
	return h
}

// passed allows a margin, for clocks that differ and for a write whose stripes arrive long after its date.
func (h horizon) passed(verdict stripe.ID, margin time.Duration) bool {
	return !verdict.Ledger() && verdict.Blob().Time().Add(margin).UnixMilli() < h.of(verdict.Blob().Group())
}

func (h horizon) earliest() int64 {
	return slices.Min(append(slices.Collect(maps.Values(h.Groups)), h.All))
}

// beginHorizon starts at the youngest stripes that the pass will look at.
func (a *auditor) beginHorizon() {
	young := a.abandoned().UnixMilli()
	a.mu.Lock()
	defer a.mu.Unlock()
	a.progress.Finding, a.leftovers, a.lone = horizon{All: young}, nil, nil
}

// endHorizon adds the garbage that the audit need not meet, since it may still have its reference. The caller holds the lock.
func (a *auditor) endHorizon() {
	h := a.progress.Finding
	h.All = min(h.All, a.progress.Freed)
	if a.Reprieves != nil {
		a.Reprieves.mu.Lock()
		defer a.Reprieves.mu.Unlock()
		for ref := range a.Reprieves.stripes {
			h = h.heldBy(ref.ID)
		}
	}
	if h.earliest() > a.progress.Free.earliest() {
		a.progress.Advanced = a.progress.Served + time.Since(a.loaded)
	}
	a.progress.Free, a.progress.Finding, a.leftovers = h, horizon{}, nil
}

func (a *auditor) noteLeftover(id stripe.ID) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.leftovers == nil {
		a.leftovers = make(map[stripe.ID]bool)
	}
	if len(a.leftovers) < mostLeftovers {
		a.leftovers[id] = true
	}
}

// holdFor is told of a stripe that no key has.
func (a *auditor) holdFor(id stripe.ID) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if !a.leftovers[id] {
		a.progress.Finding = a.progress.Finding.heldBy(id)
	}
}

// holdRestated keeps the verdicts on buckets, open uploads and the versions that are set aside. It comes after a pass has
// taken those versions for objects.
func (a *auditor) holdRestated(ctx context.Context) error {
	groups, err := a.Catalog.RestatedSince(ctx)
	a.mu.Lock()
	defer a.mu.Unlock()
	for g, since := range groups {
		a.progress.Finding = a.progress.Finding.heldAt(g, since)
	}
	return err
}

// holdUnsaved keeps the verdicts that the backups do not cover. Nothing else tells a restore of an object's date, or of a delete.
func (a *auditor) holdUnsaved(ctx context.Context) error {
	covered, err := a.BackedUp(ctx)
	if err != nil {
		return err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.progress.Finding.All = min(a.progress.Finding.All, max(covered.UnixMilli(), 0))
	return nil
}

// holdAll is for a volume that cannot be listed after some stripe, and may have anything there.
func (a *auditor) holdAll(after stripe.ID) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.progress.Finding.All = min(a.progress.Finding.All, after.Blob().Time().UnixMilli())
}

// completeVerdicts has repair give a holder the verdicts that it lacks, if they are not due to be freed and most of the
// volume's nodes have them, as a restore demands. Or else every later repair would skip them, as attempts that failed.
func (a *auditor) completeVerdicts(ctx context.Context, v *volume.Volume, page listing.Page) {
	h, margin, young := a.saved().Free, a.Cluster().Timing.AbandonAfter, a.abandoned()
	lacking := make(map[stripe.ID]code.Set)
	for _, s := range page.Stripes {
		lacks := page.Reached.Minus(s.Has)
		if s.ID.Verdict() && !lacks.Empty() && lacks.Len() <= s.Has.Len() && (s.ID.Ledger() || s.ID.Blob().Time().Before(young)) && !h.passed(s.ID, margin) {
			lacking[s.ID] = lacks
		}
	}
	var unverified code.Set
	for id, seen := range a.Site.Inspect(ctx, v, slices.Collect(maps.Keys(lacking))) {
		if missing := seen.Lacking.Union(seen.Silent); 2*missing.Len() < len(v.Nodes) && v.Code().Decodable(missing) {
			unverified = unverified.Union(lacking[id])
		}
	}
	for p := range unverified.All() {
		a.Site.Unverify(v, p)
	}
}

// freeVerdicts frees those among the stripes that the last pass's horizon has passed. The next pass finds any that it misses.
func (a *auditor) freeVerdicts(ctx context.Context, swept []stripe.Ref) {
	h, margin := a.saved().Free, a.Cluster().Timing.AbandonAfter
	due := make(map[volume.ID][]stripe.ID)
	for _, ref := range swept {
		if ref.ID.Verdict() && h.passed(ref.ID, margin) {
			due[ref.Volume] = append(due[ref.Volume], ref.ID)
		}
	}
	if len(due) == 0 {
		return
	}
	before := a.Site.Permits()
	if a.Begin()(ctx) != nil { // a group that has gone back needs them all
		return
	}
	var frees errgroup.Group
	frees.SetLimit(freesAtOnce)
	for id, stripes := range due {
		frees.Go(func() error {
			if v := a.Map.Snapshot().Volumes[id]; v != nil {
				a.free(ctx, v, stripes, before)
			}
			return nil
		})
	}
	frees.Wait()
}

// longestHold is the longest that ordinary garbage holds verdicts back: it is found, quarantined and reprieved, and then two passes go by.
func longestHold(t topology.Timing) time.Duration {
	return 2*t.Grace + 4*t.AuditEvery + 3*t.AbandonAfter + t.ReclaimAfter
}

// pilingUp says that verdicts are many, and are held back for longer than that. Garbage can be of any age, so what counts is
// the time since the horizon last moved on.
func pilingUp(verdicts int64, p progress, t topology.Timing) bool {
	return verdicts >= leastPile && p.Served-p.Advanced > longestHold(t)
}
