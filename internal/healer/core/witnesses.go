package core

import (
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/health"
	"github.com/regrow-archive/regrow/internal/cluster/placement"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

// ErrBlind answers a Swap that is Blind, if the ledgers have stored nothing.
var ErrBlind = errors.New("its disks may be new, and may have held the end of the catalog's log, so it waits for the ledgers")

// enough says that losses within the tolerance cannot have taken a stripe or the seal from every one of the witnesses.
func enough(v *volume.Volume, witnesses code.Set) bool {
	return v.Code().Decodable(v.Everywhere().Minus(witnesses))
}

// enoughWithSpares says that a repair may go on with fewer, since only spares can bring the volume back. With this site's, the
// witnesses must give all of its share, and with those that other sites may have they must decode. That leaves more witnesses than
// the tolerance can take. But a spare has no seal and may lack any stripe, so they must vouch for themselves. See model/spares.pml.
func (c *Core) enoughWithSpares(v *volume.Volume, witnesses code.Set, boots map[code.Position]health.Boot) bool {
	scheme, spares := v.Code(), c.spareNodes(v, (*node).present).Set().Len()
	return spares > 0 && witnesses.Intersect(v.Positions(c.site)).Len()+spares >= scheme.Share() &&
		scheme.Decodable(scheme.BeyondSpares(v.Everywhere().Minus(witnesses), volume.MostSpares)) && c.vouched(v, witnesses, boots)
}

// vouched says that a witness is verified, or that most of the volume's holders answer from the disks that they were verified on.
// Any one of those may be an old copy.
func (c *Core) vouched(v *volume.Volume, witnesses code.Set, boots map[code.Position]health.Boot) bool {
	for p := range witnesses.All() {
		if c.verified(v, p, boots[p]) {
			return true
		}
	}
	same, unknown := c.onOwnDisks(v, witnesses, boots)
	return 2*same.Union(unknown).Len() > len(v.Nodes)
}

// suffice says that a swap may rest on these witnesses' lists alone.
func (c *Core) suffice(v *volume.Volume, witnesses code.Set, boots map[code.Position]health.Boot) bool {
	return enough(v, witnesses) && c.doubt(v, witnesses, boots) == ""
}

// noteNeeded finds the sites without whose witnesses a page would have shown less.
func (c *Core) noteNeeded(p *pass, witnesses code.Set, boots map[code.Position]health.Boot) {
	v := p.volume
	for _, site := range v.Sites {
		rest := witnesses.Minus(v.Positions(site))
		if site != c.site && (!c.suffice(v, rest, boots) || !p.blind && c.blind(v, rest, boots)) {
			p.findings.Dispensable = p.findings.Dispensable.Minus(v.Positions(site))
		}
	}
}

// verified says that a position's list, which its holder gave under this boot, is of a slot that is known to be complete.
// The holder may have restarted since its last poll.
func (c *Core) verified(v *volume.Volume, p code.Position, boot health.Boot) bool {
	if n := c.byID[v.Nodes[p]]; n != nil { // of this site we know more, and sooner
		return boot != 0 && boot == n.boot && c.markOf(v.ID, n.ID) == mark{}
	}
	return boot != 0 && boot == c.world.Standings[v.Nodes[p]].Boot
}

// onOwnDisks gives the witnesses that answer from the disks on which they were last verified, and those of which the
// map knows no disk, as after a restore.
func (c *Core) onOwnDisks(v *volume.Volume, witnesses code.Set, boots map[code.Position]health.Boot) (same, unknown code.Set) {
	for p := range witnesses.All() {
		switch boot, last := boots[p], c.world.Standings[v.Nodes[p]].Boot; {
		case boot == 0:
		case boot.Disk() == last.Disk() || c.verified(v, p, boot):
			same = same.With(p)
		case last == 0:
			unknown = unknown.With(p)
		}
	}
	return same, unknown
}

// blind says that the volume takes the ledgers' log, and that too few witnesses are known to have kept their disks, undamaged, to show all of it.
func (c *Core) blind(v *volume.Volume, witnesses code.Set, boots map[code.Position]health.Boot) bool {
	same, unknown := c.onOwnDisks(v, witnesses, boots)
	return placement.TakesLog(c.world.Cluster, v.Shape) && !placement.ShowsLog(v, same.Union(unknown))
}

// lastWitnesses says that some would be enough without any one of them, and that no others are to be expected: the
// holders that were not heard are dead, but for one site that is out. The worst losses within the tolerance leave no more.
func (c *Core) lastWitnesses(v *volume.Volume, some, heard code.Set) bool {
	for p := range some.All() {
		if !enough(v, some.Minus(code.SetOf(p))) {
			return false
		}
	}
	awaited := v.Where(func(id topology.NodeID) bool { return c.world.Cluster.Node(id) != nil && !c.world.Standings[id].Dead }).Minus(heard)
	isOut := func(site topology.SiteID) bool {
		return heard.Intersect(v.Positions(site)).Empty() && awaited.Minus(v.Positions(site)).Empty()
	}
	return !some.Empty() && (awaited.Empty() || slices.ContainsFunc(v.Sites, isOut))
}

// doubt says why the witnesses' lists may lack a stripe that can still be read, or nothing if they have them all.
// Any number of witnesses may be on empty disks, and a holder that counts as dead may only be away. So it takes a
// witness that is verified, or several on the disks that they were verified on, or too few others to decode.
func (c *Core) doubt(v *volume.Volume, witnesses code.Set, boots map[code.Position]health.Boot) string {
	if c.vouched(v, witnesses, boots) {
		return ""
	}
	if same, _ := c.onOwnDisks(v, witnesses, boots); c.lastWitnesses(v, same, witnesses) {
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
	if !v.Code().Decodable(v.Code().BeyondSpares(v.Everywhere().Minus(unheard), c.world.Cluster.Spares)) {
		return ""
	}
	// A site that takes a share over has no witness of its own, and only a thorough listing gives the others' boots.
	if !slices.ContainsFunc(slices.Collect(maps.Keys(boots)), witnesses.Has) {
		return "the other sites' nodes have yet to say which disks they are on"
	}
	slices.Sort(names)
	return "stripes may be left only on " + strings.Join(names, " ") + "; start them, on empty disks if theirs are lost"
}
