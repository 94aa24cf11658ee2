package volume

import (
	"slices"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

// mostFormer is for each site, so that nodes which are dead and stay in the cluster file cannot swell the record.
const mostFormer = 48

// Former records that a swap took a position from a node, or that a move to the node was called off. That explains
// the copy which the node may still have. It is kept until the node has left the cluster file.
type Former struct {
	_        struct{} `cbor:",toarray"`
	Position code.Position
	Node     topology.NodeID
}

// Explains says whether the volume's record tells why a node that does not hold a position has a copy of it.
func (v *Volume) Explains(p code.Position, node topology.NodeID) bool {
	return slices.Contains(v.Former, Former{Position: p, Node: node})
}

// MayHaveLeft says whether a share of v may have moved from this process to another site. A restore of the map forgets the
// former holders, so any node outside the volume's sites may be one.
func (v *Volume) MayHaveLeft(n *topology.Process) bool {
	ofAnotherShare := func(f Former) bool { return f.Node == n.ID && !v.Positions(n.Site).Has(f.Position) }
	return n.Role == topology.Node && (v.Index(n.Site) < 0 || slices.ContainsFunc(v.Former, ofAnotherShare))
}

// formerAfter adds the nodes, by position, that these moves leave behind.
func (v *Volume) formerAfter(moves []Move, left []topology.NodeID) []Former {
	all := slices.Clone(v.Former)
	for _, m := range moves {
		f := Former{Position: m.Position, Node: left[m.Position]}
		all = append(slices.DeleteFunc(all, func(old Former) bool { return old == f }), f)
	}
	for _, site := range v.Sites {
		all = v.thinned(all, site, mostFormer, func(Former) bool { return true })
	}
	return all
}

// Forget is v without those of a site's former holders that are known to have no copy. The latest stay, since a batch may still reach them.
func (v *Volume) Forget(site topology.SiteID, noCopy func(Former) bool) *Volume {
	next := *v
	next.Former = v.thinned(slices.Clone(v.Former), site, v.Width(), noCopy)
	return &next
}

// thinned removes a site's entries that pass the test, but for the latest few.
func (v *Volume) thinned(all []Former, site topology.SiteID, latest int, test func(Former) bool) []Former {
	own := v.Positions(site)
	for i := len(all) - 1; i >= 0; i-- {
		if !own.Has(all[i].Position) {
			continue
		}
		latest--
		if latest < 0 && test(all[i]) {
			all = slices.Delete(all, i, i+1)
		}
	}
	return all
}
