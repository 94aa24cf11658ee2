package reclaim

import (
	"context"
	"errors"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/stripeio/listing"
)

// departed says that the site has no share of the stray's volume, as after a takeover or one that was called off.
func (s sighting) departed(site topology.SiteID) bool {
	return s.volume.Index(site) < 0 && int(s.Slot.Position) < len(s.volume.Nodes)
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

// stillKept is handOver for such a stray, which can hand nothing over. It stays while most holders may have one of the
// stripes: that has not been freed, so it may be a file of the ledgers, or an object whose record is lost.
func (r *Reclaimer) stillKept(ctx context.Context, s sighting, unlisted []stripe.Entry) (bool, error) {
	for _, p := range r.Site.Inspect(ctx, s.volume, entryIDs(unlisted)) {
		if 2*p.Lacking.Len() <= len(s.volume.Nodes) {
			return true, nil
		}
	}
	return false, nil
}
