package recode

import (
	"context"
	"slices"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

// inWantedPack says that an object shares a coded stripe that is to be recoded. To copy it alone would make whole copies of it again.
func (p *Packer) inWantedPack(e catalog.Entry) bool {
	x := e.Object.Extents
	return e.Object.Upload == "" && len(x) == 1 && x[0].Sharers > 1 && p.Recoder.wanted(x) && !p.Copies(x[0].Volume)
}

// widen moves those packs of some objects that fall to a shard, each as one. It counts the bytes, and gives the objects that are in no such pack.
func (p *Packer) widen(ctx context.Context, s Shard, page []catalog.Entry) (moved int64, others []catalog.Entry) {
	tried := make(map[string]bool)
	for _, e := range page {
		if !p.inWantedPack(e) {
			continue
		}
		q := &catalog.Queued{Bucket: e.Bucket, Blob: e.Object.Extents[0].Stripe.Blob()}
		if place := string(q.Place()); s.has(place) && !tried[place] {
			tried[place] = true
			n, err := p.repack(ctx, s.Group, q)
			if err != nil && ctx.Err() == nil {
				p.Log.Warn("cannot recode a pack", "bucket", q.Bucket, "error", err)
			}
			moved += n
		}
	}
	return moved, slices.DeleteFunc(page, p.inWantedPack)
}

// repack leaves to the next pass what does not fit one pack.
func (p *Packer) repack(ctx context.Context, group stripe.Group, q *catalog.Queued) (int64, error) {
	if err := p.Catalog.Occupants(ctx, group, []*catalog.Queued{q}); err != nil {
		return 0, err
	}
	b := &batch{size: int64(p.Archive.PackSize())}
	b.add(source{Queued: q})
	moved, err := p.pack(ctx, p.Archive.WidenPack, group, q.Bucket, b.last().Objects)
	return sizeOf(moved), err
}
