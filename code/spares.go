package code

import (
	"errors"
	"fmt"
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
