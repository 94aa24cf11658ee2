package reclaim

import (
	"context"
	"errors"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/stripeio/listing"
)

// The catalog knows nothing of the ledgers' own files, and is never asked about one. They are repaired while it is down, and are
// freed only on a ledger's word.

// FreeFiles frees some of the ledgers' files on the site's nodes that answer.
func (r *Reclaimer) FreeFiles(ctx context.Context, refs []stripe.Ref) error {
	if slices.ContainsFunc(refs, func(ref stripe.Ref) bool { return !ref.ID.Ledger() }) {
		return errors.New("only the ledgers' files are freed without asking the catalog")
	}
	return r.freeUnasked(ctx, refs)
}

// freeVerdicts frees the stripes in which 0.1 recorded each change for its restore. The next pass finds any that it misses.
func (a *auditor) freeVerdicts(ctx context.Context, swept []stripe.Ref) {
	verdicts := slices.DeleteFunc(slices.Clone(swept), func(ref stripe.Ref) bool { return !ref.ID.Reserved() || ref.ID.Ledger() })
	if len(verdicts) == 0 {
		return
	}
	if blank, err := a.Catalog.Blank(ctx); err == nil && !slices.Contains(blank, true) { // so the catalog has been migrated
		_ = a.freeUnasked(ctx, verdicts)
	}
}

// completeFiles has repair give a holder the files that it lacks, if most of the volume's nodes have them.
func (a *auditor) completeFiles(ctx context.Context, v *volume.Volume, page listing.Page) {
	lacking := make(map[stripe.ID]code.Set)
	for _, s := range page.Stripes {
		if lacks := page.Reached.Minus(s.Has); s.ID.Ledger() && !lacks.Empty() && lacks.Len() <= s.Has.Len() {
			lacking[s.ID] = lacks
		}
	}
	var unverified code.Set
	for id, seen := range a.Site.Inspect(ctx, v, slices.Collect(maps.Keys(lacking))) {
		if missing := seen.Lacking.Union(seen.Silent); 2*missing.Len() < len(v.Nodes) && v.Code().Decodable(missing) {
			unverified = unverified.Union(lacking[id].Intersect(missing)) // the others have got it since they were listed
		}
	}
	for p := range unverified.All() {
		a.Site.Unverify(v, p)
	}
}

func (r *Reclaimer) freeUnasked(ctx context.Context, refs []stripe.Ref) error {
	byVolume := make(map[volume.ID][]stripe.ID)
	for _, ref := range refs {
		byVolume[ref.Volume] = append(byVolume[ref.Volume], ref.ID)
	}
	var frees errgroup.Group
	frees.SetLimit(freesAtOnce)
	for id, files := range byVolume {
		frees.Go(func() error {
			if v := r.Map.Snapshot().Volumes[id]; v != nil && v.Touches(r.Self.Site) {
				if !r.free(ctx, v.SeenBy(r.Self.Site), files, r.Site.Permits(), byRecord).byAll {
					for _, file := range files {
						r.leftovers.Add(stripe.Ref{ID: file, Volume: id}, struct{}{})
					}
				}
			}
			return nil
		})
	}
	return frees.Wait()
}

func withoutFiles(ids []stripe.ID) []stripe.ID {
	return slices.DeleteFunc(slices.Clone(ids), stripe.ID.Ledger)
}

// abandonedFile says that most of the sound holders lack a file, so that its write failed or it is being freed.
//
// One is enough for a leftover, since the holder that was away may be one of only two sound ones. But not none: a ledger may
// have stored the same file again.
func (r *Reclaimer) abandonedFile(v *volume.Volume, s listing.Stripe, sound code.Set) bool {
	lacking := sound.Minus(s.Has).Len()
	return !s.Possible(v.Code()) || 2*lacking > sound.Len() || lacking > 0 && r.leftovers.Contains(stripe.Ref{ID: s.ID, Volume: v.ID})
}

// abandonedFiles gives the files among some stripes that could not be read even if every silent holder had them, or that most holders lack.
func (r *Reclaimer) abandonedFiles(ctx context.Context, v *volume.Volume, ids []stripe.ID) (abandoned []stripe.ID) {
	files := slices.DeleteFunc(slices.Clone(ids), func(id stripe.ID) bool { return !id.Ledger() })
	if len(files) == 0 {
		return nil
	}
	for id, seen := range r.Site.Inspect(ctx, v, files) {
		if 2*seen.Lacking.Len() > len(v.Nodes) || !v.Code().Decodable(seen.Lacking) {
			abandoned = append(abandoned, id)
		}
	}
	return abandoned
}
