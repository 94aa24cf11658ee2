package protocol

import (
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

// Depth is how far a node goes to tell whether it has a fragment.
type Depth uint8

// The depths.
const (
	InIndex      Depth = iota
	OnDisk             // read it, and compare it with its write-time digest
	Demand             // as InIndex, and it ought to be there: if not, tell the healer as of any other damage
	WithManifest       // as InIndex, and give its manifest. This is for one stripe
)

// MaxInspected is the most stripes in one HaveRequest or InspectRequest.
const MaxInspected = 4096

// HaveRequest asks a node which of some fragments it lacks.
type HaveRequest struct {
	_       struct{} `cbor:",toarray"`
	Depth   Depth
	Slots   []SlotStripes
	Against []byte // if set, the manifest whose digest OnDisk compares with, in place of the fragment's own
}

// SlotStripes names fragments of one slot.
type SlotStripes struct {
	_       struct{} `cbor:",toarray"`
	Slot    volume.Slot
	Stripes []stripe.ID
}

// Absent has, for each slot that was asked about, the stripes of which it has no fragment.
type Absent struct {
	_         struct{} `cbor:",toarray"`
	Stripes   [][]stripe.ID
	Manifests map[code.Position][]byte // of the others, if they were asked for
}

// InspectRequest has a gateway put a HaveRequest to the nodes of its site.
type InspectRequest struct {
	_       struct{} `cbor:",toarray"`
	Depth   Depth
	Volumes []VolumeStripes
	Against []byte
}

// VolumeStripes names stripes of one volume, and their holders in one site.
type VolumeStripes struct {
	_       struct{} `cbor:",toarray"`
	Volume  volume.ID
	First   code.Position
	Nodes   []topology.NodeID // from position First on
	Stripes []stripe.ID
}

// Inspection lists only the positions that are amiss.
type Inspection struct {
	_       struct{} `cbor:",toarray"`
	Silent  map[volume.ID]code.Set
	Lacking map[stripe.ID]code.Set
	Took    time.Duration // by the median node that answered

	Manifests map[code.Position][]byte // of all that have the stripe, if they were asked for
}
