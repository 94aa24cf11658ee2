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
	OnDisk             // read it, compare it with its write-time digest, and give its ManifestHash
	Demand             // as InIndex, and it ought to be there: if not, tell the healer as of any other damage
	WithManifest       // as InIndex, and give its manifest. This is for one stripe
	WithHashes         // it reads the manifests, and gives their hashes.
)

// Hashes says that the answer has a ManifestHash for each stripe.
func (d Depth) Hashes() bool { return d == OnDisk || d == WithHashes }

// MaxInspected is the most stripes in one HaveRequest or InspectRequest.
const MaxInspected = 4096

// HaveRequest asks a node which of some fragments it lacks.
type HaveRequest struct {
	Depth   Depth         `cbor:"1,keyasint,omitzero"`
	Slots   []SlotStripes `cbor:"2,keyasint,omitzero"`
	Against []byte        `cbor:"3,keyasint,omitzero"` // if set, the manifest whose digest OnDisk compares with, in place of the fragment's own
}

// SlotStripes names fragments of one slot.
type SlotStripes struct {
	Slot    volume.Slot `cbor:"1,keyasint,omitzero"`
	Stripes []stripe.ID `cbor:"2,keyasint,omitzero"`
}

// Absent has, for each slot that was asked about, the stripes of which it has no fragment.
type Absent struct {
	Stripes   [][]stripe.ID            `cbor:"1,keyasint,omitzero"`
	Manifests map[code.Position][]byte `cbor:"2,keyasint,omitzero"` // of the others, if they were asked for
	Hashes    [][]ManifestHash         `cbor:"3,keyasint,omitzero"` // for OnDisk: by slot and stripe, in the order of the question
}

// Attested is what a holder in another site has of some stripes, of which this site has only one holder.
type Attested map[stripe.ID]ManifestHash

// Doubts says that the other holder has another manifest.
func (a Attested) Doubts(id stripe.ID, manifest []byte) bool {
	hash, known := a[id]
	return known && hash != ManifestHash(stripe.Fingerprint(manifest))
}

// ManifestHash is the stripe.Fingerprint of a fragment's manifest. It is zero unless the fragment matches its proof there.
type ManifestHash [12]byte

// Holders are the positions that give the same hash for a stripe.
type Holders struct {
	Hash      ManifestHash `cbor:"1,keyasint,omitzero"`
	Positions code.Set     `cbor:"2,keyasint,omitzero"`
}

// InspectRequest has a gateway put a HaveRequest to the nodes of its site.
type InspectRequest struct {
	Depth   Depth           `cbor:"1,keyasint,omitzero"`
	Volumes []VolumeStripes `cbor:"2,keyasint,omitzero"`
	Against []byte          `cbor:"3,keyasint,omitzero"`
	// SparesOn are nodes to ask for the spare parities of the one volume's share, in place of its holders.
	SparesOn []topology.NodeID `cbor:"4,keyasint,omitempty"`
}

// VolumeStripes names stripes of one volume, and their holders in one site.
type VolumeStripes struct {
	Volume  volume.ID         `cbor:"1,keyasint,omitzero"`
	First   code.Position     `cbor:"2,keyasint,omitzero"`
	Nodes   []topology.NodeID `cbor:"3,keyasint,omitzero"` // from position First on
	Stripes []stripe.ID       `cbor:"4,keyasint,omitzero"`
}

// Inspection lists the positions that are amiss, and of the others only what the depth asks for.
type Inspection struct {
	Silent  map[volume.ID]code.Set `cbor:"1,keyasint,omitzero"`
	Lacking map[stripe.ID]code.Set `cbor:"2,keyasint,omitzero"`
	Took    time.Duration          `cbor:"3,keyasint,omitzero"` // by the median node that answered

	Manifests map[code.Position][]byte `cbor:"4,keyasint,omitzero"` // of all that have the stripe, if they were asked for
	Holders   map[stripe.ID][]Holders  `cbor:"5,keyasint,omitzero"` // for OnDisk; one for a stripe on which the site's nodes agree

	Spares map[stripe.ID]code.SpareSet `cbor:"6,keyasint,omitempty"` // that any of SparesOn has
	// SparesUnknown says that one of SparesOn, which has no position in the volume, was down or did not answer.
	SparesUnknown bool `cbor:"7,keyasint,omitzero"`
}
