package volume

import (
	"cmp"
	"time"
)

// ID names a volume, and is never used again.
type ID uint32

// Epoch counts the changes to a volume. A node that was sealed at an epoch refuses writes made
// under any earlier one.
type Epoch uint64

// EpochsPerSecond is more than any volume can go through.
const EpochsPerSecond = 1 << 20

// EpochAt is where a map starts that is founded or restored at this time.
func EpochAt(now time.Time) Epoch { return Epoch(now.Unix()) * EpochsPerSecond }

// Plausible is false for an epoch so high that a restore might not get past it. The bound is 136 years ahead, so
// that no wrong clock matters, and it moves on, so that there is always room above a forged epoch.
func (e Epoch) Plausible(now time.Time) bool { return e/EpochsPerSecond <= Epoch(now.Unix()+1<<32) }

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
