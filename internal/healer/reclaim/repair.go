package reclaim

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/placement"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/etcd/access"
	"github.com/regrow-archive/regrow/internal/stripeio/listing"
)

// Sift says, in id order, which stripes a repair need not rebuild, out of those that some holder lacks. sound are the
// holders that were sealed and listed, and are verified.
//
// A stripe that one of those lacks is of a torn write, unless it is committed, so it is given up. Any other
// uncommitted stripe may be whole and belong to a slow write, so it is rebuilt, and Sift gives those too. So is an intact
// one that only a tombstone calls dead: any site's healer can write that for an object which the catalog has lost.
//
// Torn writes are common, and the nodes bear the catalog out on them. So they are skipped without waiting for the
// metadata's history to be confirmed, which one site or one group that is down could keep every repair from.
//
// Empty ledgers wait for the repair of the volumes that take their log. So while the catalog cannot be asked, every object's stripe
// in those counts as alive. That costs only some garbage.
func (r *Reclaimer) Sift(ctx context.Context, v *volume.Volume, lacking []listing.Stripe, sound code.Set) (dead, uncommitted []stripe.ID, _ error) {
	var doomed, others, verdicts, files []stripe.ID
	c, shared := v.Code(), make(map[stripe.ID]bool)
	for _, s := range lacking {
		shared[s.ID] = s.Has.Len() > 1
		switch torn := !sound.Minus(s.Has).Empty() || !s.Possible(c); {
		case s.ID.Ledger():
			if r.abandonedFile(v, s, sound) {
				files = append(files, s.ID)
			}
		case torn && s.ID.Reserved():
			verdicts = append(verdicts, s.ID)
		case torn:
			doomed = append(doomed, s.ID)
		default:
			others = append(others, s.ID)
		}
	}
	fates, err := r.Catalog.Fates(access.Unarchived(ctx), others, time.Time{})
	if r.ledgersMayWait(v, err) {
		return withVerdicts(files, verdicts), nil, nil
	} else if err != nil {
		return nil, nil, err
	}
	confirm := func(context.Context) error { return nil }
	var buried []stripe.ID
	for id, fate := range fates {
		switch fate {
		case catalog.Unreferenced:
			uncommitted = append(uncommitted, id)
		case catalog.Buried, catalog.Disowned:
			buried = append(buried, id)
		default:
			doomed = append(doomed, id)
		}
		if fate == catalog.Buried { // perhaps by a Settle that was never confirmed
			confirm = r.Begin()
		}
	}
	seen := r.Site.Inspect(ctx, v, buried)
	for _, id := range buried {
		if p, asked := seen[id]; asked && p.intact(v, r.Cluster().Spares) {
			uncommitted = append(uncommitted, id)
		} else {
			doomed = append(doomed, id)
		}
	}
	if dead, err = r.giveUp(ctx, v, doomed, shared, confirm); r.ledgersMayWait(v, err) {
		err = nil
	}
	return withVerdicts(append(dead, files...), verdicts), uncommitted, err
}

// ledgersMayWait says that a failure may be that of ledgers which wait for the repair of this volume.
func (r *Reclaimer) ledgersMayWait(v *volume.Volume, err error) bool {
	return errors.Is(err, catalog.ErrUnavailable) && placement.TakesLog(r.Cluster(), v.Shape)
}

// Settle gives up those of a volume's stripes that are not committed, so that a repair which failed to rebuild them
// may skip them for ever. It gives them in id order.
func (r *Reclaimer) Settle(ctx context.Context, v *volume.Volume, ids []stripe.ID) ([]stripe.ID, error) {
	others := withoutFiles(ids)
	dead, err := r.giveUp(ctx, v, others, nil, r.Begin())
	return withVerdicts(append(dead, r.abandonedFiles(ctx, v, ids)...), others), err
}

// giveUp gives those of the stripes that are not committed, and sees to their freeing. It buries them, so that no write is
// acknowledged with one that repair has skipped, and leaves out any that it may not bury.
// But one node's word makes no tombstone, or a node could fill the catalog by
// listing stripes that it has made up. shared are those that several nodes are known to have.
func (r *Reclaimer) giveUp(
	ctx context.Context, v *volume.Volume, ids []stripe.ID, shared map[stripe.ID]bool, confirm func(context.Context) error,
) ([]stripe.ID, error) {
	unarchived := access.Unarchived(ctx) // nothing is erased here, and repair must go on while no segment can be stored
	dropped, others, err := r.Catalog.Dropped(unarchived, ids)
	if err != nil {
		return nil, err
	}
	var attested, doubtful []stripe.ID
	for _, id := range others {
		if shared[id] {
			attested = append(attested, id)
		} else {
			doubtful = append(doubtful, id)
		}
	}
	dead, open, err := r.Catalog.Appraise(unarchived, doubtful)
	if err != nil {
		return nil, err
	}
	seen := r.Site.Inspect(ctx, v, open)
	for _, id := range open {
		if seen[id].hearsay(v) {
			dead = append(dead, id)
		} else {
			attested = append(attested, id)
		}
	}
	// The loss of the ledgers would undo a delete that is not in the archive. So if that cannot be awaited, the stripe counts as alive.
	deleted, _ := r.Catalog.Settle(ctx, dropped, time.Time{})
	buried, err := r.Catalog.Settle(unarchived, attested, time.Time{})
	if dead = slices.Concat(dead, deleted, buried); err == nil && len(dead) > 0 {
		err = confirm(ctx)
	}
	if err != nil {
		return nil, err
	}
	for _, id := range dead {
		r.suspect(stripe.Ref{ID: id, Volume: v.ID})
	}
	return dead, nil
}

// Presence is what the holders in all sites say of a stripe.
type Presence struct{ Lacking, Silent code.Set }

// intact says that most holders have a stripe, and enough to read it once sites with so many spares have repaired themselves.
func (p Presence) intact(v *volume.Volume, spares int) bool {
	missing := p.Lacking.Union(p.Silent)
	return 2*missing.Len() < len(v.Nodes) && v.Code().Decodable(v.Code().BeyondSpares(missing, spares))
}

// hearsay says that most holders lack a stripe, and no two have it. No gateway will commit that: it waits for every holder.
func (p Presence) hearsay(v *volume.Volume) bool {
	return 2*p.Lacking.Len() > len(v.Nodes) && v.Everywhere().Minus(p.Lacking).Minus(p.Silent).Len() < 2
}

// withVerdicts adds those of others that are verdicts. One that is not whole was an attempt that failed, or is being freed.
func withVerdicts(dead, others []stripe.ID) []stripe.ID {
	for _, id := range others {
		if id.Reserved() {
			dead = append(dead, id)
		}
	}
	slices.SortFunc(dead, stripe.ID.Compare)
	return dead
}
