package core

import (
	"slices"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

// spareCopy is what one node has in the slot of a spare parity, as of the last poll that found it present.
type spareCopy struct {
	node *node
	Usage
}

// noteSpares replaces what is known of a node's spares.
func (c *Core) noteSpares(n *node, spares []Usage) {
	if slices.Equal(n.spares, spares) {
		return
	}
	for _, u := range n.spares {
		key := keyOf(u.Slot)
		c.spares[key] = slices.DeleteFunc(c.spares[key], func(s spareCopy) bool { return s.node == n })
		if len(c.spares[key]) == 0 {
			delete(c.spares, key)
		}
	}
	for _, u := range spares {
		c.spares[keyOf(u.Slot)] = append(c.spares[keyOf(u.Slot)], spareCopy{n, u})
	}
	n.spares = spares
}

// SpareHolder is a present node with some or all of one of this site's spare parities of a volume.
type SpareHolder struct {
	Spare int // from 0 up to volume.MostSpares
	Node  topology.NodeID
	Usage
}

// Spares gives the fullest copy of each of a volume's spares that has one, in order. A spare may lack any stripe, may have
// dead ones, may be junk, and may be dropped at any moment.
func (c *Core) Spares(v *volume.Volume) (holders []SpareHolder) {
	if len(c.spares) == 0 || v.Index(c.site) < 0 {
		return nil
	}
	for spare := range volume.MostSpares {
		var best SpareHolder
		for _, s := range c.spares[keyOf(v.SpareSlot(c.site, spare))] {
			if c.present(s.node.ID) && (s.Bytes > best.Bytes || s.Bytes == best.Bytes && s.node.ID < best.Node) {
				best = SpareHolder{spare, s.node.ID, s.Usage}
			}
		}
		if best.Bytes > 0 {
			holders = append(holders, best)
		}
	}
	return holders
}
