package catalog

import (
	"cmp"
	"fmt"
	"strings"
	"time"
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
	// Overrides lets it undo a delete, or a change of tags or of a lock.
	Overrides bool
}

// ImportHeader carries an Import to a gateway. It begins with x-amz, so that one which does not know it refuses the change.
const ImportHeader = "X-Amz-Regrow-Import"

const (
	importFormat   = "%d %x %x %x"
	importOverride = " overrides" // which 0.3.0 reads past
)

func (i Import) String() string {
	text := fmt.Sprintf(importFormat, i.Date, i.Mark, i.Source, i.After)
	if i.Overrides {
		text += importOverride
	}
	return text
}

// ParseImport undoes String.
func ParseImport(text string) (i Import, _ error) {
	if _, err := fmt.Sscanf(text, importFormat, &i.Date, &i.Mark, &i.Source, &i.After); err != nil || i.Mark == 0 {
		return Import{}, fmt.Errorf("%w: %s is malformed", ErrInvalid, ImportHeader)
	}
	i.Overrides = strings.HasSuffix(text, importOverride)
	return i, nil
}

// follows is always true of a change that is no import.
func (i Import) follows(newest *Object) bool {
	if i == (Import{}) || newest == nil {
		return i.After == 0
	}
	return i.After != 0 && newest.Headers.Imported.Mark == i.After
}

// mayReplace is follows for a bucket without versioning, where the old version's tags go with it.
func (i Import) mayReplace(old *Object) bool {
	return i.follows(old) && (i.After == 0 || i.Overrides || !old.Retagged())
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

// stampImport records a copy's Digests, and moves its date on if its key may have shown a later one.
// before is nil if the key has nothing.
func (s *replacement) stampImport(o, before *Object) {
	if s.cond.Import == (Import{}) {
		return
	}
	o.AsImported = DigestsOf(o.Tags, o.Lock)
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
