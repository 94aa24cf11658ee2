package core

import (
	"slices"
	"strings"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/health"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

// enough says that losses within the tolerance cannot have taken a stripe or the seal from every one of the witnesses.
func enough(v *volume.Volume, witnesses code.Set) bool {
	return v.Code().Decodable(v.Everywhere().Minus(witnesses))
}

// suffice says that a swap may rest on these witnesses' lists alone.
func (c *Core) suffice(v *volume.Volume, witnesses code.Set, boots map[code.Position]health.Boot) bool {
	return enough(v, witnesses) && c.doubt(v, witnesses, boots) == ""
}

// verified says that a position's list, which its holder gave under this boot, is of a slot that is known to be complete.
// The holder may have restarted since its last poll.
func (c *Core) verified(v *volume.Volume, p code.Position, boot health.Boot) bool {
	if n := c.byID[v.Nodes[p]]; n != nil { // of this site we know more, and sooner
		return boot != 0 && boot == n.boot && c.markOf(v.ID, n.ID) == mark{}
	}
	return boot != 0 && boot == c.world.Standings[v.Nodes[p]].Boot
}

// doubt says why the witnesses' lists may lack a stripe that can still be read, or nothing if they have them all.
// Any number of witnesses may be on empty disks, and a holder that counts as dead may only be away. So it takes a
// witness that is verified, or most holders on the disks that they were verified on, or too few others to decode.
func (c *Core) doubt(v *volume.Volume, witnesses code.Set, boots map[code.Position]health.Boot) string {
	sameDisk := 0
	for p := range witnesses.All() {
		boot, last := boots[p], c.world.Standings[v.Nodes[p]].Boot
		switch {
		case boot == 0:
		case c.verified(v, p, boot):
			return ""
		case boot.Disk() == last.Disk() || last == 0: // a restored map knows no disks
			sameDisk++
		}
	}
	if 2*sameDisk > len(v.Nodes) { // any one of them may be an old copy
		return ""
	}
	var unheard code.Set
	var names []string
	for p := range v.Everywhere().Minus(witnesses).All() {
		// One that is present and is being replaced is not listed, but its polls show whether it has anything.
		id := v.Nodes[p]
		if n := c.world.Cluster.Node(id); n != nil && (!c.present(id) || c.usage(id, v.Slot(p)).Stripes > 0) {
			unheard, names = unheard.With(p), append(names, n.Name)
		}
	}
	if !v.Code().Decodable(v.Everywhere().Minus(unheard)) {
		return ""
	}
	slices.Sort(names)
	return "stripes may be left only on " + strings.Join(names, " ") + "; start them, on empty disks if theirs are lost"
}
