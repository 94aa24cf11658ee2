package node

import (
	"bytes"
	"cmp"
	"context"
	"errors"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/node/queue"
	"github.com/regrow-archive/regrow/internal/node/store"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

// have says which fragments are not here. A store that cannot tell is an error, and no lack.
func (n *node) have(ctx context.Context, q *protocol.HaveRequest) (*protocol.Absent, error) {
	if err := n.absence(); err != nil {
		return nil, err // its index may still answer, from memory
	}
	absent := &protocol.Absent{Stripes: make([][]stripe.ID, len(q.Slots)), Manifests: map[code.Position][]byte{}}
	if q.Depth.Hashes() {
		absent.Hashes = make([][]protocol.ManifestHash, len(q.Slots))
	}
	for i, s := range q.Slots {
		for _, id := range s.Stripes {
			manifest, err := n.lookFor(ctx, s.Slot, id, q)
			if q.Depth.Hashes() {
				absent.Hashes[i] = append(absent.Hashes[i], manifestHash(manifest))
			} else if manifest != nil {
				absent.Manifests[code.Position(s.Slot.Position)] = manifest
			}
			if errors.Is(err, store.ErrNotFound) {
				absent.Stripes[i] = append(absent.Stripes[i], id)
			} else if err = cmp.Or(err, ctx.Err()); err != nil {
				return nil, err
			}
		}
		if q.Depth == protocol.Demand && len(absent.Stripes[i]) > 0 {
			n.store.MarkDamaged(s.Slot.Volume)
		}
	}
	return absent, nil
}

func manifestHash(manifest []byte) protocol.ManifestHash {
	if manifest == nil {
		return protocol.ManifestHash{}
	}
	return protocol.ManifestHash(stripe.Fingerprint(manifest))
}

// lookFor gives a manifest for WithManifest and WithHashes, and for OnDisk if the fragment matches its proof there.
func (n *node) lookFor(ctx context.Context, slot volume.Slot, id stripe.ID, q *protocol.HaveRequest) (manifest []byte, err error) {
	length, err := n.store.Length(slot, id)
	if err == nil && (q.Depth == protocol.WithManifest || q.Depth == protocol.WithHashes) {
		return n.store.Manifest(slot, id)
	}
	if err != nil || q.Depth != protocol.OnDisk {
		return nil, err
	}
	if q.Against != nil {
		if err := n.expendable(slot, id); err != nil {
			return nil, err
		}
	}
	// A forger can match a digest. But whole copies share one proof, so a failed proof discards nothing without a vote.
	prove := func(w store.Want) {
		if _, err := verified(slot, w.Manifest, w.Dst, forForgery); err == nil {
			manifest = bytes.Clone(w.Manifest)
		}
	}
	// An operator is waiting, as a client would be.
	read := func() error {
		return n.examine(nil, slot, q.Against, prove, stripe.Entry{ID: id, Length: uint32(length)})
	}
	if err := n.disk.Do(ctx, queue.Client, length, read); err != nil {
		return nil, err
	}
	_, err = n.store.Length(slot, id) // a bad one has been thrown away
	return manifest, err
}
