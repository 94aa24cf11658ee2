package store

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"github.com/zeebo/xxh3"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

// A segment is a run of records, with zeros where records were erased. A record is a head and a body.
// The head is, in big-endian:
//
//	 4  "rgf" and the format version, 2
//	 8  XXH3 of the rest of the head, seeded with the segment's id and the record's offset
//	 8  serial: of two records for one fragment, the one with the higher counts
//	23  key: volume (4), position (1), stripe (18)
//	12  part size, length of the data, length of the manifest
//	    the manifest
//
// The body is the data in blocks, each followed by its CRC-32C (4), seeded with the key and the block's
// number. So a range is one access to the disk, wherever the head is.
//
// The head's seed holds random bits that no client sees, so a search for the next record after damage
// cannot be fooled by an object that looks like one.
const (
	magic      = "rgf\x02"
	sumAt      = 4
	serialAt   = sumAt + 8
	keyAt      = serialAt + 8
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

// framed is the size of the blocks with their checksums.
func (b blocks) framed() int { return b.length + crcSize*b.count() }

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func (k key) sum() uint32 { return crc32.Checksum(k[:], castagnoli) }

// blockSum binds a block to its place: seeds that differ always give sums that differ.
func blockSum(keySum uint32, n int, block []byte) uint32 {
	return crc32.Update(keySum+uint32(n), castagnoli, block)
}

// checkBlock checks block n of a fragment, given with its checksum.
func checkBlock(keySum uint32, n int, framed []byte) error {
	end := len(framed) - crcSize
	if blockSum(keySum, n, framed[:end]) != binary.BigEndian.Uint32(framed[end:]) {
		return fmt.Errorf("%w: block %d does not match its checksum", ErrCorrupt, n)
	}
	return nil
}

func (f *Fragment) check() error {
	if len(f.Data) < 1 || len(f.Data) > MaxData || f.PartSize < 1 || f.PartSize > MaxData ||
		len(f.Manifest) > MaxManifest {
		return fmt.Errorf("cannot store stripe %v: %d bytes in parts of %d, with a manifest of %d",
			f.Stripe, len(f.Data), f.PartSize, len(f.Manifest))
	}
	return nil
}

// size is that of a checked fragment's record.
func (f *Fragment) size() int {
	return headerSize + len(f.Manifest) + blocksOf(f.PartSize, len(f.Data)).framed()
}

// A record is a head and, unless it says otherwise, the body.
type record []byte

// appendRecord encodes a checked fragment, but for its serial and the sum that bind adds.
func appendRecord(r []byte, f *Fragment) record {
	k, b := keyOf(f.Slot, f.Stripe), blocksOf(f.PartSize, len(f.Data))
	r = append(append(r, magic...), make([]byte, keyAt-sumAt)...)
	r = append(r, k[:]...)
	for _, size := range [...]int{f.PartSize, len(f.Data), len(f.Manifest)} {
		r = binary.BigEndian.AppendUint32(r, uint32(size))
	}
	r = append(r, f.Manifest...)
	for keySum, offset := k.sum(), 0; offset < len(f.Data); {
		n, _, end := b.around(offset)
		r = binary.BigEndian.AppendUint32(append(r, f.Data[offset:end]...), blockSum(keySum, n, f.Data[offset:end]))
		offset = end
	}
	return r
}

// headSize returns the length of the head that r starts with, or 0 if r starts with none.
func (r record) headSize() int {
	if len(r) < headerSize || string(r[:sumAt]) != magic || r.partSize() < 1 || r.partSize() > MaxData ||
		r.length() < 1 || r.length() > MaxData || r.manifestSize() > MaxManifest {
		return 0
	}
	return headerSize + r.manifestSize()
}

func (r record) sum(at position) uint64 {
	return xxh3.HashSeed(r[serialAt:r.headSize()], uint64(at.segment)^uint64(at.offset)*0x9e3779b97f4a7c15)
}

// bind makes the head valid at one place in the log, and nowhere else.
func (r record) bind(at position) { binary.BigEndian.PutUint64(r[sumAt:], r.sum(at)) }

// valid says whether r starts with a head that was bound to this place. The methods below need only the head.
func (r record) valid(at position) bool {
	size := r.headSize()
	return size > 0 && size <= len(r) && binary.BigEndian.Uint64(r[sumAt:]) == r.sum(at)
}

func (r record) setSerial(n serial) { binary.BigEndian.PutUint64(r[serialAt:], uint64(n)) }
func (r record) serial() serial     { return serial(binary.BigEndian.Uint64(r[serialAt:])) }
func (r record) key() key           { return key(r[keyAt:sizesAt]) }
func (r record) partSize() int      { return int(binary.BigEndian.Uint32(r[sizesAt:])) }
func (r record) length() int        { return int(binary.BigEndian.Uint32(r[sizesAt+4:])) }
func (r record) manifestSize() int  { return int(binary.BigEndian.Uint32(r[sizesAt+8:])) }
func (r record) manifest() []byte   { return r[headerSize:][:r.manifestSize()] }

func (r record) place(at position) place {
	return place{at, r.headSize(), r.length(), r.partSize(), r.serial()}
}

// sound says whether the body is all there and matches its checksums.
func (r record) sound() bool {
	b, keySum, body := blocksOf(r.partSize(), r.length()), r.key().sum(), r[r.headSize():]
	if len(body) != b.framed() {
		return false
	}
	for offset := 0; offset < b.length; {
		n, _, end := b.around(offset)
		if checkBlock(keySum, n, body[offset+crcSize*n:end+crcSize*(n+1)]) != nil {
			return false
		}
		offset = end
	}
	return true
}

// A serial counts a store's writes. A copy made by compaction keeps its original's.
type serial uint64

// A position is an offset in a segment.
type position struct {
	segment segmentID
	offset  int64
}

// A place is where a record lies, with all that is needed to read a range of it.
type place struct {
	position
	headSize, length, partSize int
	serial                     serial
}

func (p place) blocks() blocks { return blocksOf(p.partSize, p.length) }
func (p place) size() int64    { return int64(p.headSize + p.blocks().framed()) }
func (p place) end() int64     { return p.offset + p.size() }
