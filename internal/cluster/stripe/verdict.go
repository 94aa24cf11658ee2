package stripe

import "cmp"

// FirstVerdict is the first sequence number of a stripe that holds verdicts. No write has so many stripes.
const FirstVerdict = 0xff00

// Verdict says whether the stripe records decisions of the catalog, and no object's bytes.
func (id ID) Verdict() bool { return id.Seq() >= FirstVerdict }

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
