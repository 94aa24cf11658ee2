package forecast

import (
	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/disktime"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

// What the running system adds to the arithmetic of the codes and the disks. Measured corrections belong here, and nowhere else.
const (
	fragmentOverhead = 500    // bytes stored with each fragment: its header, and its manifest but for the proofs
	checksumShare    = 0.0014 // of a fragment, stored as blocks' checksums and MACs

	runBytes = 32 << 20 // that repair reads or writes in one sweep

	// linkSlowdown is the time that a heal takes over the least that the links allow: the median of the capped runs
	// in journal/earlier-figures.md.
	linkSlowdown = 1.2
	// The forecast spreads work evenly over the disks, and a heal waits for the busiest. These are fitted to the
	// projection, which has no such factor: see journal/forecast.md.
	nodeSlowdown = 1.3
	rackSlowdown = 1.04

	// Bytes between sites beside a small object's own, with the log's: see journal/catalog-ceilings.md.
	writeTalk, moveTalk, deleteTalk = 4500, 3000, 2900
	// What one gateway packs each second, on spinning disks. The lesser holds.
	packedObjects, packedBytes = 1000, 100e6

	indexBytesPerFragment = 43
	// coreSecondsPerByte is a node's time for each byte that repair sends and receives: 25 s for each GB rebuilt, which moves 7.25.
	// See journal/repair-processor.md.
	coreSecondsPerByte = 25 / 7.25e9

	cacheMisses = 1.2 // times those of the best possible cache: see journal/cache.md

	bearable = 0.7 // of a disk's time, beyond which clients queue
)

// footprint is the bytes on disk for each byte of objects of one size.
func footprint(c *code.Code, objectSize int64) float64 {
	stripes, data := disktime.Cut(float64(objectSize))
	fragment := float64(c.Parts() * c.PartSize(int(data)))
	proofs := float64(8 * stripe.Proofs(c.Shape()))
	return stripes * float64(c.Fragments()) * (fragment*(1+checksumShare) + fragmentOverhead + proofs) / float64(objectSize)
}
