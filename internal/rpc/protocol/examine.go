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

// MostExamined is the most stripes in an ExamineRequest.
const MostExamined = 512

// ExamineRequest is answered with an Examination of each stripe.
type ExamineRequest struct {
	Stripes []QuarantinedStripe `cbor:"1,keyasint"`
	// Released says that a record or an operator has given them up. Their runs may then go once their locks have ended.
	Released bool `cbor:"2,keyasint,omitzero"`
}

// Examination is what ExamineAll says of one stripe.
type Examination struct {
	Finding Finding      `cbor:"1,keyasint,omitzero"`
	Copies  []stripe.Ref `cbor:"2,keyasint,omitzero"` // those other stripes
	// Lapsed are the buckets of the runs that were let go because their locks have ended. Only the catalog says that those are not
	// write-once, so the healer must check that.
	Lapsed stripe.Buckets `cbor:"3,keyasint,omitzero"`
}

// ReprievesRequest asks what has changed since an earlier page's Through.
type ReprievesRequest struct {
	After  uint64 `cbor:"1,keyasint,omitzero"`
	Except uint64 `cbor:"2,keyasint,omitzero"` // names the caller, which needs nothing back that was copied from it
}

// ReprievesPage has no Through if nothing has changed.
type ReprievesPage struct {
	Made    uint64           `cbor:"1,keyasint,omitzero"` // is another once the healer has lost its reprieves
	Through uint64           `cbor:"2,keyasint,omitzero"`
	Changes []ReprieveChange `cbor:"3,keyasint,omitzero"`
}

// ReprieveChange is what a healer knows of a dead stripe of a write-once bucket.
type ReprieveChange struct {
	_        struct{} `cbor:",toarray"`
	Ref      stripe.Ref
	Length   uint32
	Released bool
	Harmless bool
	Ended    bool // it is erased, or alive again
}
