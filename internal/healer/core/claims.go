package core

import (
	"slices"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/health"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

// forUnheard is why a job waits that would rebuild guessed positions over the links.
const forUnheard = "waiting for a node that may have its slots"

// noteClaim is for a node that has just come, so that nothing which this leader had it filled with counts. It has one
// claim in a volume at most, and is marked for it. So it is on record as unverified before it gets the position.
func (c *Core) noteClaim(n *node, v *volume.Volume) {
	delete(n.claims, v.ID)
	var most int64
	for p := range v.Guessed.Intersect(v.Positions(c.site)).All() {
		if stripes := c.usage(n.ID, v.Slot(p)).Stripes; stripes > most {
			n.claims[v.ID], most = p, stripes
		}
	}
}

// claimOf gives a node's claim in a volume, if it still stands.
func (c *Core) claimOf(n *node, v *volume.Volume) (_ volume.Claim, stands bool) {
	p, made := n.claims[v.ID]
	claim := volume.Claim{Position: p, Node: n.ID}
	return claim, made && v.Admits(c.site, claim)
}

// claimsOn gives those to grant. If two nodes claim one position, either may lie, and it is rebuilt.
func (c *Core) claimsOn(v *volume.Volume) (claims []volume.Claim) {
	var claimed, contested code.Set
	for _, m := range c.unverified[v.ID] {
		if claim, stands := c.claimOf(m.node, v); stands {
			if claimed.Has(claim.Position) {
				contested = contested.With(claim.Position)
			}
			claim.Refuted = c.present(v.Nodes[claim.Position])
			claims, claimed = append(claims, claim), claimed.With(claim.Position)
		}
	}
	return slices.DeleteFunc(claims, func(claim volume.Claim) bool { return contested.Has(claim.Position) || !c.present(claim.Node) })
}

// awaitsUnheard treats guessed positions as those of absent nodes, for as long as a node that has not shown its slots is absent.
func (c *Core) awaitsUnheard(j *job) bool {
	v := c.world.Volumes[j.id]
	guessed := v.Guessed.Intersect(v.Positions(c.site))
	if guessed.Empty() {
		return false
	}
	unusable := j.order.Unusable.Union(guessed)
	crosses := v.Width()-unusable.Intersect(v.Positions(c.site)).Len() < v.Code().Share()
	return crosses && v.Code().Margin(unusable) >= volume.SafeMargin &&
		slices.ContainsFunc(c.nodes, func(n *node) bool { return n.State() == health.Absent && n.boot == 0 })
}
