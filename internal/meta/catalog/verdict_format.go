package catalog

import (
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

// VerdictPart, as the part number in a stripe.Label, says that the run holds verdicts. It is the only run of its stripe,
// whose id says so too, and they are all of the group that owns the stripe.
const VerdictPart = -2

// PromptVerdict is how long a restore waits for the verdicts on the changes that a group has lost. A gateway that takes
// longer over a change and its verdict asks the group whether a restore has begun.
const PromptVerdict = 2 * time.Second

// VerdictKind says what was decided.
type VerdictKind uint8

// The kinds.
const (
	Committed     VerdictKind = iota // an object: Write, Upload, Modified, MD5 and Checksum are its own
	Deleted                          // a key
	Aborted                          // the Upload
	Refused                          // the Write, which was stored in full, will never be committed. It has no position
	BucketDeleted                    // in group 0. Modified is when that bucket was created, and there is no Key
	SetAside                         // the Write, or the Upload, is the object Key of AsideBucket. It has no position
	PartReplaced                     // the Write was a part of the Upload, and has been sent again or was refused. It has no position
	BucketMade                       // in group 0. Life is when, and there is no Key
	UploadBegun                      // the Upload, with its Checksum, Headers and Starter. Life is its bucket's
	PartEmpty                        // the Part of the Upload, with its Checksum. It has no bytes, and so no stripe
)

// Verdict is a decision of a group. It is put on the nodes before a client hears of it.
type Verdict struct {
	Kind   VerdictKind     `cbor:"1,keyasint,omitempty"`
	Bucket string          `cbor:"2,keyasint"`
	Key    string          `cbor:"3,keyasint,omitempty"`
	At     stripe.Position `cbor:"4,keyasint"` // where the change applied
	// Receipt is the change's key in etcd, unless that is the reference of Write.
	Receipt []byte `cbor:"5,keyasint,omitempty"`
	// Write is the first extent of an object's trace if it has one, and otherwise of its bytes.
	Write    *stripe.Extent `cbor:"6,keyasint,omitempty"`
	Upload   string         `cbor:"7,keyasint,omitempty"`
	Modified int64          `cbor:"8,keyasint,omitempty"`
	MD5      [16]byte       `cbor:"9,keyasint,omitzero"`
	Checksum Checksum       `cbor:"10,keyasint,omitempty"`
	// Follows is the last change with a verdict before this one. Revisions are used twice after a rollback, and this tells the two histories apart.
	Follows *Link `cbor:"11,keyasint,omitempty"`
	// Released are the blobs of the version that was deleted or replaced, or some. It says why those are half freed, and frees nothing.
	Released []stripe.Blob `cbor:"12,keyasint,omitempty"`
	// Ended are the uploads that made those versions. Their completions may have no verdicts of their own.
	Ended []string `cbor:"18,keyasint,omitempty"`

	// A verdict on a bucket, an upload or an empty part is stored again from time to time. It then has no Receipt, and At and Modified say when it was seen.
	// So they do for a delete that found nothing in a crowded group.
	Life    int64   `cbor:"13,keyasint,omitempty"`
	Headers Headers `cbor:"14,keyasint,omitempty"`
	Starter string  `cbor:"15,keyasint,omitempty"`
	Part    int     `cbor:"16,keyasint,omitempty"`
	Guessed bool    `cbor:"17,keyasint,omitempty"` // see Life
}

// Link names a change within its era. It is zero before the first.
type Link struct {
	_        struct{} `cbor:",toarray"`
	Revision int64
	Receipt  uint32 // its hash
}

// EncodeVerdicts gives the bytes of a run.
func EncodeVerdicts(all []Verdict) []byte { return []byte(encode(all)) }

// ParseVerdicts undoes EncodeVerdicts.
func ParseVerdicts(b []byte) ([]Verdict, error) { return decode[[]Verdict](b) }
