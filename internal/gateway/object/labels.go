package object

import (
	"context"

	"github.com/regrow-archive/regrow/internal/base/buffer"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/stripeio/gather"
)

// Only a small stripe is shared by several objects. Of a large one, the first label is enough.
const largestShared, labelBytes = 2 << 20, 40 << 10

// Labels says whose bytes a stripe holds, without the catalog.
func (a *Archive) Labels(ctx context.Context, s protocol.QuarantinedStripe) (labels []stripe.Label, _ error) {
	e := stripe.Extent{Stripe: s.Ref.ID, Volume: s.Ref.Volume}
	v, err := a.volumeOf(ctx, e)
	if err != nil {
		return nil, err
	}
	e.PartSize = s.Length / uint32(v.Code().Parts())
	length := v.Code().DataParts() * int(e.PartSize)
	if length == 0 {
		return nil, nil
	} else if length > largestShared {
		length = labelBytes
	}
	got, err := a.decode(ctx, v, e, 0, length, gather.Distrust{})
	defer buffer.Put(got.memory)
	if err != nil {
		return nil, err
	}
	for offset := 0; ; {
		label, first, err := stripe.ParseRun(e.Stripe, got.data, offset)
		if label == nil {
			return labels, err
		}
		labels, offset = append(labels, *label), first+label.Framing.Size(int(label.Length))
	}
}
