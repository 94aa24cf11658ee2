package node

import (
	"testing"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/node/queue"
	"github.com/regrow-archive/regrow/internal/node/store"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

// A forger gives the slot to each of two nodes in turn, at epochs of its choice. The first order is delayed until the second is given.
func TestTwoNodesNeverDropASlotOnEachOthersWord(t *testing.T) {
	slot, id := volume.Slot{Volume: 1}, stripe.ID{1}
	withSlot := func() *node {
		disk := queue.New(0)
		s, err := store.Open(t.TempDir(), store.Options{Cluster: "test", Node: "node", Capacity: 64 << 20, Queue: disk})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { s.Close() })
		if err := s.Install(t.Context(), store.Fragment{Slot: slot, Stripe: id, PartSize: 1, Manifest: []byte{1}, Data: []byte{2}}); err != nil {
			t.Fatal(err)
		}
		return &node{store: s, disk: disk}
	}
	has := func(n *node, e volume.Epoch) bool {
		all, err := n.vouch(t.Context(), &protocol.VouchRequest{Slot: slot, Epoch: e, Stripes: []stripe.ID{id}})
		if err != nil {
			t.Fatal(err)
		}
		return len(*all) > 0
	}
	for second, want := range map[volume.Epoch][2]bool{4: {false, true}, 5: {true, true}, 6: {true, false}} {
		a, b := withSlot(), withSlot()
		if !has(b, 5) || !has(a, second) {
			t.Fatal("they do not vouch for it")
		}
		_ = a.dropUnlessVouched(protocol.Stray{Slot: slot, Epoch: 5, Digest: a.store.Slot(slot).Digest})
		_ = b.dropUnlessVouched(protocol.Stray{Slot: slot, Epoch: second, Digest: b.store.Slot(slot).Digest})
		if kept := [2]bool{has(a, 0), has(b, 0)}; kept != want {
			t.Errorf("after epochs 5 and %d, %v have the slot", second, kept)
		}
	}
	if n := withSlot(); has(n, 0) && n.dropUnlessVouched(protocol.Stray{Slot: slot, Digest: n.store.Slot(slot).Digest}) == nil {
		t.Error("a forger gets round it with the epoch zero")
	}
}

// A forged map can send writes back to a slot in the moment between its comparison and the order to drop it.
func TestASlotThatWasWrittenSinceItWasFoundNeedlessIsNotDropped(t *testing.T) {
	s, err := store.Open(t.TempDir(), store.Options{Cluster: "test", Node: "node", Capacity: 64 << 20, Queue: queue.New(0)})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	n, slot := &node{store: s}, volume.Slot{Volume: 1}
	var digests []uint64
	for i := range byte(2) {
		if err := s.Write(5, store.Fragment{Slot: slot, Stripe: stripe.ID{1 + i}, PartSize: 1, Manifest: []byte{1}, Data: []byte{2}}); err != nil {
			t.Fatal(err)
		}
		digests = append(digests, s.Slot(slot).Digest)
	}
	for i, want := range []int64{2, 0} {
		if err := n.dropUnlessVouched(protocol.Stray{Slot: slot, Epoch: 5, Digest: digests[i]}); s.Slot(slot).Fragments != want {
			t.Errorf("after order %d there are %d fragments: %v", i, s.Slot(slot).Fragments, err)
		}
	}
}
