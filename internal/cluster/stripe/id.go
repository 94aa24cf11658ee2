package stripe

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"math/rand/v2"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

// Group is the index of a catalog group.
type Group uint16

// Blob names the stripes of one write: 6 bytes of Unix milliseconds, 2 of owning group, and 8 that are
// random but for the last bit, which says whether it is Shared.
// The time orders lists and ages abandoned writes. Safety never depends on it.
type Blob [16]byte

// NewBlob returns a name that was never used before.
func NewBlob(owner Group, now time.Time) Blob { return MakeBlob(owner, now, rand.Uint64()) }

// MakeBlob is NewBlob with a random number that the caller has drawn.
func MakeBlob(owner Group, now time.Time, random uint64) Blob {
	var b Blob
	binary.BigEndian.PutUint64(b[:], uint64(now.UnixMilli())<<16|uint64(owner))
	binary.BigEndian.PutUint64(b[8:], random)
	b[15] &^= 1
	return b
}

// Shared says whether the blob's stripes hold several parts of an upload, which are committed one by one.
func (b Blob) Shared() bool { return b[15]&1 == 1 }

// AsShared is the name to use in the place of a new one, for such stripes.
func (b Blob) AsShared() Blob {
	b[15] |= 1
	return b
}

// Time is when the write began.
func (b Blob) Time() time.Time { return time.UnixMilli(int64(binary.BigEndian.Uint64(b[:]) >> 16)) }

// Group is the one catalog group that holds the blob's commit, references and tombstones.
func (b Blob) Group() Group { return Group(binary.BigEndian.Uint16(b[6:])) }

// Stripe names the blob's seq-th attempt at writing a stripe. Failed attempts leave gaps.
func (b Blob) Stripe(seq uint16) ID {
	var id ID
	copy(id[:], b[:])
	binary.BigEndian.PutUint16(id[len(b):], seq)
	return id
}

// ID names a stripe, and is never used again: its Blob, then 2 bytes of sequence number.
type ID [18]byte

// Blob is the write that the stripe belongs to.
func (id ID) Blob() Blob { return Blob(id[:16]) }

// Seq is the stripe's number within its blob.
func (id ID) Seq() uint16 { return binary.BigEndian.Uint16(id[16:]) }

// Compare orders ids by their bytes, and so by age.
func (id ID) Compare(other ID) int { return bytes.Compare(id[:], other[:]) }

// Hash is the id's share of a list's digest, which is their sum.
func (id ID) Hash() uint64 { return xxh3.Hash(id[:]) }

func (id ID) String() string { return hex.EncodeToString(id[:]) }

// Ref says where a stripe lives.
type Ref struct {
	_      struct{} `cbor:",toarray"`
	ID     ID
	Volume volume.ID
}

// Entry is one line of a slot's list.
type Entry struct {
	_      struct{} `cbor:",toarray"`
	ID     ID
	Length uint32 // of each of the stripe's fragments
}

// Possible says whether a stripe of this code can have fragments of the entry's length.
func (e Entry) Possible(c *code.Code) bool {
	const mostData = MaxRun + MaxRun/4 // with its label and trailers, and to spare
	return e.Length > 0 && int(e.Length)%c.Parts() == 0 && int(e.Length) <= c.Parts()*c.PartSize(mostData)
}

// Extent is a run of an object's bytes, stored in one stripe. Small objects may share a stripe, as may the parts of an upload,
// each at its own Offset.
type Extent struct {
	_        struct{} `cbor:",toarray"`
	Stripe   ID
	Volume   volume.ID
	PartSize uint32 // the stripe's geometry, so that a read needs no header
	Offset   uint32 // where in the stripe the run's first block starts
	Length   uint32 // the object's bytes in the run, without trailers
	Key      KeyID  // that encrypted it, or made its MACs
	Framing  Framing
	Sharers  uint16 // as in Label
}

// Ref is the extent's stripe.
func (e Extent) Ref() Ref { return Ref{ID: e.Stripe, Volume: e.Volume} }

// RefsOf gives each extent's stripe.
func RefsOf(extents []Extent) []Ref {
	refs := make([]Ref, len(extents))
	for i, e := range extents {
		refs[i] = e.Ref()
	}
	return refs
}

// Label is stored in front of each extent, so that the catalog can be rebuilt from fragments.
type Label struct {
	Bucket string `cbor:"1,keyasint"`
	Key    string `cbor:"2,keyasint"`
	Upload string `cbor:"3,keyasint,omitempty"` // a multipart upload's id
	Part   int    `cbor:"4,keyasint,omitempty"` // and the part's number
	Meta   []byte `cbor:"5,keyasint,omitempty"` // the object's headers, as the catalog encodes them
	// Origin is set in a copy made by recoding or packing: the first extent of the write that it stands for.
	Origin *Extent `cbor:"9,keyasint,omitempty"`
	// Modified is set with Origin: the date of the version that was copied, in Unix milliseconds.
	Modified int64 `cbor:"20,keyasint,omitempty"`
	// Life tells the bucket from others that have had its name: see catalog.Life. It is zero in such a copy, and in 0.1.0.
	Life int64 `cbor:"10,keyasint,omitempty"`
	// Saw is only in what 0.1.1 wrote.
	Saw *Sight `cbor:"11,keyasint,omitempty"`
	// Sum names the algorithm of the S3 checksum that is taken of the object or part, if any is.
	Sum string `cbor:"13,keyasint,omitempty"`
	// IfMatch says that the write was only to replace another.
	IfMatch bool `cbor:"23,keyasint,omitempty"`

	// The archive fills in the rest.
	Start  int64  `cbor:"6,keyasint,omitempty"` // the extent's offset in the object or part
	Length uint32 `cbor:"7,keyasint,omitempty"`
	Last   bool   `cbor:"8,keyasint,omitempty"`
	// Key 12 was the length of 0.1.1's table of MACs.
	Framing Framing `cbor:"16,keyasint,omitempty"`
	// MACKey is the key that encrypted the run, or made its MACs.
	MACKey KeyID `cbor:"15,keyasint,omitempty"`
	// Cluster is the one that wrote it.
	Cluster topology.ClusterID `cbor:"14,keyasint,omitempty"`
	// Received is when the client's gateway had all of a part that may be packed, in Unix milliseconds. The stripe's own
	// date is that of the upload's owner, which may have been paused until a later part of that number was stored.
	Received int64 `cbor:"17,keyasint,omitempty"`
	// Sharers is how many whole objects the stripe was written with, if they are small enough to be packed. Else it is zero.
	Sharers uint16 `cbor:"21,keyasint,omitempty"`
	// Directory is set in a run of no bytes, which comes before several such objects.
	Directory []RunSize `cbor:"22,keyasint,omitempty"`
}
