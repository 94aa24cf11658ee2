package volume

import (
	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

// SpareNodes says where each of a share's spares can be read. Zero, which is no node's id, is nowhere.
type SpareNodes [MostSpares]topology.NodeID

// Set gives the spares that have a node.
func (n SpareNodes) Set() (s code.SpareSet) {
	for spare, id := range n {
		if id != 0 {
			s = s.With(spare)
		}
	}
	return s
}

// Without leaves some spares out.
func (n SpareNodes) Without(s code.SpareSet) SpareNodes {
	for spare := range n {
		if s.Has(spare) {
			n[spare] = 0
		}
	}
	return n
}
