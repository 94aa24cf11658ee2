package volume

import "cmp"

// ID names a volume, and is never used again.
type ID uint32

// Epoch counts the changes to a volume. A node that was sealed at an epoch refuses writes made
// under any earlier one.
type Epoch uint64

// Slot is one fragment position of one volume: the unit that a node holds and that repair moves.
type Slot struct {
	_        struct{} `cbor:",toarray"`
	Volume   ID
	Position uint8
}

// Compare orders slots by volume, and then by position.
func (s Slot) Compare(other Slot) int {
	return cmp.Or(cmp.Compare(s.Volume, other.Volume), cmp.Compare(s.Position, other.Position))
}
