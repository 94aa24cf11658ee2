package code

import (
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/regrow-archive/regrow/code/internal/gf"
)

// Spare parities extend a site of the profile "local" by two fragments, and leave its own as they are. In a site of width w they
// have the indexes w and w+1, and are not coupled. In each plane, spare j is the sum of U(i)/(i+j) over the site's nodes (clay.go).
// Like a Shape, that fixes their bytes for good.
//
// With these two checks and the site's own, the sum of f(i)·v(i)·U(i) over all w+2 is zero for every polynomial f of a degree below
// the number of checks. Here v(i) is the multiplier below. That is a generalised Reed-Solomon code, so Clay's decoder works on it.
const spareParities = 2

// Spares returns how many spare parities a site can have.
func (c *Code) Spares() int {
	if !c.design.parities {
		return 0
	}
	return spareParities
}

// SpareSet is some of one site's spare parities, by their numbers from 0. The zero value is empty.
type SpareSet uint8

// Has reports whether a spare is in s.
func (s SpareSet) Has(spare int) bool { return mask(s).has(spare) }

// With returns s and one more.
func (s SpareSet) With(spare int) SpareSet { return s | 1<<spare }

// Len returns the number of spares in s.
func (s SpareSet) Len() int { return mask(s).len() }

// All yields the spares of s in ascending order.
func (s SpareSet) All() iter.Seq[int] { return mask(s).all() }

// first returns no more than n of s.
func (s SpareSet) first(n int) (some SpareSet) {
	for spare := range s.All() {
		if some.Len() < n {
			some = some.With(spare)
		}
	}
	return some
}

// sparesFor leaves a situation one spare for each loss in its site beyond the parities.
func (c *Code) sparesFor(s Situation) SpareSet {
	if s.Spares == 0 || s.Site < 0 || s.Site >= c.shape.Sites {
		return 0
	}
	return (s.Spares & SpareSet(below(c.Spares()))).first(c.countBySite(s.Unusable)[s.Site] - c.design.spare)
}

// BeyondSpares leaves out the losses of each site that could make up for them by itself, if it had so many spares.
// So what is not Decodable even then is beyond the help of spares.
func (c *Code) BeyondSpares(lost Set, spares int) Set {
	for site, count := range c.countBySite(lost) {
		if c.design.parities && count > 0 && count <= c.design.spare+min(spares, spareParities) {
			lost = lost.Minus(c.SiteSet(site))
		}
	}
	return lost
}

// extend has a decoder work on the longer word. It solves for the spares that it is not given, as for erased nodes.
func (c *clay) extend(given SpareSet) {
	c.spares = spareParities
	c.erased |= (below(spareParities) &^ mask(given)) << c.width
}

// spareProbes gives the parts of some of a site's spares of the stripe that plans are tried on.
func (c *Code) spareProbes(site int, spares SpareSet) [][]byte {
	if spares == 0 {
		return nil
	}
	program, _ := c.SiteProgram(below(c.Share()).list(), (mask(spares) << c.width).list()) // it cannot fail for these
	parts := split(make([]byte, program.Outputs()*probeSize), probeSize)
	program.Run(parts, c.probe()[c.address(c.position(site, 0), 0):][:program.Inputs()])
	return parts
}

// multiplier is one over the product of a node's distances to the spares, leaving out that to itself.
func (c *clay) multiplier(node int) byte {
	v := byte(1)
	for spare := c.width; spare < c.width+c.spares; spare++ {
		if spare != node {
			v = gf.Div(v, byte(node^spare))
		}
	}
	return v
}

type siteKey struct {
	shape      Shape
	have, want mask
}

var sitePrograms = newWeighedCache[siteKey](8<<20, (*Program).footprint)

// SiteProgram returns the program that makes some of a site's fragments from Share() others. They are named by their indexes in the
// site, in ascending order, and the spares follow the site's own. So it both makes spares and decodes with them.
// Its inputs are all the parts of each fragment in have, and its outputs those of each in want.
//
// It checks no bytes: a wrong input gives wrong outputs.
func (c *Code) SiteProgram(have, want []int) (*Program, error) {
	if c.Spares() == 0 {
		return nil, fmt.Errorf("%v has no spare parities", c.shape)
	}
	all := c.width + c.Spares()
	key := siteKey{shape: c.shape}
	for set, indexes := range map[*mask][]int{&key.have: have, &key.want: want} {
		for i, index := range indexes {
			if index < 0 || index >= all || i > 0 && index <= indexes[i-1] {
				return nil, fmt.Errorf("%v are not ascending indexes below %d", indexes, all)
			}
			*set |= 1 << index
		}
	}
	switch {
	case len(have) != c.Share():
		return nil, fmt.Errorf("a site is decoded from %d fragments, and not from %d", c.Share(), len(have))
	case key.have&key.want != 0:
		return nil, errors.New("a fragment is both given and wanted")
	}
	return sitePrograms.get(key, func() *Program { return c.newSiteProgram(have, want, below(all)&^key.have) }), nil
}

func (c *Code) newSiteProgram(have, want []int, erased mask) *Program {
	g := newGraph()
	in := g.unknowns(len(have) * c.planes)
	held := func(node, _ int) bool { return !erased.has(node) }
	site := c.newClay(g, erased, held, func(node, plane int) value { return in[slices.Index(have, node)*c.planes+plane] })
	site.spares = c.Spares()
	var out []value
	for _, node := range want {
		for plane := range c.planes {
			out = append(out, site.part(node, plane))
		}
	}
	return g.compile(out, in)
}
