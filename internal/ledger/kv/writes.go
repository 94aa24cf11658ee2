package kv

import (
	"slices"
	"strings"
)

// writes are the changes of a batch. Nearly every lookup is of one key, and goes to a hash table. The keys are put in order only
// when a range is read, and those of the resident spans apart, since every transaction reads a range of those. The zero value is empty.
type writes struct {
	events []event
	last   map[string]int // each key's, in events

	all, resident ordered
}

// ordered has the keys of the first events, and may have some that were undone. Its rows are not used.
type ordered struct {
	keys   tree
	events int
}

func (w *writes) add(e event) {
	if w.last == nil {
		w.last = make(map[string]int, cap(w.events))
	}
	if i, again := w.last[e.key]; again {
		e.hides, w.events[i].hidden = int32(i+1), true
	}
	w.last[e.key], w.events = len(w.events), append(w.events, e)
}

// undo leaves only the first n events.
func (w *writes) undo(n int) {
	for _, e := range slices.Backward(w.events[n:]) {
		if i := int(e.hides - 1); i < 0 {
			delete(w.last, e.key)
		} else {
			w.last[e.key], w.events[i].hidden = i, false
		}
	}
	w.events = slices.Delete(w.events, n, len(w.events))
	w.all.events, w.resident.events = min(w.all.events, n), min(w.resident.events, n)
}

// latest gives each key's last event, in the order of the keys.
func (w *writes) latest() []*event {
	latest := make([]*event, 0, len(w.last))
	for i := range w.events {
		if e := &w.events[i]; !e.hidden {
			latest = append(latest, e)
		}
	}
	slices.SortFunc(latest, func(a, b *event) int { return strings.Compare(a.key, b.key) })
	return latest
}

// overlay has rows that take the place of a view's. A nil row hides one.
type overlay interface {
	collect(span) (keys []string, rows []*row)
}

func (b *batch) collect(s span) (keys []string, rows []*row) {
	add := func(key string, _ *row) bool {
		if i, written := b.last[key]; written {
			keys, rows = append(keys, key), append(rows, b.events[i].after)
		}
		return true
	}
	if s.single() || len(b.events) == 0 {
		add(s.from, nil)
		return keys, rows
	}
	in, resident := &b.all, b.base.isResident(s)
	if resident {
		in = &b.resident
	}
	if in.keys.BTreeMap == nil {
		in.keys = newTree()
	}
	for ; in.events < len(b.events); in.events++ {
		if key := b.events[in.events].key; !resident || b.base.isResident(span{from: key}) {
			in.keys.ReplaceOrInsert(key, nil)
		}
	}
	in.keys.each(s, add)
	return keys, rows
}
