package stripe

import (
	"cmp"
	"maps"
	"time"
)

// FirstVerdict is the first sequence number of a stripe that holds verdicts. No write has so many stripes.
const FirstVerdict = 0xff00

// Verdict says whether the stripe records decisions of the catalog, and no object's bytes.
func (id ID) Verdict() bool { return id.Seq() >= FirstVerdict }

// Freed has, by group, the date of the latest stripe of verdicts that a node has freed, in Unix milliseconds.
type Freed map[Group]int64

// With gives a copy that includes more such stripes. A date that is still to come is from a time of wrong clocks, and gives way.
func (f Freed) With(ids []ID, now time.Time) Freed {
	next := make(Freed)
	maps.Copy(next, f)
	for _, id := range ids {
		if g, at := id.Blob().Group(), id.Blob().Time().UnixMilli(); at > next[g] || next[g] > now.UnixMilli() {
			next[g] = at
		}
	}
	return next
}

// Position is a place in the history of a catalog group.
type Position struct {
	_        struct{} `cbor:",toarray"`
	Era      uint64
	Revision int64
}

// Compare orders the positions of one history.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Era, other.Era), cmp.Compare(p.Revision, other.Revision))
}

// Sight is what a write saw of its key before it was stored.
type Sight struct {
	_        struct{} `cbor:",toarray"`
	At       Position
	Modified int64 // of the key's version; zero if it had none, and -1 if the write would have been refused
}
