package reclaim

import (
	"context"
	"errors"
	"slices"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/stripeio/listing"
)

// departed says that the stray's position is in another site, as after a takeover or one that was called off.
func (s sighting) departed(site topology.SiteID) bool {
	return !s.ours(site) && int(s.Slot.Position) < len(s.volume.Nodes)
}

// heldThere asks the holder of such a position which of the stray's stripes it has.
func (r *Reclaimer) heldThere(ctx context.Context, s sighting, stripes []listing.Stripe) (map[stripe.ID]bool, error) {
	at, held := code.Position(s.Slot.Position), make(map[stripe.ID]bool)
	for id, p := range r.Site.InspectIn(ctx, s.volume.SiteOf(at), s.volume, entryIDs(entriesOf(stripes))) {
		if p.Silent.Has(at) {
			return nil, errors.New("the node that has taken a slot over, in another site, does not answer")
		}
		held[id] = !p.Lacking.Has(at)
	}
	return held, nil
}

// stillKept is handOver for such a stray, which can hand nothing over. It stays until the other sites say that they have freed
// each of the stripes. Any other may be a file of the ledgers, or an object whose record is lost.
func (r *Reclaimer) stillKept(ctx context.Context, s sighting, unlisted []stripe.Entry) (bool, error) {
	_, freed := r.hearOthers(ctx, s.volume, unlisted)
	return slices.ContainsFunc(unlisted, func(e stripe.Entry) bool { return !freed[e.ID] }), nil
}
