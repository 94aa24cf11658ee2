package catalog

import (
	"fmt"
	"time"

	"github.com/regrow-archive/regrow/internal/base/versioned"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

var (
	// etcd compares a group's stamp, a bucket's record and a revoked key by their bytes, which include this version.
	format = versioned.Format{Version: 2}
	// Only the change that has written a reference compares it by its bytes.
	referenceFormat = versioned.Format{Version: 3, Earlier: versioned.Migrations{2: versioned.Positional}}
	entryFormat     = versioned.Format{Version: 3, Earlier: versioned.Migrations{2: versioned.Positional}}
)

func formatOf(record any) versioned.Format {
	switch record.(type) {
	case reference, *reference:
		return referenceFormat
	case entryRecord, *entryRecord:
		return entryFormat
	}
	return format
}

func encode(record any) string { return string(formatOf(record).Encode(record)) }

func decode[T any](value []byte) (record T, err error) {
	if err := formatOf(&record).Decode(value, &record); err != nil {
		return record, fmt.Errorf("%w: %v", ErrCorrupt, err)
	}
	return record, nil
}

type stampRecord struct {
	Group int `cbor:"1,keyasint"`
	Of    int `cbor:"2,keyasint"`
}

type objectRecord struct {
	Size       int64           `cbor:"1,keyasint"`
	MD5        [16]byte        `cbor:"2,keyasint"`
	CRC        CRC             `cbor:"20,keyasint,omitempty"`
	Modified   int64           `cbor:"3,keyasint"`
	Headers    Headers         `cbor:"4,keyasint,omitempty"`
	Checksum   Checksum        `cbor:"5,keyasint,omitempty"`
	Extents    []extentRun     `cbor:"6,keyasint,omitempty"`
	Upload     string          `cbor:"7,keyasint,omitempty"`
	Parts      []partRun       `cbor:"8,keyasint,omitempty"`
	Trace      []stripe.Extent `cbor:"9,keyasint,omitempty"`
	OtherUntil int64           `cbor:"21,keyasint,omitempty"` // a release that does not know it loses nothing else by dropping it

	SecondShared bool `cbor:"22,keyasint,omitempty"` // from format 3 on
	Tags         Tags `cbor:"30,keyasint,omitempty"` // likewise
	Lock         Lock `cbor:"31,keyasint,omitzero"`  // likewise

	AsImported Digests `cbor:"32,keyasint,omitzero"` // 0.3.0 drops it, which only makes an import name the version
	identity
}

// identity is zero in a record that is only under o.
type identity struct {
	Version string `cbor:"10,keyasint,omitempty"`
	Rank    int64  `cbor:"11,keyasint,omitempty"`
	Marker  bool   `cbor:"12,keyasint,omitempty"`
}

// identityOf is zero also for a record that cannot be read.
func identityOf(record []byte) identity {
	id, _ := decode[identity](record)
	return id
}

// extentRun stands for consecutive extents in one stripe, as the parts of an upload often are.
type extentRun struct {
	_     struct{} `cbor:",toarray"`
	First stripe.Extent
	Rest  [][2]uint32 // offset and length
}

// partRun stands for consecutive parts of one size, so that 10,000 parts usually take two entries.
type partRun struct {
	_            struct{} `cbor:",toarray"`
	First, Count uint16
	Size         int64
}

func encodeObject(o *Object) string {
	r := objectRecord{
		Size: o.Size, MD5: o.MD5, CRC: o.CRC, Modified: o.Modified.UnixMilli(),
		Headers: o.Headers, Checksum: o.Checksum, Upload: o.Upload, Trace: o.Trace, SecondShared: o.secondShared,
		Tags: o.Tags, Lock: o.Lock, AsImported: o.AsImported,
	}
	if !o.otherUntil.IsZero() {
		r.OtherUntil = o.otherUntil.UnixMilli()
	}
	if o.rank != 0 {
		r.identity = identity{o.VersionID, o.rank, o.DeleteMarker}
	}
	for i, e := range o.Extents {
		if before := o.Extents[max(i-1, 0)]; i > 0 && before.Stripe == e.Stripe && before.Volume == e.Volume && before.PartSize == e.PartSize {
			run := &r.Extents[len(r.Extents)-1]
			run.Rest = append(run.Rest, [2]uint32{e.Offset, e.Length})
		} else {
			r.Extents = append(r.Extents, extentRun{First: e})
		}
	}
	for i, p := range o.Parts {
		if i > 0 && o.Parts[i-1] == (PartSize{p.Number - 1, p.Size}) {
			r.Parts[len(r.Parts)-1].Count++
		} else {
			r.Parts = append(r.Parts, partRun{First: uint16(p.Number), Count: 1, Size: p.Size})
		}
	}
	return encode(r)
}

// decodeObject returns nil for a key that is absent.
func decodeObject(key string, kv *keyValue) (*Object, error) {
	if kv == nil {
		return nil, nil
	}
	r, err := decode[objectRecord](kv.Value)
	if err != nil {
		return nil, err
	}
	o := &Object{
		Key: key, Size: r.Size, MD5: r.MD5, CRC: r.CRC, Modified: fromMillis(r.Modified), Headers: r.Headers,
		Checksum: r.Checksum, Upload: r.Upload, Trace: r.Trace, Revision: kv.ModRevision,
		VersionID: r.Version, DeleteMarker: r.Marker, rank: r.Rank, secondShared: r.SecondShared, Tags: r.Tags, Lock: r.Lock,
		AsImported: r.AsImported,
	}
	if r.OtherUntil != 0 {
		o.otherUntil = fromMillis(r.OtherUntil)
	}
	for _, run := range r.Extents {
		e := run.First
		o.Extents = append(o.Extents, e)
		for _, at := range run.Rest {
			e.Offset, e.Length = at[0], at[1]
			o.Extents = append(o.Extents, e)
		}
	}
	next := 1
	for _, run := range r.Parts {
		if int(run.First) < next || int(run.First)+int(run.Count) > MaxParts+1 {
			return nil, fmt.Errorf("%w: parts out of order", ErrCorrupt)
		}
		for next = int(run.First); next < int(run.First)+int(run.Count); next++ {
			o.Parts = append(o.Parts, PartSize{next, run.Size})
		}
	}
	return o, nil
}

type partRecord struct {
	Size     int64           `cbor:"1,keyasint"`
	MD5      [16]byte        `cbor:"2,keyasint"`
	Modified int64           `cbor:"3,keyasint"`
	Checksum Checksum        `cbor:"4,keyasint,omitempty"`
	Extents  []stripe.Extent `cbor:"5,keyasint,omitempty"`
	CRC      CRC             `cbor:"20,keyasint,omitempty"`
}

func encodePart(p *Part) string {
	return encode(partRecord{p.Size, p.MD5, p.Modified.UnixMilli(), p.Checksum, p.Extents, p.CRC})
}

func decodePart(kv *keyValue) (Part, error) {
	if len(kv.Key) != len(partSpace)+uploadIDLen+2 {
		return Part{}, fmt.Errorf("%w: a malformed part key", ErrCorrupt)
	}
	r, err := decode[partRecord](kv.Value)
	number := int(kv.Key[len(kv.Key)-2])<<8 | int(kv.Key[len(kv.Key)-1])
	return Part{number, r.Size, r.MD5, r.CRC, fromMillis(r.Modified), r.Checksum, r.Extents}, err
}

type uploadRecord struct {
	Born     uint64       `cbor:"1,keyasint"` // of its bucket: the upload does not outlive it
	Started  int64        `cbor:"2,keyasint"`
	Headers  Headers      `cbor:"3,keyasint,omitempty"`
	Checksum Checksum     `cbor:"4,keyasint,omitempty"`
	Starter  string       `cbor:"5,keyasint,omitempty"`
	Life     int64        `cbor:"20,keyasint,omitempty"` // its bucket's Created. Not in one of 0.1.0
	If       TagCondition `cbor:"21,keyasint,omitzero"`
	Tags     Tags         `cbor:"30,keyasint,omitempty"`
	Lock     Lock         `cbor:"31,keyasint,omitzero"`
}

// reference names the owner of the stripes that one commit brought.
type reference struct {
	Bucket string `cbor:"1,keyasint,omitzero"`
	Key    string `cbor:"2,keyasint,omitzero"`
	Upload string `cbor:"3,keyasint,omitzero"`
	Part   uint16 `cbor:"4,keyasint,omitzero"`
	// Version is empty if the owner had no id yet. It is then the null version, or the one with the upload's id.
	Version string `cbor:"5,keyasint,omitzero"`
	// Committed says that the commit of these stripes wrote it, and not a restore. It is set from format 3 on.
	Committed bool `cbor:"6,keyasint,omitzero"`
}

// cancelled takes the place of a reference or a receipt, so that its change can no longer apply.
var cancelled = encode(reference{})

func isCancelled(value []byte) bool {
	r, err := decode[reference](value)
	return err == nil && r == reference{}
}

type logRecord struct {
	Refs []stripe.Ref `cbor:"1,keyasint,omitempty"`
	// Upload stands for all stripes of an upload's parts. Those keys are deleted with this entry.
	Upload string `cbor:"2,keyasint,omitempty"`
	// Vacated are runs of stripes that objects share. Each stands for its stripe, if that has no other left.
	Vacated []stripe.Extent `cbor:"3,keyasint,omitempty"`
}

func fromMillis(ms int64) time.Time { return time.UnixMilli(ms).UTC() }
