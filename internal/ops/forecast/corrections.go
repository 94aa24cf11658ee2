package forecast

import (
	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

// What the running system adds to the arithmetic of the codes. Measured corrections belong here, and nowhere else.
const (
	fragmentOverhead = 500   // bytes stored with each fragment: its header and manifest
	checksumShare    = 0.001 // of a fragment, stored as block checksums

	runBytes   = 24 << 20 // that repair reads or writes in one sweep: 16 to 32 MiB
	sliceBytes = 4 << 20  // of a run, after which clients are served

	// healSlowdown is the time that a heal takes over the least that the caps allow: the median of the capped runs
	// in docs/performance.md.
	healSlowdown = 1.2

	repairFloor = 0.2  // of a disk, which repair gets however busy clients are
	writeLimit  = 0.85 // of a node's capacity; above it, writes are refused
	repairLimit = 0.98 // repair may fill a node this far
)

// cut gives the number of an object's stripes, and the bytes of it in each.
func cut(objectSize int64) (stripes float64, data int) {
	longest := int64(stripe.MaxRun)
	if objectSize > 2*longest { // a gateway streams those through less memory
		longest /= 4
	}
	n := (objectSize + longest - 1) / longest
	return float64(n), int((objectSize + n - 1) / n)
}

// footprint is the bytes on disk for each byte of objects of one size.
func footprint(c *code.Code, objectSize int64) float64 {
	stripes, data := cut(objectSize)
	fragment := float64(c.Parts() * c.PartSize(data))
	return stripes * float64(c.Fragments()) * (fragment*(1+checksumShare) + fragmentOverhead) / float64(objectSize)
}
