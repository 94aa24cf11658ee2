package recovery

import (
	"slices"

	"github.com/regrow-archive/regrow/internal/meta/catalog"
)

// byOrigin has one of each client's write: the write itself, or a copy that recoding made of it.
type byOrigin map[writeID]*write

// distinct prefers what the backup does not call garbage, and then the latest, since that is the one
// on four sites. They all have the same bytes.
func distinct(writes []*write) byOrigin {
	found := make(byOrigin, len(writes))
	for _, w := range slices.SortedFunc(slices.Values(writes), (*write).compare) {
		other := found[idOf(w.origin())]
		if other != nil && w.label.Saw == nil { // a copy's label does not say it
			w.label.Saw = other.label.Saw
		}
		if other == nil || other.released || other.leftover || !w.released && !w.leftover {
			found[idOf(w.origin())] = w
		}
	}
	return found
}

func (found byOrigin) hasAll(ids []writeID) bool {
	return !slices.ContainsFunc(ids, func(id writeID) bool { return found[id] == nil })
}

// update points an object of the backup at the copies that were made since.
func (found byOrigin) update(e *catalog.Entry) {
	for _, old := range e.Writes() {
		if w := found[idOf(old.Extents[0])]; w != nil {
			e.Replace(old, w.extents)
		}
	}
}
