package catalog

import (
	"context"
	"slices"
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
//
// Keys share the cells, so a later date there may be another key's. Each therefore also dates a mark of the key's own, which
// 0.2.0 did not. Account removes those. That a key has none since a write is proof in two cases:
//
//   - The write began after the date under exactSinceKey, which is later than any mark that was removed or never made.
//   - The write's reference is there, and accountedKey is. Each reference without an owner has then kept its key's mark.

const (
	marksSinceKey = groupSpace + "marks"
	exactSinceKey = groupSpace + "exact"
	accountedKey  = groupSpace + "accounted"
)

// mark dates a cell, and another mark if the group has begun to keep those.
func mark(cell, own string, at time.Time) clientv3.Op {
	date := timeKey("", at)
	shared := raiseDate(cell, date)
	return clientv3.OpTxn([]clientv3.Cmp{unchanged(exactSinceKey, nil)}, []clientv3.Op{shared}, []clientv3.Op{shared, raiseDate(own, date)})
}

// markDeleted dates a delete no earlier than the version that it removes, if there is one, although clocks differ.
func (c *Catalog) markDeleted(bucket, key string, removed *Object) clientv3.Op {
	at := c.now()
	if removed != nil {
		at = follow(at, at, removed.Modified)
	}
	return mark(cellOf(bucket, key), markOf(bucket, key), at)
}

// markAbsent is for a delete that frees nothing, and so may add no row to a full catalog.
func (c *Catalog) markAbsent(bucket, key string) clientv3.Op {
	if c.Room(bucket, key) != nil {
		return mark(cellOf(bucket, key), crowdedCellOf(bucket, key), c.now())
	}
	return c.markDeleted(bucket, key, nil)
}

func (c *Catalog) markRefused(bucket, key string) clientv3.Op {
	return mark(refusalCellOf(bucket, key), markOf(bucket, key), c.now())
}

// markCell dates a cell.
func (c *Catalog) markCell(cell string) clientv3.Op { return raiseDate(cell, timeKey("", c.now())) }

// raiseDate writes the row in any case, but never with an earlier date than it has.
func raiseDate(cell, date string) clientv3.Op {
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
	g := c.groupOf(l.Bucket, l.Key)
	if m, _ := ParseMeta(l.Meta); m.Imported.Mark != 0 {
		if seen, err := g.read(ctx, local, markReads(l.Bucket, l.Key)...); err == nil {
			return g.writeAll(ctx, c.markImportRefused(l.Bucket, l.Key, l.Life, keyMarks{seen}))
		}
	}
	return g.writeAll(ctx, []clientv3.Op{c.markRefused(l.Bucket, l.Key)})
}

// unmarked gives the conditions under which the marks go on proving that no client was told that a found object is gone,
// or nil if they do not prove it. It also gives the revision at which they did.
func (g *group) unmarked(ctx context.Context, f *Found) (when []clientv3.Cmp, revision int64, _ error) {
	const stamp, marksSince, exactSince, accounted, ref, deleted, refused, own, crowded = 0, 1, 2, 3, 4, 5, 6, 7, 8
	rows := []span{
		stamp: one(stampKey), marksSince: one(marksSinceKey), exactSince: one(exactSinceKey), accounted: one(accountedKey),
		ref: one(f.lastReference()), deleted: one(cellOf(f.Bucket, f.Key())), refused: one(refusalCellOf(f.Bucket, f.Key())),
		own: one(markOf(f.Bucket, f.Key())), crowded: one(crowdedCellOf(f.Bucket, f.Key())),
	}
	seen, err := g.read(ctx, linearizable, rows...)
	if err != nil {
		return nil, 0, err
	}
	stored := f.Began
	if f.Stored.After(stored) {
		stored = f.Stored
	}
	undated := seen.first(marksSince) == nil && seen.first(stamp).GetCreateRevision() == backupRevision
	if f.BeforeLedgers || undated || markedSince(seen.first(marksSince), stored) {
		return nil, 0, nil
	}
	earlier := func(row int) bool { return !markedSince(seen.first(row), f.Began) }
	same := func(row int) clientv3.Cmp { return unchanged(rows[row].from, seen.first(row)) }
	exact := seen.first(exactSince) != nil
	complete := earlier(exactSince) || seen.first(accounted) != nil && f.committedBy(seen.first(ref))
	byCells, byOwn := earlier(deleted) && earlier(refused), earlier(own) && earlier(crowded)
	switch {
	case exact && (byCells || complete && byOwn):
		when = []clientv3.Cmp{same(own), same(crowded)}
	case byCells:
		when = []clientv3.Cmp{same(deleted), same(refused)}
	}
	return when, seen.revision, nil
}

// lastReference is the one that was written together with the object's record.
func (f *Found) lastReference() string {
	var first stripe.Extent
	if extents := slices.Concat(f.Object.Trace, f.Object.Extents); len(extents) > 0 {
		first = extents[0]
	}
	return refKey(first)
}

func (f *Found) committedBy(ref *keyValue) bool {
	owner, err := decode[reference](ref.GetValue())
	return err == nil && owner.Bucket == f.Bucket && owner.Key == f.Key()
}

// DistrustMarks records that some marks may have been lost before now.
func (c *Catalog) DistrustMarks(ctx context.Context) error {
	return c.eachGroup(func(g *group) error {
		seen, err := g.read(ctx, linearizable, lostPeriods, one(marksSinceKey), under(secondSpace))
		if err != nil {
			return err
		}
		now := c.now()
		ops := []clientv3.Op{raiseDate(marksSinceKey, timeKey("", now))}
		for _, row := range (lostVacancies{seen.all(0), seen.first(1)}).andNow(seen.all(2), now) {
			ops = append(ops, raiseDate(string(row.Key), string(row.Value)))
		}
		return g.writeAll(ctx, ops)
	})
}

// LostChangesSince says that a group may lack changes that were acknowledged after a time.
func (c *Catalog) LostChangesSince(ctx context.Context, id stripe.Group, t time.Time) (bool, error) {
	seen, err := c.groups[id].read(ctx, linearizable, one(marksSinceKey))
	return err == nil && markedSince(seen.first(0), t), err
}

// BeforeLoss gives a test for the stripes whose records a loaded backup or an accepted loss may have left out.
func (c *Catalog) BeforeLoss(ctx context.Context) (func(stripe.ID) bool, error) {
	losses := make([]*keyValue, len(c.groups))
	for i, g := range c.groups {
		seen, err := g.read(ctx, linearizable, one(marksSinceKey))
		if err != nil {
			return nil, err
		}
		losses[i] = seen.first(0)
	}
	return func(id stripe.ID) bool {
		return slices.ContainsFunc(losses, func(loss *keyValue) bool { return markedSince(loss, id.Blob().Time()) })
	}, nil
}

// dateMarks is for a group that 0.2.0 loaded from a backup, without saying when. Its marks count from now on.
func (c *Catalog) dateMarks(ctx context.Context, g *group) error {
	seen, err := g.read(ctx, local, one(marksSinceKey), one(stampKey))
	if err != nil || seen.first(0) != nil || seen.first(1).GetCreateRevision() != backupRevision {
		return err
	}
	return g.writeAll(ctx, []clientv3.Op{c.markCell(marksSinceKey)})
}
