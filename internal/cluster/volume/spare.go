package volume

import (
	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

// A site can add spare parities to its share of a volume (code.SiteProgram). They are a cache: the map does not record them,
// they take no seal, and a node may drop one at any time. Spare s of share i is the slot at position 128 + 2i + s, which no
// code has, so it is in no code.Set.
const (
	MostSpares = topology.MostSpares // of one share
	firstSpare = code.MaxFragments
)

// SpareSlot names one of the spares of a site that has a share in the volume.
func (v *Volume) SpareSlot(site topology.SiteID, spare int) Slot {
	return v.ID.SpareSlot(v.Index(site), spare)
}

// SpareSlot does the same by the code's number for the site.
func (id ID) SpareSlot(share, spare int) Slot {
	return Slot{Volume: id, Position: uint8(firstSpare + MostSpares*share + spare)}
}

// IsSpare says that the slot holds spare parities, and no promised fragments.
func (s Slot) IsSpare() bool { return s.Position >= firstSpare }

// Spare says whose spare such a slot is, by the code's number for the site, and which of that share's.
func (s Slot) Spare() (share, spare int) {
	n := int(s.Position - firstSpare)
	return n / MostSpares, n % MostSpares
}
