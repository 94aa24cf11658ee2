package volume

import (
	"slices"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

const (
	// MostNamed bounds a Gap. Further stripes are only counted, and are found again in the holders' lists.
	MostNamed = 64
	// longestRetry is in multiples of the time after which a node counts as dead.
	longestRetry = 16
)

// Gap records the live stripes that a site's repair could not rebuild, so that it could finish for the rest.
//
// While a volume has a gap in any site, no node drops a slot of it that has moved elsewhere. Every site's repairs
// then answer for all of the site's positions, look for the named stripes even if no list has them, and copy from
// former holders what those still have. A gap goes once its stripes are rebuilt, or dead in the catalog.
type Gap struct {
	Site      topology.SiteID `cbor:"1,keyasint,omitzero"`
	Positions code.Set        `cbor:"2,keyasint,omitzero"` // whose holders lack one of the stripes
	Count     int64           `cbor:"3,keyasint,omitzero"`
	Named     []Stripe        `cbor:"4,keyasint,omitzero"`
}

// Stripe is a stripe.Entry, which this package cannot import.
type Stripe struct {
	_      struct{} `cbor:",toarray"`
	ID     [18]byte
	Length uint32
}

// Findings are what one repair knows at its swap. The zero value knows nothing, and leaves the gap as it is.
type Findings struct {
	Compared code.Set // the site's positions that it answered for
	Unlisted code.Set // the positions, in any site, that missed a page of its listing
	// Dispensable are the shares of other sites, without any one of which its lists would have shown as much.
	Dispensable code.Set
	// Unproven says that its lists may have lacked the end of the ledgers' log, and that the ledgers have stored no later one.
	Unproven bool
	Heirs    code.Set // those of Compared that were no clean witnesses
	gap      Gap
}

// GapOf returns a site's gap, or nil.
func (v *Volume) GapOf(site topology.SiteID) *Gap {
	if i := slices.IndexFunc(v.Gaps, func(g Gap) bool { return g.Site == site }); i >= 0 {
		return &v.Gaps[i]
	}
	return nil
}

// Named gives the stripes that any site's gap names, each once.
func (v *Volume) Named() (named []Stripe) {
	for _, g := range v.Gaps {
		for _, s := range g.Named {
			if !slices.Contains(named, s) {
				named = append(named, s)
			}
		}
	}
	return named
}

// Lost is the least number of stripes that the gaps stand for.
func (v *Volume) Lost() int64 {
	n := int64(len(v.Named()))
	for _, g := range v.Gaps {
		n = max(n, g.Count)
	}
	return n
}

// Excuses says whether a repair that failed to make the wanted positions of a live stripe may finish without it.
// gone are the positions that said they lack the stripe, and those that the healer has given up on. A helper that
// is only away is not among them, so the repair waits for it, unless the stripe is on record already.
func (v *Volume) Excuses(s Stripe, wanted, gone code.Set) bool {
	if slices.ContainsFunc(v.Gaps, func(g Gap) bool { return slices.Contains(g.Named, s) }) {
		return true
	}
	site := v.Code().Site(slices.Collect(wanted.All())[0])
	_, err := v.Code().PlanRepair(wanted, code.Situation{Site: site, Unusable: gone})
	return err != nil
}

// Add notes an excused stripe of v, and the positions that go without it. One that v names already keeps its
// name, since no list may have it any more.
func (f *Findings) Add(v *Volume, s Stripe, lacking code.Set) {
	f.gap.Count++
	f.gap.Positions = f.gap.Positions.Union(lacking)
	fresh := func(s Stripe) bool {
		return !slices.ContainsFunc(v.Gaps, func(g Gap) bool { return slices.Contains(g.Named, s) })
	}
	if len(f.gap.Named) < MostNamed {
		f.gap.Named = append(f.gap.Named, s)
	} else if !fresh(s) {
		if i := slices.IndexFunc(f.gap.Named, fresh); i >= 0 {
			f.gap.Named[i] = s
		}
	}
}

// gapsAfter replaces a site's gap with what its repair found. The old one is kept too unless the repair could
// have found all of it again: it answered for each of its positions and, if some stripes have no name, had every list.
func (v *Volume) gapsAfter(site topology.SiteID, f Findings) []Gap {
	gap := f.gap
	gap.Site = site
	if old := v.GapOf(site); old != nil {
		unsure := old.Positions.Minus(f.Compared)
		if old.Count > int64(len(old.Named)) && !f.Unlisted.Empty() {
			unsure = old.Positions
		}
		if !unsure.Empty() {
			fresh := slices.DeleteFunc(slices.Clone(gap.Named), func(s Stripe) bool { return slices.Contains(old.Named, s) })
			named := slices.Concat(old.Named, fresh)
			gap.Positions, gap.Count = gap.Positions.Union(unsure), max(gap.Count, old.Count, int64(len(named)))
			gap.Named = named[:min(len(named), MostNamed)]
		}
	}
	gaps := slices.DeleteFunc(slices.Clone(v.Gaps), func(g Gap) bool { return g.Site == site })
	if gap.Count > 0 {
		gaps = append(gaps, gap)
	}
	return gaps
}

// RetryAfter is the pause between a site's attempts at the recorded stripes. An attempt may fetch pieces in vain, so
// the more stripes there are, the longer it is.
func (v *Volume) RetryAfter(deadAfter time.Duration) time.Duration {
	return deadAfter * time.Duration(min(1+v.Lost()/MostNamed, longestRetry))
}

// DropsStrays says whether a site's nodes may drop the slots of v that the map gives to others.
func (v *Volume) DropsStrays(site topology.SiteID) bool {
	return v.IntentOf(site) == nil && len(v.Gaps) == 0
}

// Through is v with another node in position p, a former holder or a target, for a rebuild that reads from there. It is never stored.
func (v *Volume) Through(p code.Position, former topology.NodeID) *Volume {
	next := *v
	next.Nodes = slices.Clone(v.Nodes)
	next.Nodes[p] = former
	return &next
}
