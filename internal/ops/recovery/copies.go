package recovery

import (
	"slices"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/meta/catalog"
)

// byOrigin has one of each client's write: the write itself, or a copy that recoding made of it.
type byOrigin map[writeID]*write

// distinct prefers what the backup does not call garbage, then what is more nearly whole, since a recoder may have died in
// the middle of a copy, and then the latest, since that is the one on four sites. They all have the same bytes.
func distinct(writes []*write) byOrigin {
	found := make(byOrigin, len(writes))
	for _, w := range slices.SortedFunc(slices.Values(writes), (*write).compare) {
		other := found[idOf(w.origin())]
		if other != nil && other.label.Origin != nil && other.name() != w.name() && !other.setAside && w.label.Upload == "" {
			found[idOf(w.extents[0])] = w // the original was set aside beside its copy, and then copied again under its new name
			continue
		}
		if other != nil && w.label.Saw == nil { // a copy's label does not say it
			w.label.Saw = other.label.Saw
		}
		if other == nil || other.garbage() && !w.garbage() || other.garbage() == w.garbage() && w.lacks <= other.lacks {
			found[idOf(w.origin())] = w
		}
	}
	return found
}

func (w *write) garbage() bool { return w.released || w.leftover || w.setAside }

// relocate updates a record, except that it keeps a write which is more nearly whole than its copy. A sound group keeps
// any that can be read.
func (p *pass) relocate(n *news, e *catalog.Entry) {
	for _, old := range e.Writes() {
		w, lacks := p.found.of(*e, old), p.stock.lacks(old.Extents)
		if w == nil || w.label.Origin == nil || !p.stock.has(old.Extents) ||
			!p.sound && !w.garbage() && (w.lacks <= lacks || p.verdicts.setAside(*e)) {
			continue
		}
		isCopy := func(other catalog.Entry) bool {
			return other.UploadID() == "" && slices.Equal(other.Extents(), w.extents)
		}
		n.versions, n.disowned = slices.DeleteFunc(n.versions, isCopy), slices.DeleteFunc(n.disowned, isCopy)
		delete(p.found, idOf(old.Extents[0]))
		p.unfreed = append(p.unfreed, stripe.RefsOf(w.extents)...) // or it would look like a lost object
	}
	p.found.update(e)
}

func (found byOrigin) hasAll(ids []writeID) bool {
	return !slices.ContainsFunc(ids, func(id writeID) bool { return found[id] == nil })
}

// of gives what stands for one of a record's writes, or nil. A copy that was made under another name has another record.
func (found byOrigin) of(e catalog.Entry, old catalog.Write) *write {
	if w := found[idOf(old.Extents[0])]; w != nil && (w.label.Origin == nil || w.name() == nameOf(e)) {
		return w
	}
	return nil
}

// update points an object of the backup at the copies that were made since.
func (found byOrigin) update(e *catalog.Entry) {
	for _, old := range e.Writes() {
		if w := found.of(*e, old); w != nil {
			e.Replace(old, w.extents)
		}
	}
}
