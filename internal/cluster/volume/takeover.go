package volume

import (
	"reflect"
	"slices"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

// A site's share of a volume is all its positions. A takeover passes one from its site, the donor, to a site that has none, the
// taker. It is the taker's repair of those positions, by the same four steps, and its Intent moves them all. Until the swap the
// donor holds the share, serves it and repairs it. A volume has one takeover at a time. model/takeover.pml checks the rules.

// Takeover names the two sites, if a share is passing between them.
func (v *Volume) Takeover() (donor, taker topology.SiteID, underWay bool) {
	for _, in := range v.Intents {
		if v.Index(in.Site) < 0 {
			return v.SiteOf(in.Moves[0].Position), in.Site, true
		}
	}
	return 0, 0, false
}

// TakenBy says whether a site is the taker.
func (v *Volume) TakenBy(site topology.SiteID) bool {
	return v.Index(site) < 0 && v.IntentOf(site) != nil
}

// Touches says whether a site has a share, or is getting one.
func (v *Volume) Touches(site topology.SiteID) bool { return v.Index(site) >= 0 || v.TakenBy(site) }

// wholeShare says whether the moves are one for each position of one site.
func (v *Volume) wholeShare(moves []Move) bool {
	var moved code.Set
	for _, m := range moves {
		if m.Position < 0 || int(m.Position) >= len(v.Nodes) {
			return false
		}
		moved = moved.With(m.Position)
	}
	return len(moves) == v.Width() && moved == v.Positions(v.SiteOf(moves[0].Position))
}

// Take begins a takeover, or gives one other targets. Without a target for each position it calls that off.
// It changes nothing if the volume has changed so that the takeover makes no sense.
func (v *Volume) Take(taker, donor topology.SiteID, moves []Move) *Volume {
	_, rival, underWay := v.Takeover()
	switch {
	case v.Index(taker) >= 0 || underWay && rival != taker:
		return v
	case !v.wholeShare(moves) || v.SiteOf(moves[0].Position) != donor:
		return v.CallOff(taker)
	}
	return v.intend(taker, moves)
}

// AwaitsConsent says that a takeover is under way, and may not finish on its taker's word alone. Otherwise a stolen healer could
// take a share into its own site, and erase it there. The operator's signature on a drain is consent enough.
func (v *Volume) AwaitsConsent(c *topology.Cluster) bool {
	donor, taker, underWay := v.Takeover()
	if !underWay || v.IntentOf(taker).Agreed {
		return false
	}
	return int(donor) >= len(c.Sites) || c.Sites[donor].State == topology.Active
}

// Agree gives a site's consent to the takeover whose intent has this epoch. Only a site with a share may: the donor, or any
// other if the donor is lost. The volume keeps its epoch, so no work is voided.
func (v *Volume) Agree(to Epoch) *Volume {
	_, taker, underWay := v.Takeover()
	if !underWay || v.IntentOf(taker).Epoch != to {
		return v
	}
	next := *v
	next.Intents = slices.Clone(v.Intents)
	next.IntentOf(taker).Agreed = true
	return &next
}

// Seizes says that v has finished a takeover for which old had no consent.
func (v *Volume) Seizes(old *Volume, c *topology.Cluster) bool {
	return old.AwaitsConsent(c) && !slices.Equal(v.Sites, old.Sites)
}

// CallOff ends a site's takeover, if it has one. That can only waste work, so any site may do it for a taker that is gone.
func (v *Volume) CallOff(taker topology.SiteID) *Volume {
	if !v.TakenBy(taker) {
		return v
	}
	return v.voiding(taker)
}

// Offered is v as a taker plans with it: the share is its own, on nodes that it does not have. It is never stored.
func (v *Volume) Offered(donor, taker topology.SiteID) *Volume {
	next := v.voiding(donor)
	next.Epoch = v.Epoch
	next.Sites = slices.Clone(v.Sites)
	next.Sites[v.Index(donor)] = taker
	next.Guessed = v.Guessed.Minus(v.Positions(donor))
	next.Gaps = slices.Clone(v.Gaps)
	if gap := next.GapOf(donor); gap != nil {
		gap.Site = taker
	}
	return next
}

// SeenBy is Offered for the taker, and v for any other site.
func (v *Volume) SeenBy(site topology.SiteID) *Volume {
	if donor, taker, underWay := v.Takeover(); underWay && taker == site {
		return v.Offered(donor, taker)
	}
	return v
}

// followsTakeover is Follows for the steps that begin, change or end a takeover.
func (v *Volume) followsTakeover(old *Volume, site topology.SiteID) bool {
	if donor, _, _ := v.Takeover(); v.TakenBy(site) {
		return v.equal(old.Take(site, donor, v.IntentOf(site).Moves))
	}
	_, taker, underWay := old.Takeover()
	if underWay && taker == site && v.Index(site) >= 0 {
		return v.Moved == v.Epoch && v.followsRepair(old.SeenBy(site), site)
	}
	if !underWay {
		return false
	}
	return v.equal(old.CallOff(taker)) || old.Index(site) >= 0 && v.equal(old.Agree(old.IntentOf(taker).Epoch))
}

func (v *Volume) equal(w *Volume) bool {
	plain := func(v Volume) Volume {
		v.Intents, v.Gaps, v.Former = append([]Intent(nil), v.Intents...), append([]Gap(nil), v.Gaps...), append([]Former(nil), v.Former...)
		return v
	}
	return reflect.DeepEqual(plain(*v), plain(*w))
}
