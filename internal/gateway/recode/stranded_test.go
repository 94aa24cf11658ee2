package recode

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

func TestPartsAreMovedOnlyIfThatGivesRoomBack(t *testing.T) {
	const mib = 1 << 20
	for name, c := range map[string]struct {
		size     int64
		parts    []uint32
		stranded bool
	}{
		"all are in use":               {10*mib + 50e3, []uint32{5 * mib, 5 * mib}, false},
		"a fifth is left out":          {25 * mib, []uint32{10 * mib, 10 * mib}, false},
		"a third is left out":          {15 * mib, []uint32{5 * mib, 5 * mib}, true},
		"the rest is padding":          {4000, []uint32{10, 10}, false},
		"whole copies would take more": {6 * mib, []uint32{mib}, false},
	} {
		id := stripe.NewBlob(0, time.Now()).AsShared().Stripe(0)
		var extents []stripe.Extent
		for _, length := range c.parts {
			extents = append(extents, stripe.Extent{Stripe: id, Length: length})
		}
		if Stranded(extents, func(stripe.Extent) int64 { return c.size }, mib)[id] != c.stranded {
			t.Errorf("if %s, stranded is not %t", name, c.stranded)
		}
	}
}
