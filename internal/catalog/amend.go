package catalog

import (
	"context"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// amendment is the change that edits a version's record in place. The version keeps its id, its date and its place among the
// others, so this works in a write-once bucket, and on an old version.
//
// In each try, edit is given the record as it is now, and what the spans in more hold. It changes the former, and gives any other
// operations that belong in the same step. The change gives ErrPrecondition if the version is gone. It does so too if its record
// has just moved among the key's versions, as when versioning begins: look it up again then.
func (c *Catalog) amendment(
	bucket string, o *Object, more []span, edit func(now *Object, more snapshot) ([]clientv3.Op, error),
) change {
	row := o.recordKey(bucket)
	decide := func(_ context.Context, _ bucketRecord, seen snapshot) (txn, error) {
		record := seen.first(0)
		now, err := decodeObject(o.Key, record)
		if err != nil {
			return txn{}, err
		} else if now == nil || !now.sameVersion(o) {
			return txn{}, ErrPrecondition
		}
		ops, err := edit(now, seen.from(1))
		if err != nil {
			return txn{}, err
		}
		return rewrite(bucket, record, now, ops), nil
	}
	return change{
		group: c.groupOf(bucket, o.Key), bucket: bucket, key: o.Key, record: row,
		reads: append([]span{one(row)}, more...), decide: decide,
	}
}

// rewrite replaces the record that was read, which may be a version's own or the current version's copy, and keeps the two in step.
// It writes the record even if that is as before. This guards the other operations, and tells readers.
func rewrite(bucket string, read *keyValue, o *Object, ops []clientv3.Op) txn {
	row, current, value := o.recordKey(bucket), objectKey(bucket, o.Key), encodeObject(o)
	ops = append(ops, clientv3.OpPut(row, value))
	if row != current {
		isCopy := clientv3.Compare(clientv3.Value(current), "=", string(read.Value))
		ops = append(ops, clientv3.OpTxn([]clientv3.Cmp{isCopy}, []clientv3.Op{clientv3.OpPut(current, value)}, nil))
	}
	return txn{when: []clientv3.Cmp{unchanged(string(read.Key), read)}, then: ops}
}

// sameVersion compares what no amendment changes. The row alone would not do, since an overwrite can take it.
func (o *Object) sameVersion(other *Object) bool {
	return o.rank == other.rank && o.Upload == other.Upload && o.Modified.Equal(other.Modified) && o.MD5 == other.MD5
}

// amend is a client's amendment of the version with a name. It gives that version as it was left. If the name has no id, it applies
// to whichever version is current. event is empty if S3 announces no such change.
func (c *Catalog) amend(
	ctx context.Context, n Name, event EventType, edit func(bucketRecord, *Object) error, also ...clientv3.Op,
) (amended *Object, _ error) {
	if err := checkVersionID(n.Version); err != nil {
		return nil, err
	}
	edit = asImport(ctx, edit)
	g := c.groupOf(n.Bucket, n.Key)
	decide := func(ctx context.Context, b bucketRecord, seen snapshot) (txn, error) {
		o, record, err := g.resolveName(ctx, n, b, seen)
		if err != nil {
			return txn{}, err
		}
		locked := o.Lock
		if err := edit(b, o); err != nil {
			return txn{}, err
		}
		amended = b.shown(new(*o))
		ops := o.lockedWrite().grow(locked, o.Lock)
		if event != "" {
			ops, err = c.announce(ctx, b, eventOf(event, n.Bucket, amended))
		}
		return rewrite(n.Bucket, record, o, slices.Concat(ops, also)), err
	}
	ch := change{group: g, bucket: n.Bucket, key: n.Key, reads: []span{one(objectKey(n.Bucket, n.Key))}, decide: decide}
	if err := c.apply(ctx, c.inTurn(ch, roundOf(n.Bucket, n.Key))); err != nil {
		return nil, err
	}
	return amended, nil
}
