package recode

import (
	"context"
	"encoding/binary"
	"slices"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

// An outage's writes are a few among billions of objects, so they are found from the nodes' lists of their volumes.
// A site that lacks a share of such a volume cannot list it, and walks the whole catalog instead. So does encryption, which wants any object.

// Lists are those of a gateway's own site.
type Lists interface {
	// Complete says that the site has a share of every volume on three sites that holds anything.
	Complete(context.Context) bool
	// Next gives a page of the first such volume's stripes that has any after a place, ascending, and the place where it ends.
	// Places are ordered by volume and then by id. At the end there is no more.
	Next(_ context.Context, after stripe.Ref) (ids []stripe.ID, through stripe.Ref, more bool)
}

// listed begins a cursor in the lists. No key of the catalog does.
const listed = 0

func cursorAt(place stripe.Ref) []byte {
	return append(binary.BigEndian.AppendUint32([]byte{listed}, uint32(place.Volume)), place.ID[:]...)
}

func placeOf(cursor []byte) (_ stripe.Ref, inLists bool) {
	if len(cursor) != len(cursorAt(stripe.Ref{})) || cursor[0] != listed {
		return stripe.Ref{}, false
	}
	return stripe.Ref{Volume: volume.ID(binary.BigEndian.Uint32(cursor[1:])), ID: stripe.ID(cursor[5:])}, true
}

// page gives some objects that may need recoding, and the cursor after them. That is nil at the start and at the end.
func (r *Recoder) page(ctx context.Context, group stripe.Group, cursor []byte) ([]catalog.Entry, []byte, error) {
	after, inLists := placeOf(cursor)
	if r.encrypting() || !inLists && (cursor != nil || r.Lists == nil || !r.Lists.Complete(ctx)) {
		return r.Catalog.Page(ctx, group, cursor, pageObjects)
	}
	ids, through, more := r.Lists.Next(ctx, after)
	if !more {
		return nil, nil, ctx.Err()
	}
	ids = slices.DeleteFunc(ids, func(id stripe.ID) bool { return id.Reserved() || id.Blob().Group() != group })
	ids = slices.CompactFunc(ids, func(a, b stripe.ID) bool { return a.Blob() == b.Blob() })
	blobs := make([]stripe.Blob, len(ids))
	for i, id := range ids {
		blobs[i] = id.Blob()
	}
	entries, n, err := r.Catalog.PageBy(ctx, group, blobs, pageObjects)
	if err == nil && n < len(ids) {
		through.ID = ids[n-1]
	}
	return entries, cursorAt(through), err
}
