package catalog

import (
	"bytes"
	"context"
	"errors"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// formerPlace gives a found object the id and the rank that it had, and the conditions under which it may take them again.
// Those are nil unless its reference and its row in the index have outlived its record. A delete would have removed that row.
func (g *group) formerPlace(ctx context.Context, h head, e Entry) (*Object, []clientv3.Cmp, error) {
	o, writes, since := *e.Object, e.Writes(), h.revision
	onlyCurrent := h.current != nil && !bytes.Equal(h.current.Value, h.newest.GetValue()) // so it is no copy, and must stay
	if len(writes) == 0 || onlyCurrent {
		return nil, nil, nil
	}
	n := Name{Bucket: e.Bucket, Key: o.Key, Version: o.Upload}
	if n.Version == "" {
		seen, err := g.readSince(ctx, since, one(refKey(writes[0].Extents[0])))
		if err != nil {
			return nil, nil, err
		}
		owner, _ := decode[reference](seen.first(0).GetValue())
		n.Version = owner.Version
	}
	if n.Version == "" || n.Version == NullVersion { // whose row may be a later null version's
		return nil, nil, nil
	}
	index := indexKey(n.Bucket, n.Key, n.Version)
	seen, err := g.readSince(ctx, since, one(index))
	if err != nil {
		return nil, nil, err
	}
	if o.rank, _ = decode[int64](seen.first(0).GetValue()); o.rank == 0 {
		return nil, nil, nil
	}
	key := o.recordKey(e.Bucket)
	if seen, err = g.readSince(ctx, since, one(key)); err != nil || seen.first(0) != nil {
		return nil, nil, err
	}
	o.VersionID, o.Latest = n.Version, o.rank > h.rank()
	when := []clientv3.Cmp{hasRank(index, o.rank), unchanged(key, nil)}
	if o.Latest {
		return &o, append(when, noneAbove(e.Bucket, o.Key, o.rank), unchanged(objectKey(e.Bucket, o.Key), h.current)), nil
	}
	return &o, append(when, unchanged(string(h.newest.Key), h.newest)), nil
}

// allVersions gives those of a key's objects whose records can be read, and the revision that they are at least as recent as.
func (g *group) allVersions(ctx context.Context, n Name) (all []Entry, revision int64, _ error) {
	scan := newScanner(g, versionsOf(n.Bucket, n.Key), maxBatch, 0)
	for {
		kv, err := scan.next(ctx)
		if kv == nil {
			return all, scan.revision(), err
		}
		if e, err := g.objectEntry(ctx, scan.revision(), n, kv); err == nil && !e.Object.DeleteMarker {
			all = append(all, *e)
		} else if err != nil && !errors.Is(err, ErrCorrupt) {
			return nil, 0, err
		}
	}
}
