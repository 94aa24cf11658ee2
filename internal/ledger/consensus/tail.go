package consensus

// Prefix sums up a log as far as one of its entries. A ledger needs no more of it to go on from there.
type Prefix struct {
	Position `cbor:"1,keyasint"`
	Event    Event   `cbor:"2,keyasint"`
	Members  Members `cbor:"3,keyasint"`
	// Root is the epoch in which the log last began anew, from a backup or an accepted loss. It is zero if it never has.
	Root Epoch `cbor:"4,keyasint,omitempty"`
}

// With gives the prefix that ends with the next entry.
func (p Prefix) With(e Entry) Prefix {
	p.Position, p.Event = e.Position, e.Event
	if e.Members != nil {
		p.Members = *e.Members
	}
	return p
}

// tail is what the machine remembers of its log.
type tail struct {
	stable   Prefix
	unstable []Entry // without their data
	end      Prefix
}

// at knows the last stable entry, and those after it.
func (t *tail) at(index uint64) (p Position, known bool) {
	switch {
	case index < t.stable.Index || index > t.end.Index:
		return Position{}, false
	case index == t.stable.Index:
		return t.stable.Position, true
	}
	return t.unstable[index-t.stable.Index-1].Position, true
}

func (t *tail) holds(p Position) bool {
	own, known := t.at(p.Index)
	return known && own == p
}

func (t *tail) membersAreStable() bool {
	return t.stable.Index > 0 && t.end.Members.Index <= t.stable.Index
}

// add puts e in the place of any entries from its index on.
func (t *tail) add(e Entry) {
	if e.Index <= t.end.Index {
		t.unstable, t.end = t.unstable[:e.Index-t.stable.Index-1], t.stable
		for _, kept := range t.unstable {
			t.end = t.end.With(kept)
		}
	}
	e.Data = nil
	t.unstable, t.end = append(t.unstable, e), t.end.With(e)
}

// stabilize gives the entries up to index that were not stable before.
func (t *tail) stabilize(index uint64) (entries []Entry) {
	n := max(index, t.stable.Index) - t.stable.Index
	entries, t.unstable = t.unstable[:n], t.unstable[n:]
	for _, e := range entries {
		t.stable = t.stable.With(e)
	}
	return entries
}
