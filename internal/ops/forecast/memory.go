package forecast

import (
	"math"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/base/units"
	"github.com/regrow-archive/regrow/internal/cluster/disktime"
	"github.com/regrow-archive/regrow/internal/cluster/placement"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

// NodeMemory is what the largest node needs to keep its index in memory, once it is as full of the workload's objects as repair makes it.
type NodeMemory struct {
	IndexBytes float64 `json:"index_bytes"`
	LeastBytes float64 `json:"least_bytes"` // for the setting node_memory
}

func (m *model) nodeMemory(c *code.Code) NodeMemory {
	stripes, _ := disktime.Cut(float64(m.load.ObjectSize))
	large, loose := float64(m.load.StoredBytes)/float64(m.load.ObjectSize), m.looseObjects()
	packs := (m.load.SmallObjects - loose) / float64(m.inPack())
	fragments := (large*stripes+packs)*float64(c.Fragments()) + loose*float64(m.looseCode(c).Fragments())
	index := math.Ceil(fragments / m.rawBytes(c) * m.largestNode * placement.RepairPercent / 100 * indexBytesPerFragment)
	const step = 100e6
	return NodeMemory{index, math.Ceil(max(topology.NodeMemoryFor(index), topology.LeastNodeMemory)/step) * step}
}

func (m *model) checkNodeMemory(n NodeMemory, warn func(string, ...any)) {
	if n.IndexBytes > m.indexBytes {
		warn("A full node's index takes %s, and it may keep %s in memory. Each read would then seek twice: set node_memory to %s.",
			units.Bytes(n.IndexBytes), units.Bytes(m.indexBytes), units.Bytes(n.LeastBytes))
	}
}
