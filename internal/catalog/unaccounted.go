package catalog

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

// Ownerless is Fates, but also calls a stripe Unreferenced that only some of its objects keep alive. It leaves out the Torn.
func (c *Catalog) Ownerless(ctx context.Context, ids []stripe.ID, renewedAfter time.Time) (map[stripe.ID]Fate, error) {
	// In the other order, both would miss a stripe whose last live object leaves it between the two.
	shared, err := c.unaccounted(ctx, ids)
	if err != nil {
		return nil, err
	}
	fates, err := c.fates(ctx, ids, renewedAfter, func(ctx context.Context, g *group, b batch) ([]*history, int64, error) {
		return g.historiesUntil(ctx, 0, b.blobs, b.aliveIn) // a restore is no healer, so each read waits only for what it shows
	})
	maps.DeleteFunc(fates, func(_ stripe.ID, f Fate) bool { return f == Torn })
	for _, id := range shared {
		fates[id] = Unreferenced
	}
	return fates, err
}

// unaccounted gives those of some stripes that objects still share, and that have a run which is neither an object's nor vacant.
// Its record is lost, or its write is under way, or its gateway died before the commit.
func (c *Catalog) unaccounted(ctx context.Context, ids []stripe.ID) (short []stripe.ID, _ error) {
	var mu sync.Mutex
	_, err := c.eachBatch(ctx, ids, packsPerCall, func(ctx context.Context, g *group, b batch) error {
		histories, revision, err := g.wholeHistories(ctx, 0, b.blobs)
		if err != nil {
			return err
		}
		var claims []*claim
		for _, h := range histories {
			for i := range h.claims {
				claims = append(claims, &h.claims[i])
			}
		}
		runs, err := g.shortOfOwners(ctx, revision, claims, lostVacancies{})
		mu.Lock()
		defer mu.Unlock()
		for _, e := range runs {
			if slices.Contains(b.asked[e.Stripe.Blob()], e.Stripe.Seq()) {
				short = append(short, e.Stripe)
			}
		}
		return err
	})
	return short, err
}

// shortOfOwners gives a live run of each stripe that is unaccounted, by all the claims on its blob. If it may have lost vacancies,
// only a reference without an owner counts against it.
func (g *group) shortOfOwners(ctx context.Context, since int64, claims []*claim, lost lostVacancies) (short []stripe.Extent, _ error) {
	var shared []stripe.Extent
	accounted, ownerless := make(map[stripe.ID]map[string]bool), make(map[stripe.Blob]bool)
	for _, c := range claims {
		if c.ownerless() {
			ownerless[c.blob] = true
		}
		if len(c.write) == 0 || c.write[0].Sharers < 2 {
			continue
		}
		e := c.write[0]
		if accounted[e.Stripe] == nil {
			shared, accounted[e.Stripe] = append(shared, e), make(map[string]bool)
		}
		accounted[e.Stripe][vacancyKey(e)] = true
	}
	for _, e := range shared {
		runs, b := accounted[e.Stripe], e.Stripe.Blob()
		if len(runs) >= int(e.Sharers) || !ownerless[b] && lost.concern(b.Time()) {
			continue
		}
		seen, err := g.readSince(ctx, since, vacanciesIn(e.Stripe))
		if err != nil {
			return nil, err
		}
		for _, kv := range seen.all(0) {
			runs[string(kv.Key)] = true
		}
		if len(runs) < int(e.Sharers) {
			short = append(short, e)
		}
	}
	return short, nil
}

// Run is an object's place in a stripe that it shares, by the stripe's own label.
type Run struct {
	Name    Name          `cbor:"1,keyasint"`
	Extent  stripe.Extent `cbor:"2,keyasint"`
	Packed  bool          `cbor:"3,keyasint,omitempty"` // so it was vacant until its commit
	Overdue bool          `cbor:"4,keyasint,omitempty"` // its commit can no longer be under way
}

// LostAmong gives those of some runs that may have been committed, were never given up, and have no record, while others
// keep their stripe alive. As in the quarantine, an Overdue write whose gateway died before the commit is among them.
func (c *Catalog) LostAmong(ctx context.Context, runs []Run) (lost []Run, _ error) {
	byStripe := make(map[stripe.ID][]Run)
	for _, r := range runs {
		if id := r.Extent.Stripe; c.checkOwner(id.Blob()) == nil {
			byStripe[id] = append(byStripe[id], r)
		}
	}
	for id, runs := range byStripe {
		more, err := c.groups[id.Blob().Group()].lostIn(ctx, id, runs)
		if err != nil {
			return nil, err
		}
		lost = append(lost, more...)
	}
	return lost, nil
}

// lostIn reads the vacancies with the references, since a commit trades the one for the other. It reads them again after the
// owners, since a delete trades a record for one.
func (g *group) lostIn(ctx context.Context, id stripe.ID, runs []Run) ([]Run, error) {
	seen, err := g.read(ctx, local, under(blobKey(refSpace, id.Blob())), vacanciesIn(id), one(marksSinceKey), lostPeriods)
	if err != nil {
		return nil, err
	}
	claims, err := g.claimsOf(ctx, seen.revision, seen.all(0))
	if err != nil {
		return nil, err
	}
	accounted, committed := make(map[string]bool), make(map[string]bool)
	for _, c := range claims {
		committed[c.key] = c.ownerless()
		if len(c.write) > 0 && c.write[0].Stripe == id {
			accounted[vacancyKey(c.write[0])] = true
		}
	}
	if len(accounted) == 0 {
		return nil, nil
	}
	allVacancies := !lostVacancies{seen.all(3), seen.first(2)}.concern(id.Blob().Time())
	without := func(vacancies []*keyValue) []Run {
		for _, kv := range vacancies {
			accounted[string(kv.Key)] = true
		}
		return slices.DeleteFunc(runs, func(r Run) bool {
			wanted := committed[refKey(r.Extent)] || (r.Packed || r.Overdue) && allVacancies
			return accounted[vacancyKey(r.Extent)] || !wanted
		})
	}
	if runs = without(seen.all(1)); len(runs) == 0 {
		return nil, nil
	}
	if seen, err = g.read(ctx, linearizable, vacanciesIn(id)); err != nil {
		return nil, err
	}
	return without(seen.all(0)), nil
}
