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

// Unchanged says which records have every restriction of one kind that was confirmed before a loss: those of the
// group h, and those of a backup with the nonces saved. Half the nodes of Quorum sites know of each such restriction.
// One site may make up a later token, so the backup must also be current without any one of them.
func (said Testimonies) Unchanged(sites []*topology.Site, g Group, h *History, saved Nonces, kind Restriction) (own, backup bool) {
	var hiding int
	own = true
	latest := make([]Token, len(sites)) // of those that the group cannot speak for
	for i, site := range sites {
		silent := slices.DeleteFunc(slices.Clone(site.Nodes), func(n *topology.Process) bool { return said[n.ID] != nil })
		if 2*len(silent) >= len(site.Nodes) {
			hiding++
		}
		for _, n := range site.Nodes {
			if said[n.ID] == nil {
				continue
			}
			token := said[n.ID].Tokens[g]
			_, kept := h.at(token.Seq)
			if tooOld := token.Era == h.Head.Era && token.Seq > 0 && !kept; tooOld || h.Lacks(token) {
				own = own && token.Nonces[kind] == h.Nonces[kind]
				if token.After(latest[i]) {
					latest[i] = token
				}
			}
		}
	}
	if hiding >= Quorum {
		return false, false
	}
	slices.SortFunc(latest, func(a, b Token) int { return cmp.Or(cmp.Compare(b.Era, a.Era), cmp.Compare(b.Seq, a.Seq)) })
	return own, !slices.ContainsFunc(latest[:min(Quorum, len(latest))], func(last Token) bool {
		if last.Seq == 0 {
			return h.Head.Seq == 0 || h.Nonces[kind] != saved[kind]
		}
		return last.Nonces[kind] != saved[kind]
	})
}
