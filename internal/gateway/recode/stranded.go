package recode

import (
	"context"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/bill"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

// Parts that arrive together share a stripe. If some are then replaced or left out, the others keep their room in use.

const (
	leastWaste = 1 << 20 // less may be labels and padding
	copiesCost = 8       // whole copies take about so many times the room of a coded stripe
)

// Stranded gives the stripes that an object's parts should be moved out of. size gives the data bytes of an extent's stripe.
// A part's copy has a stripe to itself, so it is never stranded in its turn, and its label leads back to the client's write.
func Stranded(extents []stripe.Extent, size func(stripe.Extent) int64, copiesUpTo int64) map[stripe.ID]bool {
	type use struct{ size, live, moved int64 }
	uses := make(map[stripe.ID]use)
	for _, e := range extents {
		if !e.Stripe.Blob().Shared() {
			continue
		}
		u, moved := uses[e.Stripe], int64(e.Length)
		if moved <= copiesUpTo {
			moved *= copiesCost
		}
		uses[e.Stripe] = use{size(e), u.live + int64(e.Length), u.moved + moved}
	}
	stranded := make(map[stripe.ID]bool)
	for id, u := range uses {
		if waste := u.size - u.live; waste > max(leastWaste, u.live/liveToVacant) && u.moved < u.size {
			stranded[id] = true
		}
	}
	return stranded
}

// free copies an object's stranded parts as recoding does. It says whether there were none.
func (p *Packer) free(ctx context.Context, e catalog.Entry) (settled bool) {
	stranded := p.Stranded(e.Extents())
	ctx = bill.To(ctx, bill.Account{Cause: bill.Packing, Bucket: e.Bucket})
	p.Recoder.copyChosen(ctx, []catalog.Entry{e}, func(extents []stripe.Extent) bool { return stranded[extents[0].Stripe] })
	return len(stranded) == 0
}
