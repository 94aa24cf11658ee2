package node

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/regrow-archive/regrow/internal/base/buffer"
	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/node/queue"
	"github.com/regrow-archive/regrow/internal/node/store"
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

// expendable gives an error for a fragment that is write-once, and so stays whatever other nodes have in its place.
func (n *node) expendable(slot volume.Slot, id stripe.ID) error {
	stored, err := n.store.Manifest(slot, id)
	if err != nil {
		return err
	}
	if m, err := stripe.ParseManifest(stored); err == nil && n.witness.WriteOnce().HasAny(m.Buckets...) {
		return fmt.Errorf("stripe %v is write-once, and is here with other contents", id)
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

// vouched has the latest epoch at which the node vouched for each slot. Without it, whoever can change the map could
// swap a slot back and forth between two nodes, and have each drop it on the other's word. Orders do not outlast the
// process, so this need not either.
type vouched struct {
	mu     sync.Mutex // held while a slot is dropped
	epochs map[volume.Slot]volume.Epoch
}

func (v *vouched) raise(slot volume.Slot, e volume.Epoch) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.epochs == nil {
		v.epochs = make(map[volume.Slot]volume.Epoch)
	}
	v.epochs[slot] = max(v.epochs[slot], e)
}

func (n *node) dropUnlessVouched(s protocol.Stray) error {
	n.vouched.mu.Lock()
	defer n.vouched.mu.Unlock()
	if e, has := n.vouched.epochs[s.Slot]; has && e >= s.Epoch {
		return fmt.Errorf("%w: the node has vouched for the slot at epoch %d", store.ErrSealed, e)
	}
	delete(n.vouched.epochs, s.Slot)
	if err := n.store.DropSlotWith(s.Slot, s.Epoch, &s.Digest); err != nil {
		return err
	}
	n.vetted.forget(s.Slot)
	return nil
}

// vouch gives the fingerprints of those of the fragments that are here, and sound.
func (n *node) vouch(ctx context.Context, q *protocol.VouchRequest) (*map[stripe.ID]protocol.Fingerprint, error) {
	if len(q.Stripes) > protocol.MaxInspected {
		return nil, errors.New("too many stripes were asked about")
	}
	n.vouched.raise(q.Slot, q.Epoch)
	all := make(map[stripe.ID]protocol.Fingerprint)
	if len(q.Stripes) == 0 {
		return &all, nil
	}
	turn, err := n.disk.Take(ctx, priority(pace.Recode, 0))
	if err != nil {
		return nil, err
	}
	defer turn.End()
	for _, id := range q.Stripes {
		fingerprint, err := n.fingerprint(turn, q.Slot, id)
		if err == nil {
			all[id] = fingerprint
		} else if !errors.Is(err, store.ErrNotFound) && !errors.Is(err, store.ErrCorrupt) {
			return nil, err
		}
	}
	return &all, nil
}

func (n *node) fingerprint(turn *queue.Turn, slot volume.Slot, id stripe.ID) (protocol.Fingerprint, error) {
	length, err := n.store.Length(slot, id)
	if err != nil {
		return protocol.Fingerprint{}, err
	}
	w := []store.Want{{Stripe: id, Length: length, Spans: []store.Span{{Length: length}}, Dst: buffer.Get(length), WithManifest: true}}
	defer buffer.Put(w[0].Dst)
	if err := errors.Join(n.store.Sweep(turn, slot, w), w[0].Err); err != nil {
		return protocol.Fingerprint{}, err
	}
	return protocol.FingerprintOf(w[0].Manifest, w[0].Dst), nil
}
