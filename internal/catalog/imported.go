package catalog

import (
	"cmp"
	"fmt"
	"time"
)

// Imported says which version of another store a version is the copy of. It is zero for what a client has written, and
// is stored from format 3 on.
//
// Its date is only shown. Restores, lifecycle rules, locks and undelete go by Modified, which is when the copy arrived.
type Imported struct {
	Date   int64  `cbor:"1,keyasint"` // in Unix milliseconds
	Mark   uint64 `cbor:"2,keyasint"` // tells the original from its key's other versions, and is not zero
	Source uint64 `cbor:"3,keyasint"` // tells its server and bucket from others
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

// Date is what clients see as Last-Modified. It is never after Modified, so a later write has a later one.
func (o *Object) Date() time.Time {
	if i := o.Headers.Imported; i.Mark != 0 && i.Date < o.Modified.UnixMilli() {
		return fromMillis(i.Date)
	}
	return o.Modified
}

// Own gives the headers that a copy takes over.
func (h Headers) Own() Headers {
	h.Imported = Imported{}
	return h
}
