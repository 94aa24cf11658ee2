package object

import (
	"context"

	"github.com/regrow-archive/regrow/internal/base/buffer"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/stripeio/gather"
)

// labelBytes holds any label.
const labelBytes = 40 << 10

// Labels says whose bytes a stripe holds, and where, without the catalog. An error comes with the runs before it.
func (a *Archive) Labels(ctx context.Context, s protocol.QuarantinedStripe) (runs []stripe.Labelled, _ error) {
	e := stripe.Extent{Stripe: s.Ref.ID, Volume: s.Ref.Volume}
	v, err := a.volumeOf(ctx, e)
	if err != nil {
		return nil, err
	}
	e.PartSize = s.Length / uint32(v.Code().Parts())
	most := 1
	if e.Stripe.Blob().Shared() {
		most = packRuns
	}
	for offset := 0; len(runs) < most; {
		label, first, err := a.labelAt(ctx, v, e, offset)
		if label == nil {
			return runs, err
		}
		e = label.Extent(s.Ref, int(e.PartSize), first)
		runs, offset = append(runs, stripe.Labelled{Label: *label, Extent: e}), e.End()
	}
	return runs, nil
}

// labelAt is stripe.ParseRun for the nodes.
func (a *Archive) labelAt(ctx context.Context, v *volume.Volume, e stripe.Extent, offset int) (_ *stripe.Label, first int, _ error) {
	length := min(labelBytes, v.Code().DataParts()*int(e.PartSize)-offset)
	if length <= 0 {
		return nil, 0, nil
	}
	got, err := a.decode(ctx, v, e, offset, length, gather.Distrust{})
	defer buffer.Put(got.memory)
	if err != nil {
		return nil, 0, err
	}
	return stripe.ParseLabel(e.Stripe, got.data, offset)
}
