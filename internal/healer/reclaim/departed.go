package reclaim

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
	"github.com/regrow-archive/regrow/internal/stripeio/listing"
)

// departed says that the stray's position is in another site, as after a takeover or one that was called off.
func (s sighting) departed(site topology.SiteID) bool {
	return !s.ours(site) && int(s.Slot.Position) < len(s.volume.Nodes)
}

// Departed gives the answering nodes that have such a stray of a volume.
func (r *Reclaimer) Departed(id volume.ID) (all []protocol.Holder) {
	v := r.Map.Snapshot().Volumes[id]
	if v == nil {
		return nil
	}
	for _, at := range r.places(v.ID) {
		if p := code.Position(at.slot.Position); !v.Positions(r.Self.Site).Has(p) {
			all = append(all, protocol.Holder{Position: p, Node: at.node})
		}
	}
	return all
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

// fingerprintsThere is fingerprints for the holder of such a position.
func (r *Reclaimer) fingerprintsThere(ctx context.Context, s sighting, q protocol.VouchRequest) (map[stripe.ID]protocol.Fingerprint, error) {
	ctx, cancel := context.WithTimeout(ctx, compareLimit)
	defer cancel()
	at, errs := code.Position(s.Slot.Position), []error{errors.New("no healer vouches for a slot that another site has taken over")}
	for _, healer := range r.Cluster().Sites[s.volume.SiteOf(at)].Healers {
		all, err := protocol.VouchOf.Call(ctx, r.Client, wire.Control, healer, &protocol.VouchOfRequest{Node: s.volume.Nodes[at], Vouch: q})
		if err == nil {
			return *all, nil
		}
		errs = append(errs, err)
	}
	return nil, errors.Join(errs...)
}

// VouchOf answers that call. It passes on no epoch that the volume has yet to reach, or the node would never drop the slot.
func (r *Reclaimer) VouchOf(ctx context.Context, q *protocol.VouchOfRequest) (*map[stripe.ID]protocol.Fingerprint, error) {
	v, n := r.Map.Snapshot().Volumes[q.Vouch.Slot.Volume], r.Cluster().Node(q.Node)
	if v == nil || q.Vouch.Epoch > v.Epoch {
		return nil, errors.New("the map has no such volume, or no such epoch of it")
	} else if n == nil || n.Site != r.Self.Site || !(place{n.ID, q.Vouch.Slot}).heldIn(v) {
		return nil, errors.New("the node does not hold that slot in this site")
	}
	all, err := r.fingerprints(ctx, q.Node, q.Vouch)
	return &all, err
}

// inGrace says that write-once fragments have left the site less than a grace period ago, and that the operator has not signed for that.
// Their new site's healer can erase them at any time, so whoever has forged the map could otherwise erase one share after another.
func (r *Reclaimer) inGrace(found comparison) bool {
	c := r.Cluster()
	return found.entrusted && c.Sites[r.Self.Site].State == topology.Active && time.Since(found.first) < c.Timing.Grace
}

// stillKept is handOver for such a stray, which can hand nothing over. It stays until the other sites say that they have freed
// each of the stripes. Any other may be a file of the ledgers, or an object whose record is lost.
func (r *Reclaimer) stillKept(ctx context.Context, s sighting, unlisted []stripe.Entry) (bool, error) {
	_, freed := r.hearOthers(ctx, s.volume, unlisted)
	return slices.ContainsFunc(unlisted, func(e stripe.Entry) bool { return !freed[e.ID] }), nil
}
