package protocol

import "github.com/regrow-archive/regrow/internal/cluster/stripe"

// Finding says what would be lost with a dead stripe of a write-once bucket, the gravest last. Healers save it.
type Finding uint8

const (
	Unexamined  Finding = iota // it cannot be told yet
	Harmless                   // it is torn, or its keys have the same bytes in other stripes, or their locks have ended
	Conflicting                // the status would warn with report.ConflictingWriteOnce
	Unexplained                // and here with report.ErasingWriteOnce
)

// Examination answers Examine.
type Examination struct {
	Finding Finding      `cbor:"1,keyasint,omitzero"`
	Copies  []stripe.Ref `cbor:"2,keyasint,omitzero"` // those other stripes
	// Lapsed are the buckets of the runs that were let go because their locks have ended. Only the catalog says that those are not
	// write-once, so the healer must check that.
	Lapsed stripe.Buckets `cbor:"3,keyasint,omitzero"`
}
