package forecast

import "github.com/regrow-archive/regrow/code"

// What the running system adds to the arithmetic of the codes. Measured corrections belong here, and nowhere else.
const (
	stripeBytes      = 16 << 20 // the most data in one stripe
	fragmentOverhead = 500      // bytes stored with each fragment: its header and manifest
	checksumShare    = 0.001    // of a fragment, stored as block checksums

	// healSlowdown is the time that a heal takes over the least that the caps allow: the median of the capped runs
	// in docs/performance.md.
	healSlowdown = 1.2

	repairFloor = 0.1  // of a disk, which repair gets however busy clients are
	writeLimit  = 0.85 // of a node's capacity; above it, writes are refused
	repairLimit = 0.98 // repair may fill a node this far
)

// footprint is the bytes on disk for each byte of objects of one size.
func footprint(c *code.Code, objectSize int64) float64 {
	stripe := func(data int64) float64 {
		if data == 0 {
			return 0
		}
		fragment := float64(c.Parts() * c.PartSize(int(data)))
		return float64(c.Fragments()) * (fragment*(1+checksumShare) + fragmentOverhead)
	}
	whole := float64(objectSize / stripeBytes)
	return (whole*stripe(stripeBytes) + stripe(objectSize%stripeBytes)) / float64(objectSize)
}
