package volume

import (
	"slices"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

// Former records that a swap took a position from a node, or that a move to the node was called off. That explains
// the copy which the node may still have. A volume remembers as many as it has positions.
type Former struct {
	_        struct{} `cbor:",toarray"`
	Position code.Position
	Node     topology.NodeID
}

// Explains says whether the volume's record tells why a node that does not hold a position has a copy of it.
func (v *Volume) Explains(p code.Position, node topology.NodeID) bool {
	return slices.Contains(v.Former, Former{Position: p, Node: node})
}

// formerAfter adds the nodes, by position, that these moves leave behind.
func (v *Volume) formerAfter(moves []Move, left []topology.NodeID) []Former {
	guesses := slices.DeleteFunc(slices.Clone(v.Former), func(f Former) bool { return !f.isGuess() })
	all := slices.DeleteFunc(slices.Clone(v.Former), Former.isGuess)
	for _, m := range moves {
		f := Former{Position: m.Position, Node: left[m.Position]}
		all = append(slices.DeleteFunc(all, func(old Former) bool { return old == f }), f)
	}
	return append(guesses, all[max(0, len(all)-len(v.Nodes)):]...)
}
