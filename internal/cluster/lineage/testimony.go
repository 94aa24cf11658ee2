package lineage

import (
	"cmp"
	"slices"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

// Testimony is what a node has on its disk that came from the metadata.
type Testimony struct {
	Tokens     map[Group]Token
	Seals      map[volume.ID]volume.Epoch // of the volumes in which it holds anything
	Newest     volume.ID                  // that a gateway has written to
	FirstEpoch volume.Epoch               // of the last restore of the map
	WriteOnce  stripe.Buckets
}

// Testimonies are those of the nodes that answer.
type Testimonies map[topology.NodeID]*Testimony

// Count says of how many something is true.
func (said Testimonies) Count(holds func(*Testimony) bool) (n int) {
	for _, t := range said {
		if holds(t) {
			n++
		}
	}
	return n
}

// Ahead counts the nodes whose token the group lacks.
func (said Testimonies) Ahead(g Group, h *History) int {
	return said.Count(func(t *Testimony) bool { return h.Lacks(t.Tokens[g]) })
}

// Held is the latest of h's tokens that enough nodes have reached to object later, or zero.
func (said Testimonies) Held(g Group, h *History) Token {
	var own []Token
	for _, t := range said {
		if token := t.Tokens[g]; token.Era == h.Head.Era && !h.Lacks(token) {
			own = append(own, token)
		}
	}
	if len(own) < Quorum {
		return Token{}
	}
	slices.SortFunc(own, func(a, b Token) int { return cmp.Compare(b.Seq, a.Seq) })
	return own[Quorum-1]
}
