package catalog

import (
	"bytes"
	"context"
	"errors"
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
	row, current := o.recordKey(bucket), objectKey(bucket, o.Key)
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
		// The record is written even if edit has left it alone. That guards the other operations, and tells readers.
		value := encodeObject(now)
		ops = append(ops, clientv3.OpPut(row, value))
		if row != current {
			isCopy := clientv3.Compare(clientv3.Value(current), "=", string(record.Value))
			ops = append(ops, clientv3.OpTxn([]clientv3.Cmp{isCopy}, []clientv3.Op{clientv3.OpPut(current, value)}, nil))
		}
		return txn{when: []clientv3.Cmp{unchanged(row, record)}, then: ops}, nil
	}
	return change{
		group: c.groupOf(bucket, o.Key), bucket: bucket, key: o.Key, record: row,
		reads: append([]span{one(row)}, more...), decide: decide,
	}
}

// sameVersion compares what no amendment changes. The row alone would not do, since an overwrite can take it.
func (o *Object) sameVersion(other *Object) bool {
	return o.rank == other.rank && o.Upload == other.Upload && o.Modified.Equal(other.Modified) && o.MD5 == other.MD5
}

// amendTries bounds how often amend looks for its version again.
const amendTries = 8

// amend is a client's amendment of the version with a name. It gives that version as it was left. If the name has no id, it applies
// only while the version is the current one. event is empty if S3 announces no such change.
func (c *Catalog) amend(
	ctx context.Context, n Name, event EventType, edit func(bucketRecord, *Object) error, also ...clientv3.Op,
) (amended *Object, _ error) {
	if err := checkVersionID(n.Version); err != nil {
		return nil, err
	}
	o := c.Peek(ctx, n.Bucket, n.Key) // a right guess saves a round trip
	if o != nil && n.Version != "" && n.Version != o.id() {
		o = nil
	}
	current := objectKey(n.Bucket, n.Key)
	for range amendTries {
		var err error
		if o == nil {
			if o, err = c.LookupVersion(ctx, n.Bucket, n.Key, n.Version); err != nil {
				return nil, err
			}
		}
		var b bucketRecord
		ch := c.amendment(n.Bucket, o, []span{one(current)}, func(now *Object, _ snapshot) ([]clientv3.Op, error) {
			amended = now
			locked := now.Lock
			if err := edit(b, now); err != nil || event == "" {
				return slices.Concat(also, now.lockedWrite().grow(locked, now.Lock)), err
			}
			ops, err := c.announce(ctx, b, eventOf(event, n.Bucket, b.shown(new(*now))))
			return append(ops, also...), err
		})
		decide := ch.decide
		ch.decide = func(ctx context.Context, bucket bucketRecord, seen snapshot) (txn, error) {
			if b = bucket; n.Version != "" {
				return decide(ctx, b, seen)
			} else if !bytes.Equal(seen.first(0).GetValue(), seen.first(1).GetValue()) {
				return txn{}, ErrPrecondition
			}
			t, err := decide(ctx, b, seen)
			t.when = append(t.when, unchanged(current, seen.first(1)))
			return t, err
		}
		if err := c.apply(ctx, ch); err == nil {
			return b.shown(amended), nil
		} else if !errors.Is(err, ErrPrecondition) {
			return nil, err
		}
		o = nil
	}
	return nil, ErrContended
}
