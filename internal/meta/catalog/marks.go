package catalog

import (
	"context"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

// A delete, an abort or a refusal leaves no record of its key, but only dates a cell. That no cell was dated after a write
// proves that none of them followed it only if the group has kept every such mark since. It has kept them:
//
//   - always, if ledgers have had it from the start;
//   - since its migration from etcd, if it had one. 0.1.0 marked nothing, and 0.1.1 only deletes, until a restore;
//   - since the date under marksSinceKey, if it was loaded from a backup, which has no cells, or has given up changes.

const marksSinceKey = groupSpace + "marks"

// markCell dates a cell.
func (c *Catalog) markCell(cell string) clientv3.Op {
	date := timeKey("", c.now())
	isLater := clientv3.Compare(clientv3.Value(cell), ">", date) // which fails if there is none
	return clientv3.OpTxn([]clientv3.Cmp{isLater},
		[]clientv3.Op{clientv3.OpPut(cell, "", clientv3.WithIgnoreValue())}, []clientv3.Op{clientv3.OpPut(cell, date)})
}

// markedSince is also true of a cell that 0.1.1 wrote, which has no date.
func markedSince(cell *keyValue, t time.Time) bool {
	return cell != nil && (len(cell.Value) == 0 || string(cell.Value) >= timeKey("", t.Add(-clocksDiffer)))
}

// Refuse records that a write, which may have been stored in full, will never be committed.
func (c *Catalog) Refuse(ctx context.Context, l stripe.Label) error {
	return c.groupOf(l.Bucket, l.Key).writeAll(ctx, []clientv3.Op{c.markCell(refusalCellOf(l.Bucket, l.Key))})
}

// unmarked gives the conditions under which the marks go on proving that no client was told that a found object is gone,
// or nil if they do not prove it. It also gives the revision at which they did.
func (g *group) unmarked(ctx context.Context, f *Found) (when []clientv3.Cmp, revision int64, _ error) {
	deleted, refused := cellOf(f.Bucket, f.Key()), refusalCellOf(f.Bucket, f.Key())
	seen, err := g.read(ctx, linearizable, one(deleted), one(refused), one(marksSinceKey), one(stampKey))
	if err != nil {
		return nil, 0, err
	}
	stored, since := f.Began, seen.first(2)
	if f.Stored.After(stored) {
		stored = f.Stored
	}
	undated := since == nil && seen.first(3).GetCreateRevision() == backupRevision
	if f.BeforeLedgers || undated || markedSince(since, stored) || markedSince(seen.first(0), f.Began) || markedSince(seen.first(1), f.Began) {
		return nil, 0, nil
	}
	return []clientv3.Cmp{unchanged(deleted, seen.first(0)), unchanged(refused, seen.first(1))}, seen.revision, nil
}

// DistrustMarks records that some marks may have been lost before now.
func (c *Catalog) DistrustMarks(ctx context.Context) error {
	return c.eachGroup(func(g *group) error { return g.writeAll(ctx, []clientv3.Op{c.markCell(marksSinceKey)}) })
}

// dateMarks is for a group that 0.2.0 loaded from a backup, without saying when. Its marks count from now on.
func (c *Catalog) dateMarks(ctx context.Context, g *group) error {
	seen, err := g.read(ctx, local, one(marksSinceKey), one(stampKey))
	if err != nil || seen.first(0) != nil || seen.first(1).GetCreateRevision() != backupRevision {
		return err
	}
	return g.writeAll(ctx, []clientv3.Op{c.markCell(marksSinceKey)})
}
