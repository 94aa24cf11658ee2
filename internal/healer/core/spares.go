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
	for spare := range volume.MostSpares {
		if best := c.fullestSpare(v, spare, (*node).present); best.node != nil {
			holders = append(holders, SpareHolder{spare, best.node.ID, best.Usage})
		}
	}
	return holders
}

// fullestSpare is among the copies whose nodes pass a test. It has no node if there is none.
func (c *Core) fullestSpare(v *volume.Volume, spare int, test func(*node) bool) (best spareCopy) {
	if len(c.spares) == 0 || v.Index(c.site) < 0 {
		return best
	}
	for _, s := range c.spares[keyOf(v.SpareSlot(c.site, spare))] {
		fuller := s.Bytes > best.Bytes || s.Bytes == best.Bytes && best.node != nil && s.node.ID < best.node.ID
		if fuller && c.byID[s.node.ID] == s.node && test(s.node) {
			best = s
		}
	}
	return best
}
