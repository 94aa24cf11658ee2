package catalog

import (
	"crypto/md5"
	"errors"
	"fmt"
	"hash"
	"slices"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

// ErrWrongBytes says that the nodes gave bytes whose checksums match, but which are not those that the client stored.
// A node can forge a checksum. It cannot change the catalog.
var ErrWrongBytes = fmt.Errorf("%w: the bytes on the nodes do not have the MD5 that the catalog has", stripe.ErrUnreadable)

// Digest takes in all of an object's bytes, in order, and compares them with its record.
type Digest struct {
	object *Object
	hash   hash.Hash
	filled int64 // of the part that is being hashed
	sums   [][md5.Size]byte
}

// NewDigest begins at the object's first byte.
func NewDigest(o *Object) *Digest { return &Digest{object: o, hash: md5.New()} }

// Write never fails.
func (d *Digest) Write(p []byte) (int, error) {
	n := len(p)
	for parts := d.object.Parts; len(d.sums) < len(parts); {
		left := parts[len(d.sums)].Size - d.filled
		if left > int64(len(p)) {
			break
		}
		d.hash.Write(p[:left])
		d.sums, d.filled, p = append(d.sums, [md5.Size]byte(d.hash.Sum(nil))), 0, p[left:]
		d.hash.Reset()
	}
	d.hash.Write(p)
	d.filled += int64(len(p))
	return n, nil
}

// Check gives the MD5 of each of the object's Parts, or ErrWrongBytes.
func (d *Digest) Check() ([][md5.Size]byte, error) {
	d.Write(nil) // ends a part that is empty
	right := [md5.Size]byte(d.hash.Sum(nil)) == d.object.MD5
	if len(d.object.Parts) > 0 {
		right = d.filled == 0 && d.object.HasPartSums(d.sums)
	}
	if !right {
		return nil, ErrWrongBytes
	}
	return d.sums, nil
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
