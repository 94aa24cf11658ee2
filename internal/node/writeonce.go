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

// writeNew replaces nothing, or any gateway could destroy a stripe in every site by writing it again.
func (n *node) writeNew(e volume.Epoch, f store.Fragment) error {
	stored, err := n.store.Manifest(f.Slot, f.Stripe)
	switch {
	case errors.Is(err, store.ErrNotFound):
		return n.store.Write(e, f)
	case err != nil:
		return err
	case !bytes.Equal(stored, f.Manifest):
		return fmt.Errorf("stripe %v was written before, with other contents", f.Stripe)
	case n.store.Sealed(f.Slot.Volume) > e:
		return store.ErrSealed
	}
	return nil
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
