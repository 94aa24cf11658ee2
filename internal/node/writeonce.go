package node

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/node/store"
	"github.com/regrow-archive/regrow/internal/rpc/pace"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

// repeated answers the write of a fragment that is here already, and gives nil for any other. If that replaced the
// fragment, any gateway could destroy a stripe in every site.
func (n *node) repeated(e volume.Epoch, f store.Fragment) (*protocol.Outcome, error) {
	stored, err := n.store.Manifest(f.Slot, f.Stripe)
	switch {
	case errors.Is(err, store.ErrNotFound):
		return nil, nil
	case err != nil:
		return nil, err
	case !bytes.Equal(stored, f.Manifest):
		return nil, fmt.Errorf("stripe %v was written before, with other contents", f.Stripe)
	case e < max(n.store.Sealed(f.Slot.Volume), n.witness.FirstEpoch()):
		return new(protocol.Sealed), nil
	}
	return new(protocol.Durable), nil
}

// owners reads from the manifests which buckets some stripes belong to.
func (n *node) owners(ctx context.Context, q *protocol.SlotStripes) (*map[stripe.ID]protocol.Owned, error) {
	if len(q.Stripes) > protocol.MaxInspected {
		return nil, errors.New("too many stripes were asked about")
	}
	wants := make([]store.Want, len(q.Stripes))
	for i, id := range q.Stripes {
		wants[i] = store.Want{Stripe: id, WithManifest: true}
	}
	turn, err := n.disk.Take(ctx, priority(pace.Recode, 0))
	if err != nil {
		return nil, err
	}
	defer turn.End()
	if err := n.store.Sweep(turn, q.Slot, wants); err != nil {
		return nil, err
	}
	owners := make(map[stripe.ID]protocol.Owned)
	for _, w := range wants {
		if errors.Is(w.Err, store.ErrNotFound) {
			continue
		}
		m, err := stripe.ParseManifest(w.Manifest)
		length, gone := n.store.Length(q.Slot, w.Stripe)
		if err := errors.Join(w.Err, err, gone); err != nil {
			return nil, err
		}
		owners[w.Stripe] = protocol.Owned{Buckets: m.Buckets, Length: uint32(length)}
	}
	return &owners, nil
}
