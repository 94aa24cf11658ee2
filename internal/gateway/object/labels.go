package object

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/regrow-archive/regrow/internal/base/buffer"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/stripeio/gather"
)

const (
	labelBytes   = 40 << 10 // holds any label
	labelsAtOnce = 128
)

// Labels says whose bytes a stripe holds, and where, without the catalog. An error comes with the runs that could be read.
// If some offsets are given, it may leave out the runs whose blocks begin elsewhere.
func (a *Archive) Labels(ctx context.Context, s protocol.QuarantinedStripe, at ...uint32) (runs []stripe.Labelled, _ error) {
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
		label, first, err := a.labelAt(ctx, v, e, offset, labelBytes)
		if label == nil {
			return runs, err
		}
		e = label.Extent(s.Ref, int(e.PartSize), first)
		if len(label.Directory) > 0 {
			return a.listed(ctx, v, e, label.Directory, at)
		}
		runs, offset = append(runs, stripe.Labelled{Label: *label, Extent: e}), e.End()
	}
	return runs, nil
}

// LabelOf reads the label in front of an extent.
func (a *Archive) LabelOf(ctx context.Context, e stripe.Extent) (stripe.Label, error) {
	v, err := a.volumeOf(ctx, e)
	if err != nil {
		return stripe.Label{}, err
	}
	runs, err := a.Labels(ctx, protocol.QuarantinedStripe{Ref: e.Ref(), Length: e.PartSize * uint32(v.Code().Parts())}, e.Offset)
	if i := slices.IndexFunc(runs, func(r stripe.Labelled) bool { return r.Extent.Offset == e.Offset }); i >= 0 {
		return runs[i].Label, nil
	}
	return stripe.Label{}, cmp.Or(err, unreadable(e.Stripe, errors.New("it has no label for the extent")))
}

// listed reads the labels of the runs that follow a directory.
func (a *Archive) listed(ctx context.Context, v *volume.Volume, e stripe.Extent, sizes []stripe.RunSize, at []uint32) ([]stripe.Labelled, error) {
	runs, next := make([]stripe.Labelled, min(len(sizes), stripe.MaxSharers)), e.End()
	var reads errgroup.Group
	reads.SetLimit(labelsAtOnce)
	for i, size := range sizes[:len(runs)] {
		offset := next
		next += int(size.Label) + int(size.Blocks)
		if len(at) > 0 && !slices.Contains(at, uint32(offset)+size.Label) {
			continue
		}
		reads.Go(func() error {
			label, first, err := a.labelAt(ctx, v, e, offset, int(size.Label))
			if label != nil {
				runs[i] = stripe.Labelled{Label: *label, Extent: label.Extent(e.Ref(), int(e.PartSize), first)}
			}
			return err
		})
	}
	err := reads.Wait()
	return slices.DeleteFunc(runs, func(r stripe.Labelled) bool { return r.Extent.Length == 0 }), err
}

// labelAt is stripe.ParseRun for the nodes.
func (a *Archive) labelAt(ctx context.Context, v *volume.Volume, e stripe.Extent, offset, most int) (_ *stripe.Label, first int, _ error) {
	length := min(most, labelBytes, v.Code().DataParts()*int(e.PartSize)-offset)
	if length <= 0 {
		return nil, 0, nil
	}
	got, err := a.decode(ctx, v, e, offset, length, gather.Distrust{})
	defer buffer.Put(got.memory)
	if err != nil {
		return nil, 0, err
	}
	return a.Finder(ctx).ParseLabel(e.Stripe, got.data, offset)
}
