package catalog

import (
	"context"
	"encoding/hex"
	"errors"
	"slices"
)

var errOwned = errors.New("another record has one of its writes")

// Ownerless says that a found object can be recorded without taking a reference from a live object or upload.
// All attempts at one write have the same reference, so this is false of one that failed, if another was committed.
func (c *Catalog) Ownerless(ctx context.Context, e Entry) (bool, error) {
	_, err := c.disentangle(ctx, e)
	if errors.Is(err, errOwned) {
		return false, nil
	}
	return err == nil, err
}

// disentangle gives a found object in a form whose rows no other record needs, or errOwned. That stays so while those rows
// are not written, since an owner never takes a stripe back. An object whose parts have moved may still have the trace and
// the part keys. The found one then goes without a trace, and gets an upload id of its own.
func (c *Catalog) disentangle(ctx context.Context, e Entry) (Entry, error) {
	g, o := c.groupOf(e.Bucket, e.Key()), *e.Object
	e.Object = &o
	if o.Size > 0 && len(o.Trace) > 0 {
		if owned, err := g.anyLive(ctx, []string{refKey(o.Trace[0])}); err != nil {
			return e, err
		} else if owned {
			o.Trace = nil
		}
	}
	var refs []string
	for _, w := range e.Writes() {
		refs = append(refs, refKey(w.Extents[0]))
	}
	if owned, err := g.anyLive(ctx, refs); err != nil {
		return e, err
	} else if owned {
		return e, errOwned
	}
	if !o.paged() {
		return e, nil
	}
	if owned, err := g.anyLivePart(ctx, o.Upload); !owned {
		return e, err
	}
	id, err := c.NewBlob(ctx, g.id)
	o.Upload = hex.EncodeToString(id[:])
	return e, err
}

func (g *group) anyLivePart(ctx context.Context, upload string) (bool, error) {
	var refs []string
	err := g.walkLatest(ctx, under(partSpace+upload), func(kv *keyValue) error {
		if p, _ := decodePart(kv); len(p.Extents) > 0 { // an unreadable part names no stripes
			refs = append(refs, refKey(p.Extents[0]))
		}
		return nil
	})
	if err != nil {
		return false, err
	}
	return g.anyLive(ctx, refs)
}

// anyLive says that one of some references keeps a stripe alive. It sees every change acknowledged before it began.
func (g *group) anyLive(ctx context.Context, refs []string) (bool, error) {
	var claims []*claim
	var since int64
	err := g.eachLatest(ctx, refs, func(_ int, kv *keyValue, revision int64) error {
		since = revision
		if kv != nil {
			claims = append(claims, new(decodeClaim(kv)))
		}
		return nil
	})
	if err != nil {
		return false, err
	}
	for some := range slices.Chunk(claims, ownersPerCall) {
		if err := g.askOwners(ctx, since, some); err != nil {
			return false, err
		}
	}
	return slices.ContainsFunc(claims, func(c *claim) bool { return c.garbled || len(c.live) > 0 }), nil
}
