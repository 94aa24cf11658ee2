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
	Newest     Written
	FirstEpoch volume.Epoch // of the last restore of the map
	WriteOnce  stripe.Buckets
	Cluster    topology.ClusterID `cbor:",omitzero"` // that gave it its last token
}

// Written is a volume that a gateway has written to, and the epoch of that write.
type Written struct {
	_      struct{} `cbor:",toarray"`
	Volume volume.ID
	Epoch  volume.Epoch
}

// After orders by era, and then by volume. Eras lie at least a second's worth of epochs apart.
func (w Written) After(other Written) bool {
	return cmp.Or(cmp.Compare(w.Epoch/volume.EpochsPerSecond, other.Epoch/volume.EpochsPerSecond), cmp.Compare(w.Volume, other.Volume)) > 0
}

// Testimonies are those of the nodes that answer.
type Testimonies map[topology.NodeID]*Testimony

// Count says of how many something is true.
func (said Testimonies) Count(test func(*Testimony) bool) (n int) {
	for _, t := range said {
		if test(t) {
			n++
		}
	}
	return n
}

// Ahead counts the nodes whose token the group lacks.
func (said Testimonies) Ahead(g Group, h *History) int {
	return said.Count(func(t *Testimony) bool { return h.Lacks(t.Tokens[g]) })
}

// Witnessed is the latest of h's tokens that enough nodes have reached to object later, or zero.
func (said Testimonies) Witnessed(g Group, h *History) Token {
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
