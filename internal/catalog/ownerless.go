package catalog

import (
	"context"
	"encoding/hex"
	"errors"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

// A found object may have rows in common with a live one. All attempts at a write have the same reference, and all
// attempts at an upload the same part keys, as has an object whose parts have moved. To take such a row would have the
// live one erased. So what is set aside gets rows of its own, and what gets its key back takes only rows that nothing needs.

var errOwned = errors.New("another record has one of its writes")

// refersTo says that a reference's key is of this extent's write. That of an object which was set aside has a suffix.
func refersTo(key string, e stripe.Extent) bool { return strings.HasPrefix(key, refKey(e)) }

// Attempt is what a live record lists for some write.
type Attempt struct {
	Bucket, Key string
	Extents     []stripe.Extent
}

// RecordedAttempts gives those that references keep alive, of the write of which first begins an attempt.
func (c *Catalog) RecordedAttempts(ctx context.Context, first stripe.Extent) (attempts []Attempt, _ error) {
	g := c.groups[first.Stripe.Blob().Group()]
	seen, err := g.read(ctx, linearizable, under(refKey(first)))
	if err != nil {
		return nil, err
	}
	claims, err := g.claimsOf(ctx, seen.revision, seen.all(0))
	for _, claim := range claims {
		if len(claim.write) > 0 {
			attempts = append(attempts, Attempt{claim.owner.Bucket, claim.owner.Key, claim.write})
		}
	}
	return attempts, err
}

// freeRows gives those of a found object if no other record needs any, and else errOwned. That stays so while they are
// not written, since an owner never takes a stripe back.
func (c *Catalog) freeRows(ctx context.Context, e Entry) ([]*keyValue, error) {
	g := c.groupOf(e.Bucket, e.Key())
	if e.Bucket == AsideBucket {
		id, err := c.NewBlob(ctx, g.id)
		return e.ownRows(id), err
	}
	var refs []string
	for _, w := range e.Writes() {
		refs = append(refs, refKey(w.Extents[0]))
	}
	if e.Object.paged() {
		err := g.walkLatest(ctx, under(partSpace+e.Object.Upload), func(kv *keyValue) error {
			if p, _ := decodePart(kv); len(p.Extents) > 0 { // an unreadable part names no stripes
				refs = append(refs, refKey(p.Extents[0]))
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return e.Rows(), g.checkSpent(ctx, refs)
}

// ownRows has a new id as the suffix of each reference, and in the place of the upload's.
func (e Entry) ownRows(id stripe.Blob) []*keyValue {
	if e.Object.Upload != "" {
		e.Object = new(*e.Object)
		e.Object.Upload = hex.EncodeToString(id[:])
	}
	return withSuffix(e.Rows(), id)
}

// LoadedRows are the Rows that a backup is loaded as. An object that was set aside may list another's stripes, and so keeps references
// of its own.
func (e Entry) LoadedRows(g stripe.Group) []*keyValue {
	if e.Bucket != AsideBucket || e.Object == nil {
		return e.Rows()
	}
	return withSuffix(e.Rows(), stripe.MakeBlob(g, e.Object.Modified, xxh3.HashString(indexKey(e.Bucket, e.Key(), e.Object.VersionID))))
}

func withSuffix(rows []*keyValue, id stripe.Blob) []*keyValue {
	for _, row := range rows {
		if row.Key[0] == refSpace[0] {
			row.Key = append(row.Key, id[:]...)
		}
	}
	return rows
}

// checkSpent gives errOwned if one of some references keeps a stripe alive. It sees every change acknowledged before it began.
func (g *group) checkSpent(ctx context.Context, keys []string) error {
	var refs []*keyValue
	var since int64
	err := g.eachLatest(ctx, keys, func(_ int, kv *keyValue, revision int64) error {
		since = revision
		if kv != nil {
			refs = append(refs, kv)
		}
		return nil
	})
	if err != nil {
		return err
	}
	claims, err := g.claimsOf(ctx, since, refs)
	if slices.ContainsFunc(claims, func(c *claim) bool { return c.garbled || len(c.live) > 0 }) {
		return errOwned
	}
	return err
}

func (g *group) claimsOf(ctx context.Context, since int64, refs []*keyValue) (claims []*claim, _ error) {
	for _, kv := range refs {
		claims = append(claims, new(decodeClaim(kv)))
	}
	var all errgroup.Group
	all.SetLimit(readsAtOnce) // owners lie all over the store, so each is a read of the ledger's SSD
	for some := range slices.Chunk(claims, spansPerCall) {
		all.Go(func() error { return g.askOwners(ctx, since, some) })
	}
	if err := all.Wait(); err != nil {
		return nil, err
	}
	return claims, nil
}
