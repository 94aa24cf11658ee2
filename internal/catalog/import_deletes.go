package catalog

import (
	"context"
	"encoding/binary"
	"errors"
	"time"

	"github.com/zeebo/xxh3"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// An import must not undo a delete, and must not set a key's date back. It learns of deletes from two kinds of row:
//
//   - Whoever removes an imported version leaves a row for it, which stays for as long as the bucket does.
//   - Any delete dates its key's own mark, which stays for a day or more (see marks.go).
//
// An abort or a refusal dates that mark too, and an import that is interrupted leaves many. So each of an import's also writes a row
// beside the mark. While the two have one revision, the mark stands for no delete.

// removalsOf are the rows of a key's imported versions that were removed. life is its bucket's Created.
func removalsOf(bucket string, life int64, key string) span {
	hash := xxh3.HashString128(key).Bytes()
	return under(removalsIn(bucket, life) + string(hash[:]))
}

func removalsIn(bucket string, life int64) string {
	return removalSpace + name(bucket, string(binary.BigEndian.AppendUint64(nil, uint64(life))))
}

func (s *replacement) removalKey(b bucketRecord, mark uint64) string {
	return string(binary.BigEndian.AppendUint64([]byte(removalsOf(s.bucket, b.Created, s.key).from), mark))
}

// noteRemoval gives the operation, if one is needed, that keeps a version from being imported again.
func (s *replacement) noteRemoval(b bucketRecord, o *Object) []clientv3.Op {
	if o.Headers.Imported.Mark == 0 || s.cond.Import != (Import{}) {
		return nil
	}
	return []clientv3.Op{clientv3.OpPut(s.removalKey(b, o.Headers.Imported.Mark), encode(removalRecord{s.c.now().UnixMilli(), o.Headers.Imported.Date}))}
}

type removalRecord struct {
	At   int64 `cbor:"1,keyasint"` // in Unix milliseconds
	Date int64 `cbor:"2,keyasint"` // the version's Imported.Date
}

// keyMarks is a read of markReads.
type keyMarks struct{ snapshot }

const (
	keyCell = iota
	keyOwn
	keyImportRefused
	keyCrowded
	keyMarksSince
	keyExactSince
	keyMore // the first of its caller's
)

func markReads(bucket, key string) []span {
	return []span{
		keyCell: one(cellOf(bucket, key)), keyOwn: one(markOf(bucket, key)), keyImportRefused: one(importRefusalOf(bucket, key)),
		keyCrowded: one(crowdedCellOf(bucket, key)), keyMarksSince: one(marksSinceKey), keyExactSince: one(exactSinceKey),
	}
}

// importRefusalOf comes just after the key's own mark, so Account never removes it first.
func importRefusalOf(bucket, key string) string { return markOf(bucket, key) + "i" }

// dateIn is zero for a row that is absent, and now for one of 0.1.1, which wrote no dates.
func dateIn(row *keyValue, now time.Time) int64 {
	switch {
	case row == nil:
		return 0
	case len(row.Value) < 8:
		return now.UnixMilli()
	}
	return int64(binary.BigEndian.Uint64(row.Value) >> 16)
}

// own is the date of the key's own mark, or zero if only imports have dated that.
func (m keyMarks) own(now time.Time) int64 {
	if m.first(keyOwn).GetModRevision() == m.first(keyImportRefused).GetModRevision() {
		return 0
	}
	return dateIn(m.first(keyOwn), now)
}

// recentDelete is the date of a delete in the bucket's life that the key's own mark still shows, or zero. A client's abort
// looks the same if a key of its cell was deleted.
func (m keyMarks) recentDelete(life int64, now time.Time) int64 {
	if date := min(m.own(now), dateIn(m.first(keyCell), now)); date > life {
		return date
	}
	return 0
}

// latestDelete gives a date that no deleted version of the key was after. It is zero if the marks prove that the key has not been
// deleted in its bucket's life.
func (m keyMarks) latestDelete(life int64, now time.Time) int64 {
	dateOf := func(row int) int64 { return dateIn(m.first(row), now) }
	date := dateOf(keyCell)
	if m.first(keyExactSince) != nil {
		date = min(date, max(dateOf(keyExactSince), m.own(now), dateOf(keyCrowded)))
	}
	if date = max(date, dateOf(keyMarksSince)); date < life-clocksDiffer.Milliseconds() {
		return 0
	}
	return date
}

// checkDeletes refuses an import's step that would undo a delete, and gives the conditions under which it undoes none.
// For a key's first version it also sets s.deleted.
func (s *replacement) checkDeletes(ctx context.Context, b bucketRecord, revision int64) (while []clientv3.Cmp, _ error) {
	step := s.cond.Import
	if step == (Import{}) {
		return nil, nil
	}
	removed := removalsOf(s.bucket, b.Created, s.key)
	if step.After != 0 {
		removed = under(s.removalKey(b, step.Mark))
	}
	removed.limit = 1
	rows := append(markReads(s.bucket, s.key), removed)
	seen, err := s.c.groupOf(s.bucket, s.key).readSince(ctx, revision, rows...)
	if err != nil {
		return nil, err
	}
	marks, now := keyMarks{seen}, s.c.now()
	if !step.Overrides {
		if seen.first(keyMore) != nil || step.After == 0 && marks.recentDelete(b.Created, now) != 0 {
			return nil, ErrPrecondition
		}
		while = append(while, unwrittenSince(removed, 0))
	}
	if step.After != 0 {
		return while, nil
	}
	s.deleted = marks.latestDelete(b.Created, now)
	same := func(row int) clientv3.Cmp { return unchanged(rows[row].from, seen.first(row)) }
	if seen.first(keyExactSince) == nil {
		return append(while, same(keyCell)), nil
	}
	return append(while, same(keyOwn), same(keyCrowded)), nil
}

// markImportRefused is markRefused for a write that is an import's. m may be old.
func (c *Catalog) markImportRefused(bucket, key string, life int64, m keyMarks) []clientv3.Op {
	now, refused := c.now(), c.markRefused(bucket, key)
	if m.recentDelete(life, now) != 0 {
		return []clientv3.Op{refused}
	}
	// A delete writes both the cell and the mark, so either shows that none has come since.
	note := []clientv3.Op{clientv3.OpPut(importRefusalOf(bucket, key), timeKey("", now))}
	byMark := clientv3.OpTxn([]clientv3.Cmp{unchanged(markOf(bucket, key), m.first(keyOwn))}, note, nil)
	return []clientv3.Op{clientv3.OpTxn([]clientv3.Cmp{unchanged(cellOf(bucket, key), m.first(keyCell))}, note, []clientv3.Op{byMark}), refused}
}

// Deletes is what the catalog recalls of a key's deletes in its bucket's life.
type Deletes struct {
	Last     time.Time        // zero if it recalls none
	Imported map[uint64]int64 // the Date of each imported version that was removed, by its Mark
}

// Deletes sees all that were acknowledged before the call.
func (c *Catalog) Deletes(ctx context.Context, b *Bucket, key string) (Deletes, error) {
	g, life, now := c.groupOf(b.Name, key), b.Created.UnixMilli(), c.now()
	seen, err := g.read(ctx, linearizable, markReads(b.Name, key)...)
	if err != nil {
		return Deletes{}, err
	}
	d, last, removed := Deletes{Imported: make(map[uint64]int64)}, keyMarks{seen}.recentDelete(life, now), removalsOf(b.Name, life, key)
	err = g.walk(ctx, seen.revision, removed, func(row *keyValue) error {
		r, err := decode[removalRecord](row.Value)
		if mark := row.Key[len(removed.from):]; len(mark) == 8 {
			d.Imported[binary.BigEndian.Uint64(mark)], last = r.Date, max(last, r.At)
		}
		return err
	})
	if last != 0 {
		d.Last = fromMillis(last)
	}
	return d, err
}

// forgetRemovals deletes a page of the rows of buckets that are gone.
func (c *Catalog) forgetRemovals(ctx context.Context, g *group) (more bool, _ error) {
	for rest := under(removalSpace); ; {
		rest.limit = 1
		seen, err := g.read(ctx, local, rest)
		if err != nil || seen.first(0) == nil {
			return false, err
		}
		first := seen.first(0).Key
		n := nameOf(first) // whose key begins with the life
		if len(n.Key) < 8 {
			rest.from = after(string(first))
			continue
		}
		life := int64(binary.BigEndian.Uint64([]byte(n.Key)))
		rows := span{from: string(first), to: beyond(removalsIn(n.Bucket, life)), limit: prunePage}
		if b, err := c.readBucket(ctx, n.Bucket); err == nil && b.Created == life {
			rest.from = max(rows.to, after(rows.from))
			continue
		} else if err != nil && !errors.Is(err, ErrNoSuchBucket) {
			return false, err
		}
		if seen, err = g.read(ctx, local, rows); err != nil || seen.first(0) == nil {
			return false, err
		}
		page := seen.all(0)
		return true, g.writeAll(ctx, []clientv3.Op{clientv3.OpDelete(rows.from, clientv3.WithRange(after(string(page[len(page)-1].Key))))})
	}
}
