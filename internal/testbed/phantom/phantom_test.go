package phantom

import (
	"testing"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/node/store"
)

func TestAPhantomsListMatchesItsDigest(t *testing.T) {
	slot := volume.Slot{Volume: 7, Position: 3}
	v := inventory{phantoms: []store.SlotUsage{{Slot: slot}}}
	var after stripe.ID
	count, sum := 0, uint64(0)
	for page, _, _ := v.ListArrivals(slot, after, 1000); len(page) > 0; page, _, _ = v.ListArrivals(slot, after, 1000) {
		for _, e := range page {
			if e.ID.Compare(after) <= 0 {
				t.Fatalf("%v comes after %v", e.ID, after)
			}
			after, count, sum = e.ID, count+1, sum+e.ID.Hash()
		}
	}
	if count != StripesPerSlot || sum != digest(7) || sum == digest(8) {
		t.Errorf("listed %d stripes, with digest %x and not %x", count, sum, digest(7))
	}
}
