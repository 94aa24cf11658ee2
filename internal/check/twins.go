package check

import (
	"context"
	"maps"
	"slices"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

// withoutTwins leaves out the runs whose write the catalog has in another place. A loss of metadata leaves those, if packing or
// recoding had made a copy. The other place must be readable, or this run may be the only one.
func (d *Doomed) withoutTwins(ctx context.Context, runs []run) []run {
	_, _, replaced, _ := d.byTheirKeys(ctx, runs) // if the catalog cannot say, there are none
	volumes, places := d.checker.Map.Snapshot().Volumes, make(map[protocol.QuarantinedStripe]bool)
	replaced = slices.DeleteFunc(replaced, func(p pair) bool { return len(p.extents()) == 0 || volumes[p.extents()[0].Volume] == nil })
	for _, p := range replaced {
		e := p.extents()[0]
		places[protocol.QuarantinedStripe{Ref: e.Ref(), Length: e.PartSize * uint32(volumes[e.Volume].Code().Parts())}] = true
	}
	recorded := make(map[stripe.Extent]run)
	for _, r := range d.runs(ctx, slices.Collect(maps.Keys(places))) {
		recorded[r.Extent] = r
	}
	twins := make(map[stripe.Extent]bool)
	for _, p := range replaced {
		other, read := recorded[p.extents()[0]]
		twins[p.Extent] = read && !p.isOf(other.Extent) && (p.copies(other) || other.copies(p.run))
	}
	return slices.DeleteFunc(runs, func(r run) bool { return twins[r.Extent] })
}

// copies says that r was made from the write of another run, or from the same write as that.
func (r run) copies(other run) bool {
	origin, others := r.Label.Origin, other.Label.Origin
	return origin != nil && (other.isOf(*origin) || others != nil && *others == *origin)
}

// isOf says whether r belongs to the write that begins with an extent. One of several runs has its blob to itself.
func (r run) isOf(first stripe.Extent) bool {
	return r.Extent.Stripe.Blob() == first.Stripe.Blob() && (r.Label.Start > 0 || r.Extent.Offset == first.Offset)
}
