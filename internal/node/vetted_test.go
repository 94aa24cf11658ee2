package node

import (
	"testing"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/node/store"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/stripeio/listing"
)

func TestAMarkCoversNothingThatAGatewayWroteUntilItIsVetted(t *testing.T) {
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	s, err := store.Open(t.TempDir(), store.Options{Cluster: "test", Node: "node", Capacity: 64 << 20})
	must(err)
	defer s.Close()
	n, slot := &node{store: s}, volume.Slot{Volume: 1}
	fragment := func(id byte) store.Fragment {
		return store.Fragment{Slot: slot, Stripe: stripe.ID{id}, PartSize: 1, Manifest: []byte{1}, Data: []byte{1}}
	}
	plant := func(id byte) {
		must(n.writeFor(t.Context(), &protocol.WriteRequest{Epoch: 1, Small: true}, fragment(id)))
	}
	pass := func(id byte) { must(n.advance(n.markOf(slot), slot, []stripe.Entry{{ID: stripe.ID{id}, Length: 1}})) }
	want := func(through stripe.ID) {
		if t.Helper(); n.markOf(slot).through() != through {
			t.Fatalf("the mark is at %v, not %v", n.markOf(slot).through(), through)
		}
	}
	must(n.installHere(t.Context(), []store.Fragment{fragment(3)}, true))
	want(listing.End)
	plant(2)
	must(n.installHere(t.Context(), []store.Fragment{fragment(4)}, true))
	pass(3)
	want(stripe.ID{})
	pass(2)
	want(stripe.ID{2})
	pass(3)
	pass(4)
	want(listing.End)

	before, end := n.markOf(slot), n.vetted.beginWrite(slot)
	during := n.markOf(slot)
	end()
	before.raise(listing.End)
	during.raise(listing.End)
	want(stripe.ID{})
}
