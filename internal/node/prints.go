package node

import (
	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/node/store"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

// A batch's holders ask one of its helpers for the fingerprints of its manifests, soon after that has read them. A disk that seeks
// would take an access for each, which is nearly as long as for the whole fragment. So a node remembers those that repair has read.
//
// They are kept by the serial number of the fragment's write, and the index is asked for that each time. So one that has been
// deleted, dropped or replaced is never answered for.

// mostPrints is enough for eight batches of the most stripes, in about 5 MB.
const mostPrints = 1 << 15

func (n *node) notePrints(wants []store.Want) {
	for _, w := range wants {
		if w.Err == nil {
			n.prints.Add(w.Serial, stripe.Fingerprint(w.Manifest))
		}
	}
}

// recallPrints answers a batch that wants only fingerprints, or gives nil if the disk must.
func (n *node) recallPrints(q *protocol.HelpRequest, h *code.Helper) *protocol.Pieces {
	b := &q.Batch
	if !b.OnlyPrints || !b.Manifests || b.InFull || b.Check || h.Rows()*b.RowBytes() != len(b.Cuts) {
		return nil
	}
	pieces := &protocol.Pieces{RequestHash: b.RequestHash(q.Helper)}
	slot := volume.Slot{Volume: b.Volume, Position: uint8(h.Position)}
	for _, cut := range b.Cuts {
		serial, err := n.store.Serial(slot, stripe.Entry{ID: cut.Stripe, Length: uint32(b.Parts) * cut.PartSize})
		fingerprint, known := n.prints.Get(serial)
		if err != nil || !known || cut.Whole() { // a whole cut is answered with the manifest itself
			return nil
		}
		pieces.Manifests = append(pieces.Manifests, fingerprint)
	}
	pieces.Chunks = [][]byte{make([]byte, len(b.Cuts))}
	return pieces
}
