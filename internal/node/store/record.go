package store

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"github.com/zeebo/xxh3"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

// A segment is a run of records, with zeros where records were erased. A record is a head and then
// the fragment's data, unbroken, so that a read lands straight in the caller's buffer. The head is,
// in big-endian:
//
//	 4  "rgf" and the format version, 1
//	 8  XXH3 of the rest of the head, seeded with the segment's id and the record's offset
//	23  key: volume (4), position (1), stripe (18)
//	12  part size, length of the data, length of the manifest
//	    the manifest
//	    4 bytes for each block: its CRC-32C, seeded with the key and the block's number
//
// The seed holds random bits that no client sees, so a search for the next record after damage
// cannot be fooled by an object that looks like one.
const (
	magic      = "rgf\x01"
	sumAt      = 4
	keyAt      = sumAt + 8
	keySize    = 4 + 1 + len(stripe.ID{})
	sizesAt    = keyAt + keySize
	headerSize = sizesAt + 12
	crcSize    = 4
)

// The largest fragment and manifest.
const (
	MaxData     = 16 << 20
	MaxManifest = 64 << 10
)

// A key names a fragment. Keys sort by slot, then by stripe.
type key [keySize]byte

func keyOf(slot volume.Slot, id stripe.ID) (k key) {
	binary.BigEndian.PutUint32(k[:], uint32(slot.Volume))
	k[4] = slot.Position
	copy(k[5:], id[:])
	return k
}

func (k key) slot() volume.Slot {
	return volume.Slot{Volume: volume.ID(binary.BigEndian.Uint32(k[:])), Position: k[4]}
}

func (k key) stripe() stripe.ID { return stripe.ID(k[5:]) }

// Blocks are the pieces that are checksummed, and so the least that can be read.
const (
	minUnit  = 256
	maxBlock = 8 << 10
)

// blocks cuts a fragment into units, and each unit into equal blocks. A unit is one part, or a few
// tiny ones, so that reading whole parts reads nothing else.
type blocks struct{ length, unit, perUnit, size int }

func blocksOf(partSize, length int) blocks {
	unit := partSize * ceilDiv(minUnit, partSize)
	perUnit := ceilDiv(unit, maxBlock)
	return blocks{length: length, unit: unit, perUnit: perUnit, size: ceilDiv(unit, perUnit)}
}

func ceilDiv(a, b int) int { return (a + b - 1) / b }

func (b blocks) count() int {
	last, _, _ := b.around(b.length - 1)
	return last + 1
}

// around returns the number and bounds of the block that holds the byte at offset.
func (b blocks) around(offset int) (n, start, end int) {
	unit, within := offset/b.unit, offset%b.unit/b.size
	start = unit*b.unit + within*b.size
	return unit*b.perUnit + within, start, min(start+b.size, (unit+1)*b.unit, b.length)
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// blockSum binds a block to its place: seeds that differ always give sums that differ.
func blockSum(keySum uint32, n int, block []byte) uint32 {
	return crc32.Update(keySum+uint32(n), castagnoli, block)
}

// A head is the encoded front of a record.
type head []byte

func (f *Fragment) check() error {
	if len(f.Data) < 1 || len(f.Data) > MaxData || f.PartSize < 1 || f.PartSize > MaxData ||
		len(f.Manifest) > MaxManifest {
		return fmt.Errorf("cannot store stripe %v: %d bytes in parts of %d, with a manifest of %d",
			f.Stripe, len(f.Data), f.PartSize, len(f.Manifest))
	}
	return nil
}

// headOf encodes a checked fragment's head, but for the sum that bind adds.
func headOf(f *Fragment) head {
	k, b := keyOf(f.Slot, f.Stripe), blocksOf(f.PartSize, len(f.Data))
	h := make(head, keyAt, headerSize+len(f.Manifest)+crcSize*b.count())
	copy(h, magic)
	h = append(h, k[:]...)
	for _, size := range [...]int{f.PartSize, len(f.Data), len(f.Manifest)} {
		h = binary.BigEndian.AppendUint32(h, uint32(size))
	}
	h = append(h, f.Manifest...)
	keySum := h.keySum()
	for offset := 0; offset < len(f.Data); {
		n, _, end := b.around(offset)
		h = binary.BigEndian.AppendUint32(h, blockSum(keySum, n, f.Data[offset:end]))
		offset = end
	}
	return h
}

// headSize returns the length of the head that p starts with, or 0 if p starts with none.
func headSize(p []byte) int {
	h := head(p)
	if len(h) < headerSize || string(h[:sumAt]) != magic || h.partSize() < 1 || h.partSize() > MaxData ||
		h.length() < 1 || h.length() > MaxData || h.manifestSize() > MaxManifest {
		return 0
	}
	return headerSize + h.manifestSize() + crcSize*h.blocks().count()
}

func (h head) sum(at position) uint64 {
	return xxh3.HashSeed(h[keyAt:], uint64(at.segment)^uint64(at.offset)*0x9e3779b97f4a7c15)
}

// bind makes the head valid at one place in the log, and nowhere else.
func (h head) bind(at position) { binary.BigEndian.PutUint64(h[sumAt:], h.sum(at)) }

// valid says whether h is exactly a head that was bound to this place. The methods below need it to be.
func (h head) valid(at position) bool {
	return len(h) >= headerSize && headSize(h) == len(h) && binary.BigEndian.Uint64(h[sumAt:]) == h.sum(at)
}

func (h head) key() key          { return key(h[keyAt:sizesAt]) }
func (h head) keySum() uint32    { return crc32.Checksum(h[keyAt:sizesAt], castagnoli) }
func (h head) partSize() int     { return int(binary.BigEndian.Uint32(h[sizesAt:])) }
func (h head) length() int       { return int(binary.BigEndian.Uint32(h[sizesAt+4:])) }
func (h head) manifestSize() int { return int(binary.BigEndian.Uint32(h[sizesAt+8:])) }
func (h head) manifest() []byte  { return h[headerSize:][:h.manifestSize()] }
func (h head) blocks() blocks    { return blocksOf(h.partSize(), h.length()) }

// verify checks data, which is whole blocks of the fragment from offset on.
func (h head) verify(data []byte, offset int) error {
	b, keySum, sums := h.blocks(), h.keySum(), h[headerSize+h.manifestSize():]
	for len(data) > 0 {
		n, _, end := b.around(offset)
		if blockSum(keySum, n, data[:end-offset]) != binary.BigEndian.Uint32(sums[crcSize*n:]) {
			return fmt.Errorf("%w: block %d does not match its checksum", ErrCorrupt, n)
		}
		data, offset = data[end-offset:], end
	}
	return nil
}

// A record is a fragment on its way into or out of the log.
type record struct {
	head head
	data []byte
	at   position // where it is, once it is anywhere
}

func (r *record) place() place { return place{r.at, len(r.head), len(r.data)} }

// A position is an offset in a segment.
type position struct {
	segment segmentID
	offset  int64
}

// A place is where a record lies.
type place struct {
	position
	headSize, length int
}

func (p place) size() int64 { return int64(p.headSize + p.length) }
func (p place) end() int64  { return p.offset + p.size() }
