package reclaim

import (
	"context"
	"slices"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/meta/catalog"
	"github.com/regrow-archive/regrow/internal/rpc/listing"
)

// Sift says, in id order, which stripes a repair need not rebuild, out of those that some holder lacks. sound are the
// holders that were sealed and listed, and are verified.
//
// A stripe that one of those lacks is of a torn write, unless it is committed, so it is buried. Any other
// uncommitted stripe may be whole and belong to a slow write, so it is rebuilt, and Sift gives those too.
//
// Torn writes are common, and the nodes bear the catalog out on them. So they are skipped without waiting for the
// metadata's history to be confirmed, which one site or one group that is down could keep every repair from.
func (r *Reclaimer) Sift(ctx context.Context, v *volume.Volume, lacking []listing.Stripe, sound code.Set) (dead, uncommitted []stripe.ID, _ error) {
	var doomed, others, verdicts []stripe.ID
	c := v.Code()
	for _, s := range lacking {
		switch torn := !sound.Minus(s.Has).Empty() || !s.Possible(c); {
		case torn && s.ID.Verdict():
			verdicts = append(verdicts, s.ID)
		case torn:
			doomed = append(doomed, s.ID)
		default:
			others = append(others, s.ID)
		}
	}
	fates, err := r.Catalog.Fates(ctx, others, time.Time{})
	if err != nil {
		return nil, nil, err
	}
	settle := r.Catalog.Settle
	for id, fate := range fates {
		if fate != catalog.Unreferenced {
			doomed = append(doomed, id)
		} else {
			uncommitted = append(uncommitted, id)
		}
		if fate == catalog.Buried { // perhaps by a Settle that was never confirmed
			settle = r.settle
		}
	}
	dead, err = settle(ctx, doomed, time.Time{})
	r.suspectAll(v.ID, dead)
	return withVerdicts(dead, verdicts), uncommitted, err
}

// Settle buries those of a volume's stripes that are not committed, so that a repair which failed to rebuild them
// may skip them for ever. It gives them in id order, and sees to their freeing.
func (r *Reclaimer) Settle(ctx context.Context, v volume.ID, ids []stripe.ID) ([]stripe.ID, error) {
	dead, err := r.settle(ctx, ids, time.Time{})
	r.suspectAll(v, dead)
	return withVerdicts(dead, ids), err
}

// withVerdicts adds those of others that are verdicts. One that is not whole was an attempt that failed, or is being freed.
func withVerdicts(dead, others []stripe.ID) []stripe.ID {
	for _, id := range others {
		if id.Verdict() {
			dead = append(dead, id)
		}
	}
	slices.SortFunc(dead, stripe.ID.Compare)
	return dead
}

func (r *Reclaimer) suspectAll(v volume.ID, ids []stripe.ID) {
	for _, id := range ids {
		r.suspect(stripe.Ref{ID: id, Volume: v})
	}
}
