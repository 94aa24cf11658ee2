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

// ErrBlind answers a Swap that is Blind, if the ledgers do not serve.
var ErrBlind = errors.New("its disks may be new or old, and may have held the end of the catalog's log, so it waits for the ledgers")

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
	same, unknown := c.onOwnDisks(v, witnesses, boots)
	return c.anyVerified(v, witnesses, boots) || 2*same.Union(unknown).Len() > len(v.Nodes)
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

// clean gives the witnesses that are known to have kept their disks, undamaged, since they took the ledgers' log.
func (c *Core) clean(v *volume.Volume, witnesses code.Set, boots map[code.Position]health.Boot) code.Set {
	same, unknown := c.onOwnDisks(v, witnesses, boots)
	return same.Union(unknown).Minus(v.Heirs)
}

// blind says that the volume takes the ledgers' log, and that the lists may lack its end. Any witness that is not verified may be
// on an old copy of its disk, so without one that is, only the lists of all holders will do. See model/swap.pml.
func (c *Core) blind(v *volume.Volume, witnesses code.Set, boots map[code.Position]health.Boot) bool {
	clean := c.clean(v, witnesses, boots)
	shown := placement.ShowsLog(v, clean) && (witnesses == v.Everywhere() || c.anyVerified(v, clean.Minus(v.Unproven), boots))
	return placement.TakesLog(c.world.Cluster, v.Shape) && !shown
}

// noteBlind has the swap ask the ledgers, if a page is blind.
func (c *Core) noteBlind(p *pass, witnesses code.Set, boots map[code.Position]health.Boot) {
	v := p.volume
	clean := c.clean(v, witnesses, boots)
	p.findings.Heirs = p.findings.Heirs.Union(p.duties.Minus(clean))
	if !c.blind(v, witnesses, boots) {
		return
	}
	// A coded log makes most lists blind, since they do not say which disks other sites are on. A witness that vouches lists every file.
	p.blind = true
	p.doubtful = p.doubtful || !placement.ShowsLog(v, clean) && (v.Shape.Whole() || !c.vouched(v, witnesses, boots))
}

func (c *Core) anyVerified(v *volume.Volume, witnesses code.Set, boots map[code.Position]health.Boot) bool {
	return slices.ContainsFunc(slices.Collect(witnesses.All()), func(p code.Position) bool { return c.verified(v, p, boots[p]) })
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
