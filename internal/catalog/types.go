package catalog

import (
	"encoding/hex"
	"strconv"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

// MaxParts is the highest part number of a multipart upload.
const MaxParts = 10000

// MinPartBytes is the least size of every part but the last.
const MinPartBytes = 5 << 20

// Bucket is a namespace of keys.
type Bucket struct {
	Name      string
	Created   time.Time
	WriteOnce bool // objects can be neither overwritten nor deleted
	// Unconfirmed has the same effect, until an operator says that the bucket is not meant to be write-once.
	// A restore sets it if it cannot know.
	Unconfirmed bool
	Settings    Settings
	Versioning  Versioning `json:",omitempty" cbor:",omitempty"`
	Guessed     bool       `json:"-" cbor:",omitempty"` // a restore made it for objects that it had found
	Locking     Locking    `json:",omitzero" cbor:",omitzero"`
}

// Headers are what a client stores with an object and gets back.
type Headers struct {
	ContentType        string            `cbor:"1,keyasint,omitempty"`
	ContentEncoding    string            `cbor:"2,keyasint,omitempty"`
	ContentDisposition string            `cbor:"3,keyasint,omitempty"`
	ContentLanguage    string            `cbor:"4,keyasint,omitempty"`
	CacheControl       string            `cbor:"5,keyasint,omitempty"`
	Expires            string            `cbor:"6,keyasint,omitempty"`
	User               map[string]string `cbor:"7,keyasint,omitempty"`

	// Imported is here since it goes wherever the headers do: into the upload, the label and the record.
	Imported Imported `cbor:"8,keyasint,omitzero"`
}

// Checksum is an S3 checksum, kept as given. The zero value means none.
type Checksum struct {
	Algorithm string `cbor:"1,keyasint,omitempty"`
	Value     []byte `cbor:"2,keyasint,omitempty"` // raw, not base64
	Composite bool   `cbor:"3,keyasint,omitempty"` // a checksum of the parts' checksums
}

// Object is one version of a key.
type Object struct {
	Key      string
	Size     int64
	MD5      [16]byte // of the bytes; for a multipart object, of its parts' MD5s
	CRC      CRC
	Modified time.Time // kept to the millisecond; set to now by Commit and Complete if zero
	Headers  Headers
	Tags     Tags
	Lock     Lock // to a commit, what its writer asks for. From LookupVersion, what is in force
	Checksum Checksum
	Extents  []stripe.Extent // nil for a large multipart object: read through Catalog.Extents
	Trace    []stripe.Extent // where its Trace is stored, if it is multipart or empty

	// The catalog fills in the rest.
	Upload   string     // the multipart upload that made it, if any
	Parts    []PartSize // that upload's chosen parts, in order
	Revision int64      // on reads: that of its record. One change may write two versions, so see SameRecord
	// AsImported is zero unless Headers.Imported is set.
	AsImported Digests

	// VersionID never changes. It is NullVersion or empty for an object that was written while versioning was not enabled.
	// Commits, lookups and ListVersions leave it empty only in a bucket that is Unversioned.
	VersionID    string
	DeleteMarker bool // it has only a key, an id and a date
	Latest       bool // from ListVersions and Export: it is its key's newest version
	// Listed is from ListVersions: Modified, but moved on within its second if it would not be after that of the version before it.
	Listed     time.Time
	rank       int64
	otherUntil time.Time // see ChangedSince

	secondShared bool   // see SharesDate
	rules        uint64 // on reads and commits: its bucket's, for ExpirationOf
}

// PartSize is one part of a completed object.
type PartSize struct {
	Number int
	Size   int64
}

// ETag is the object's S3 entity tag, without quotes.
func (o *Object) ETag() string {
	if len(o.Parts) == 0 {
		return hex.EncodeToString(o.MD5[:])
	}
	return hex.EncodeToString(o.MD5[:]) + "-" + strconv.Itoa(len(o.Parts))
}

// SameRecord says that two reads of one key saw the same version, with its bytes in the same stripes. A guess may be of a
// history that was lost, so the revision alone does not say that.
func (o *Object) SameRecord(other *Object) bool {
	return o.Revision == other.Revision && o.sameAs(other)
}

// Condition guards a change to a key. The zero value always holds.
type Condition struct {
	IfAbsent bool   // If-None-Match: *
	IfNot    string // an ETag without quotes that the key must not have
	IfMatch  string // an ETag without quotes, or "*" for any; ErrNoSuchKey if the key is absent
	AddOnly  bool   // the writer may replace nothing; ErrAddOnly if the key exists
	// Still is a version that the writer has read, and that the key must still have; else ErrReplaced. It may have been recoded.
	Still  *Object
	Basis  Basis
	Import Import // unless it is zero, ErrPrecondition if the key has changed since its last step
	// BypassGovernance lets a delete remove a version that is retained in that mode.
	BypassGovernance bool
}

// Matches says that the change needs something to be there, so that a restore must not take a free key for its own.
func (cond Condition) Matches() bool {
	return cond.IfMatch != "" || cond.Basis != Basis{} || cond.Import.After != 0
}

// TagCondition is the part of a Condition that an upload can keep.
type TagCondition struct {
	Absent bool   `cbor:"1,keyasint,omitempty"`
	Not    string `cbor:"2,keyasint,omitempty"`
	Match  string `cbor:"3,keyasint,omitempty"`
}

// Upload is a multipart upload in progress.
type Upload struct {
	Bucket, Key string
	ID          string // a key's uploads sort by age
	Started     time.Time
	Headers     Headers
	Tags        Tags
	Lock        Lock
	Checksum    Checksum     // the algorithm and kind asked for, with no value
	If          TagCondition // from its start, for its completion
	Starter     string       // the access key that began it, if that is AddOnly
	Quota       int64        // on reads: the bucket's, for Fits
	Life        int64        // the bucket's Created, for the labels

	locking Locking // on reads: the bucket's
	rules   uint64  // likewise, for AbortOf
}

// Part is one uploaded part.
type Part struct {
	Number   int
	Size     int64
	MD5      [16]byte
	CRC      CRC
	Modified time.Time // set to now by PutPart if zero
	Checksum Checksum
	Extents  []stripe.Extent
}

// Query selects a page of a listing.
type Query struct {
	Prefix, Delimiter string
	After             string // only keys and common prefixes greater than this
	AfterUpload       string // ListUploads only: also the uploads of the key After with a greater id
	AfterVersion      string // ListVersions only: also the older versions of the key After. A NextVersion, or the id of a version that exists
	Limit             int    // entries and common prefixes together; at most 1,000
}

// Page is part of a listing, in key order.
type Page[T any] struct {
	Entries   []T
	Prefixes  []string
	Truncated bool
	// If Truncated, the After, AfterUpload and AfterVersion of the next page. NextVersion is no version id: it keeps its
	// place even if the page's versions are deleted.
	Next, NextUpload, NextVersion string
}
