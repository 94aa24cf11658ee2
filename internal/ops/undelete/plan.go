package undelete

import (
	"cmp"
	"reflect"
	"slices"
	"time"

	"github.com/regrow-archive/regrow/internal/catalog"
)

// mostMarkers bounds what is remembered of one key. Under more, its version is copied.
const mostMarkers = 100

// Action is what one key needs. The values are a public interface.
type Action string

// What may have happened to a key since.
const (
	Unchanged Action = "unchanged"
	Undelete  Action = "undelete" // it was deleted
	Revert    Action = "revert"   // it was overwritten
	KeepNew   Action = "keep"     // it was made
	DeleteNew Action = "delete"   // likewise, and it gets a delete marker
)

// history is what matters of one key's versions, which are added newest first.
type history struct {
	key     string
	latest  *catalog.Object   // version or marker
	current *catalog.Object   // nil if the key is deleted
	newest  *catalog.Object   // of those that are no markers
	wanted  *catalog.Object   // nil if the key had no object then
	deleted time.Time         // when, if it was deleted then
	markers []*catalog.Object // over newest
	stuck   bool              // some of those must stay
	known   bool              // no older version matters
}

func (h *history) add(o *catalog.Object, asOf time.Time) {
	h.latest = cmp.Or(h.latest, o)
	switch {
	case h.known:
		return
	case h.newest != nil:
	case !o.DeleteMarker:
		h.newest = o
		if o.Latest {
			h.current = o
		}
	case o.VersionID == catalog.NullVersion, len(h.markers) == mostMarkers: // a null id could name an object by the time it is deleted
		h.stuck = true
	default:
		h.markers = append(h.markers, o)
	}
	h.known = !o.Modified.After(asOf)
	if h.known && !o.DeleteMarker {
		h.wanted = o
	} else if h.known {
		h.deleted = o.Modified
	}
}

// action is empty for a key that had no object then, and has none now.
func (h *history) action(deleteNew bool) Action {
	switch {
	case h.wanted == nil && h.current == nil:
		return ""
	case h.wanted == nil && deleteNew:
		return DeleteNew
	case h.wanted == nil:
		return KeepNew
	case h.current == nil:
		return Undelete
	case alike(h.current, h.wanted):
		return Unchanged
	}
	return Revert
}

// needsCopy says that removing delete markers would not bring the wanted version back.
func (h *history) needsCopy() bool {
	return h.wanted != nil && (h.stuck || !alike(h.newest, h.wanted))
}

// alike holds for a version and its copy, so that a second run finds nothing to do.
func alike(a, b *catalog.Object) bool {
	sameCRC := a.CRC == b.CRC || a.CRC == 0 || b.CRC == 0 // the first release kept none
	return sameCRC && a.ETag() == b.ETag() && a.Size == b.Size && reflect.DeepEqual(a.Headers.Own(), b.Headers.Own()) && slices.Equal(a.Tags, b.Tags)
}
