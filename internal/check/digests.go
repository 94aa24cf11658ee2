package check

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

// digests are the runs that one examination has read in bulk. They only save reads: what is not among them is read by itself.
type digests struct{ runs sync.Map }

func (d *digests) add(runs []stripe.Digested) {
	for _, r := range runs {
		r.Label.Meta = slimMeta(r.Label)
		d.runs.Store(r.Extent, r)
	}
}

// of knows only an extent that is exactly as its label says.
func (d *digests) of(e stripe.Extent) (_ stripe.Digested, known bool) {
	r, known := d.runs.Load(e)
	if !known {
		return stripe.Digested{}, false
	}
	return r.(stripe.Digested), true
}

// readWhole is readOnce, but takes a stripe of whole copies with its bytes, in one access.
func (d *Doomed) readWhole(ctx context.Context, s protocol.QuarantinedStripe, seen *digests) reading {
	v := d.checker.Map.Snapshot().Volumes[s.Ref.Volume]
	if v == nil || !v.Shape.Whole() || s.Ref.ID.Blob().Shared() || d.read.Contains(s) {
		return d.readOnce(ctx, s)
	}
	found, all := d.duplicates.archive.Digests(ctx, s)
	if !all {
		return d.readOnce(ctx, s)
	}
	seen.add(found)
	var r reading
	for _, one := range found {
		one.Label.Meta = slimMeta(one.Label)
		r.runs = append(r.runs, run{Labelled: one.Labelled})
	}
	return r
}

// readAhead reads the small objects that some comparisons need, stripe by stripe.
func (d *duplicates) readAhead(ctx context.Context, pairs []pair, seen *digests) {
	offsets := make(map[protocol.QuarantinedStripe][]uint32)
	for _, p := range pairs {
		for _, e := range append(p.extents(), p.Extent) {
			_, known := seen.of(e)
			if v := d.checker.Map.Snapshot().Volumes[e.Volume]; v != nil && e.Sharers > 1 && !known {
				s := protocol.QuarantinedStripe{Ref: e.Ref(), Length: e.PartSize * uint32(v.Code().Parts())}
				offsets[s] = append(offsets[s], e.Offset)
			}
		}
	}
	eachAtOnce(slices.Collect(maps.Keys(offsets)), comparedAtOnce, func(s protocol.QuarantinedStripe) {
		found, _ := d.archive.Digests(ctx, s, offsets[s]...)
		seen.add(found)
	})
}
