package volume

import (
	"reflect"
	"slices"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

// Unused says that v is as a volume is opened, with nothing of any repair in it.
func (v *Volume) Unused() bool {
	return v.Moved == 0 && v.Guessed.Union(v.Unproven).Union(v.Heirs).Empty() && len(v.Intents)+len(v.Gaps)+len(v.Former)+len(v.ShareMoved) == 0
}

// Follows says that one step of a site can have made v of old. Both have passed Check. A site changes nothing that concerns
// another, but that it may take one share if it has none, and find the volume Proven. It moves a slot only under a new epoch.
func (v *Volume) Follows(old *Volume, site topology.SiteID) bool {
	if v.Unproven.Union(v.Heirs).Empty() {
		old = old.Proven(old.Epoch)
	}
	return v.equal(old) || old.Index(site) >= 0 && v.followsRepair(old, site) || v.followsTakeover(old, site)
}

func (v *Volume) followsRepair(old *Volume, site topology.SiteID) bool {
	if len(v.ShareMoved) == len(v.Sites) {
		old = old.ByShare()
	}
	stepped := v.Epoch == old.Epoch+1
	moved := stepped && v.Moved == v.Epoch
	unmoved := v.Moved == old.Moved && slices.Equal(v.Nodes, old.Nodes)
	inOrder := moved || unmoved && (stepped || v.Epoch == old.Epoch)
	return inOrder && v.tidy(site) && reflect.DeepEqual(v.apartFrom(site), old.apartFrom(site))
}

// tidy says that a site's entries are as its steps leave them. More could swell the record until nobody can write it. And if
// another site's step had to put them in order, that step would not follow.
func (v *Volume) tidy(site topology.SiteID) bool {
	intents := except(v.Intents, func(in Intent) bool { return in.Site != site })
	gaps := except(v.Gaps, func(g Gap) bool { return g.Site != site })
	if len(intents) > 1 || len(gaps) > 1 {
		return false
	} else if len(intents) == 1 && len(intents[0].Moves) > v.Width() {
		return false
	}
	return slices.Equal(v.Former, v.formerAfter(nil, nil))
}

// apartFrom blanks all that a site may change. So a field that is added to Volume is protected until it is named here.
func (v *Volume) apartFrom(site topology.SiteID) Volume {
	rest, own := *v, v.Positions(site)
	rest.Epoch, rest.Moved, rest.Full = 0, 0, false
	rest.ShareMoved = v.shareMovedWith(site, 0) // to hide a move gains a site no more than to empty its nodes
	rest.Nodes = slices.Clone(v.Nodes)
	for p := range own.All() {
		rest.Nodes[p] = 0
	}
	rest.Intents = except(v.Intents, func(in Intent) bool { return in.Site == site })
	rest.Gaps = except(v.Gaps, func(g Gap) bool { return g.Site == site })
	rest.Former = except(v.Former, func(f Former) bool { return own.Has(f.Position) })
	rest.Guessed, rest.Unproven, rest.Heirs = v.Guessed.Minus(own), v.Unproven.Minus(own), v.Heirs.Minus(own)
	return rest
}

// except gives nil if nothing is left, since DeepEqual tells that from an empty list.
func except[T any](all []T, drop func(T) bool) []T {
	return append([]T(nil), slices.DeleteFunc(slices.Clone(all), drop)...)
}
