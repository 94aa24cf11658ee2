package catalog

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// Imported says which version of another store a version is the copy of. It is zero for what a client has written, and
// is stored from format 3 on.
//
// Its date is only shown. Restores, lifecycle rules, locks and undelete go by Modified, which is when the copy arrived.
type Imported struct {
	Date   int64  `cbor:"1,keyasint"` // the original's, in Unix milliseconds
	Mark   uint64 `cbor:"2,keyasint"` // tells the original from its key's other versions, and is not zero
	Source uint64 `cbor:"3,keyasint"` // tells its server and bucket from others
	// Later is shown in the place of a Date that would set the key's date back.
	Later int64 `cbor:"4,keyasint,omitzero"`
}

// Import is one step of an import: a version or a delete marker, and what it must follow.
type Import struct {
	Imported
	After uint64 // the Mark of the key's newest version or delete marker; zero if it must have none
}

// ImportHeader carries an Import to a gateway. It begins with x-amz, so that one which does not know it refuses the change.
const ImportHeader = "X-Amz-Regrow-Import"

const importFormat = "%d %x %x %x"

func (i Import) String() string { return fmt.Sprintf(importFormat, i.Date, i.Mark, i.Source, i.After) }

// ParseImport undoes String.
func ParseImport(text string) (i Import, _ error) {
	if _, err := fmt.Sscanf(text, importFormat, &i.Date, &i.Mark, &i.Source, &i.After); err != nil || i.Mark == 0 {
		return Import{}, fmt.Errorf("%w: %s is malformed", ErrInvalid, ImportHeader)
	}
	return i, nil
}

// follows is always true of a change that is no import.
func (i Import) follows(newest *Object) bool {
	if i == (Import{}) || newest == nil {
		return i.After == 0
	}
	return i.After != 0 && newest.Headers.Imported.Mark == i.After
}

// checkImport is for a bucket with versioning, where the newest may be a delete marker.
func (s *replacement) checkImport(h head) error {
	if s.cond.Import == (Import{}) {
		return nil
	}
	newest, err := decodeObject(s.key, cmp.Or(h.newest, h.current))
	if err == nil && !s.cond.Import.follows(newest) {
		return ErrPrecondition
	}
	return err
}

// lastDeleted gives a date that no deleted version of the key was after, and the conditions under which that stays so. It is zero
// if the marks prove that the key has not been deleted in its bucket's life. See marks.go.
func (s *replacement) lastDeleted(ctx context.Context, b bucketRecord, revision int64) (date int64, while []clientv3.Cmp, _ error) {
	const marksSince, exactSince, cell, own, crowded = 0, 1, 2, 3, 4
	rows := []span{
		marksSince: one(marksSinceKey), exactSince: one(exactSinceKey),
		cell: one(cellOf(s.bucket, s.key)), own: one(markOf(s.bucket, s.key)), crowded: one(crowdedCellOf(s.bucket, s.key)),
	}
	seen, err := s.c.groupOf(s.bucket, s.key).readSince(ctx, revision, rows...)
	if err != nil {
		return 0, nil, err
	}
	dateOf := func(row int) int64 {
		switch kv := seen.first(row); {
		case kv == nil:
			return 0
		case len(kv.Value) < 8: // 0.1.1 wrote no dates
			return s.c.now().UnixMilli()
		default:
			return int64(binary.BigEndian.Uint64(kv.Value) >> 16)
		}
	}
	same := func(row int) clientv3.Cmp { return unchanged(rows[row].from, seen.first(row)) }
	date, while = dateOf(cell), []clientv3.Cmp{same(cell)}
	if seen.first(exactSince) != nil {
		date, while = min(date, max(dateOf(exactSince), dateOf(own), dateOf(crowded))), []clientv3.Cmp{same(own), same(crowded)}
	}
	if date = max(date, dateOf(marksSince)); date < b.Created-clocksDiffer.Milliseconds() {
		date = 0
	}
	return date, while, nil
}

// dateImport moves a copy's date on if its key may have shown a later one. before is nil if the key has nothing.
func (s *replacement) dateImport(o, before *Object) {
	if s.cond.Import == (Import{}) {
		return
	}
	shown := s.deleted
	if before != nil {
		shown = before.Date().UnixMilli()
	}
	i := &o.Headers.Imported
	if i.Date, i.Later = s.cond.Import.Date, 0; shown > i.Date {
		i.Later = shown
	}
}

// Date is what clients see as Last-Modified. It is never after Modified, so a later write has a later one.
func (o *Object) Date() time.Time {
	i := o.Headers.Imported
	if shown := max(i.Date, i.Later); i.Mark != 0 && shown < o.Modified.UnixMilli() {
		return fromMillis(shown)
	}
	return o.Modified
}

// Own gives the headers that a copy takes over.
func (h Headers) Own() Headers {
	h.Imported = Imported{}
	return h
}
