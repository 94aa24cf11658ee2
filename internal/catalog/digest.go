package catalog

import (
	"bytes"
	"crypto/md5"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"hash/crc32"
	"slices"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

// ErrWrongBytes says that the nodes gave bytes whose checksums match, but which are not those that the client stored.
// A node can forge a checksum. It cannot change the catalog.
var ErrWrongBytes = fmt.Errorf("%w: the bytes on the nodes do not have the MD5 or the CRC that the catalog has", stripe.ErrUnreadable)

// Digest takes in all of an object's bytes, in order, and compares them with its record.
type Digest struct {
	object *Object
	hash   hash.Hash
	filled int64  // of the part that is being hashed
	sums   []byte // of the parts before it
	want   []byte
}

// NewDigest begins at the object's first byte.
func NewDigest(o *Object) *Digest { return &Digest{object: o, hash: md5.New(), want: o.MD5[:]} }

func (o *Object) whole() stripe.Whole {
	return stripe.Whole{Extents: o.Extents, NewVerifier: func() stripe.Verifier { return NewDigest(o) }}
}

// NewCRC is a Digest thirty times as fast, for an object that has a CRC. It shows a record with the wrong extents, but no forgery.
func NewCRC(o *Object) *Digest {
	return &Digest{object: o, hash: crc32.New(castagnoli), want: binary.BigEndian.AppendUint32(nil, uint32(o.CRC))}
}

// CRC is the CRC-32C of an object or a part, and for a multipart object that of its parts' CRCs. Zero is unknown.
type CRC uint32

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// With gives the CRC after some more bytes.
func (c CRC) With(p []byte) CRC { return CRC(crc32.Update(uint32(c), castagnoli, p)) }

// JoinCRCs gives a multipart object's.
func JoinCRCs(parts []Part) (all CRC) {
	for _, p := range parts {
		if p.CRC == 0 && p.Size > 0 {
			return 0
		}
		all = all.With(binary.BigEndian.AppendUint32(nil, uint32(p.CRC)))
	}
	return all
}

// Write never fails.
func (d *Digest) Write(p []byte) (int, error) {
	n := len(p)
	for parts := d.object.Parts; d.ended() < len(parts); {
		left := parts[d.ended()].Size - d.filled
		if left > int64(len(p)) {
			break
		}
		d.hash.Write(p[:left])
		d.sums, d.filled, p = d.hash.Sum(d.sums), 0, p[left:]
		d.hash.Reset()
	}
	d.hash.Write(p)
	d.filled += int64(len(p))
	return n, nil
}

func (d *Digest) ended() (parts int) { return len(d.sums) / d.hash.Size() }

// Check gives nil or ErrWrongBytes. Nothing may be written after it.
func (d *Digest) Check() error {
	d.Write(nil) // ends a part that is empty
	if len(d.object.Parts) > 0 {
		d.hash.Write(d.sums) // after any bytes that belong to no part
	}
	if d.ended() != len(d.object.Parts) || !bytes.Equal(d.hash.Sum(nil), d.want) {
		return ErrWrongBytes
	}
	return nil
}

// PartSums gives the MD5 of each of the object's Parts, after a NewDigest has passed its Check.
func (d *Digest) PartSums() (sums [][md5.Size]byte) {
	for sum := range slices.Chunk(d.sums, md5.Size) {
		sums = append(sums, [md5.Size]byte(sum))
	}
	return sums
}

// HasPartSums says whether these are the MD5s of a multipart object's parts.
func (o *Object) HasPartSums(sums [][md5.Size]byte) bool {
	all := md5.New()
	for _, sum := range sums {
		all.Write(sum[:])
	}
	return len(sums) == len(o.Parts) && [md5.Size]byte(all.Sum(nil)) == o.MD5
}

// CheckTrace compares a stored Trace with the entry, since the catalog has no hash of it.
func (e Entry) CheckTrace(stored []byte) error {
	o := e.Object
	t, err := ParseTrace(stored)
	now := make(map[int]stripe.Extent)
	for _, w := range e.Writes() {
		now[w.Part] = w.Extents[0]
	}
	samePart := func(traced TracedPart, p PartSize) bool {
		first := now[p.Number]
		// A part that was recoded is no longer where the trace has it. Its copy was made after the upload was completed.
		here := traced.Blob == first.Stripe.Blob() && traced.Offset == first.Offset
		moved := traced.Blob != first.Stripe.Blob() && !first.Stripe.Blob().Time().Before(o.Modified)
		return traced.Number == p.Number && traced.Size == p.Size && (here || moved)
	}
	sameChecksum := o.Checksum.Algorithm == "" || encode(t.Checksum) == encode(o.Checksum) // a restore may have dropped it
	if err != nil || t.MD5 != o.MD5 || !sameChecksum || !slices.EqualFunc(t.Parts, o.Parts, samePart) {
		return errors.Join(ErrWrongBytes, err)
	}
	return nil
}
