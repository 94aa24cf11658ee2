package code

import (
	"slices"

	"github.com/regrow-archive/regrow/code/internal/gf"
)

// The coupled-layer code inside a site (Clay; Vajha et al., FAST 2018).
//
// Node i belongs to pair i/2. In plane z, the node of the pair whose low bit is bit i/2 of z stands alone: its
// uncoupled symbol is what it stores, U = C. The other has U = C + 2·C', where C' is what its partner stores in
// the plane with that bit flipped. In every plane the sum of U(i) and the sum of i·U(i) are both zero.
// The last pair holds the parities.
//
// Shapes that are too wide for that have one plane, in which every node stands alone. With r parities, the sums of
// i^k·U(i) are zero for every k below r: plain Reed-Solomon.
const coupling = 2

// flip returns the plane in which the two nodes of a pair have swapped roles.
func flip(node, plane int) int { return plane ^ 1<<(node/2) }

// weight returns the weight of a node's U in the U of one of the unknown nodes, which are as many as the parities.
func weight(node, of int, unknown mask) byte {
	w := byte(1)
	for other := range (unknown &^ (1 << of)).all() {
		w = gf.Mul(w, gf.Div(byte(node^other), byte(of^other)))
	}
	return w
}

// parityWeights gives the parities' U from the other nodes'.
func parityWeights(width, parities int) gf.Matrix {
	given := width - parities
	m := gf.NewMatrix(parities, given)
	for i, row := range m {
		for node := range row {
			row[node] = weight(node, given+i, below(width)&^below(given))
		}
	}
	return m
}

// coupleParities finishes a site whose last two fragments hold parityWeights times the others. It adds the terms
// that the coupling brings in from other planes. Those come in runs, so it takes far fewer steps than a decoder.
func coupleParities(fragments [][]byte) {
	pairs := len(fragments) / 2
	first, second := len(fragments)-2, len(fragments)-1
	size := len(fragments[0])
	for node, fragment := range fragments[:first] {
		toFirst := gf.Mul(coupling, weight(node^1, first, 3<<first))
		toSecond := gf.Mul(coupling, weight(node^1, second, 3<<first))
		run := size >> (pairs - node/2)
		for at := 0; at < size; at += 2 * run {
			from, to := fragment[at+run:][:run], at // from where the node is coupled, to where its partner is
			if node&1 == 1 {
				from, to = fragment[at:][:run], at+run
			}
			gf.AddScaled(fragments[first][to:], toFirst, from)
			gf.AddScaled(fragments[second][to:], toSecond, from)
		}
	}
	// The parities now hold U. Where they are coupled, that is a+2b and b+2a.
	a, b := fragments[first][size/2:], fragments[second][:size/2]
	gf.AddScaled(a, coupling, b)
	gf.Scale(a, gf.Div(1, 1^gf.Mul(coupling, coupling)))
	gf.AddScaled(b, coupling, a)
}

// clay writes the decoding of one site into a graph. It works on demand, so a few planes of a lost node cost a few
// planes of the others.
type clay struct {
	*Code
	graph  *graph
	spares int                         // that follow the site's nodes: see spares.go
	erased mask                        // the nodes to decode, as many as the parities and those
	held   func(node, plane int) bool  // whether a part is there to be read
	get    func(node, plane int) value // a part that is held, or that is missing from a node outside erased

	decoded map[[2]int]value   // by node and plane
	solved  map[[2]int][]value // by plane and unknown nodes: their U
}

// newClay takes no more erased nodes than there are parities. If they are fewer, the last others go unread.
func (c *Code) newClay(g *graph, erased mask, held func(int, int) bool, get func(int, int) value) *clay {
	for node := c.width - 1; erased.len() < c.design.spare; node-- {
		erased |= 1 << node
	}
	return &clay{c, g, 0, erased, held, get, map[[2]int]value{}, map[[2]int][]value{}}
}

func (c *clay) alone(node, plane int) bool {
	return !c.design.coupled || node >= c.width || plane>>(node/2)&1 == node&1
}

// part returns what a node stores in a plane.
func (c *clay) part(node, plane int) value {
	if c.held(node, plane) {
		return c.get(node, plane)
	}
	v, ok := c.decoded[[2]int{node, plane}]
	if !ok {
		switch {
		case c.design.coupled && c.spares == 0 && c.canRegenerate(node, plane):
			v = c.regenerate(node, plane)
		case c.erased.has(node):
			v = c.decode(node, plane)
		default:
			v = c.get(node, plane)
		}
		c.decoded[[2]int{node, plane}] = v
	}
	return v
}

// regenerate is the cheap repair. It reads only planes in which the lost node stands alone: half of them.
func (c *clay) regenerate(node, plane int) value {
	pair := mask(3) << (node &^ 1)
	if c.alone(node, plane) {
		return c.uncoupled(node, plane, pair)
	}
	partner, other, half := node^1, flip(node, plane), gf.Div(1, coupling)
	return c.graph.apply(gf.Matrix{{half, half}}, c.uncoupled(partner, other, pair), c.get(partner, other))[0]
}

func (c *clay) canRegenerate(node, plane int) bool {
	if !c.alone(node, plane) {
		plane = flip(node, plane)
		if !c.held(node^1, plane) {
			return false
		}
	}
	for i := range c.width {
		if i/2 != node/2 && !(c.held(i, plane) && (c.alone(i, plane) || c.held(i^1, flip(i, plane)))) {
			return false
		}
	}
	return true
}

// decode finds a part of an erased node. The recursion ends, because a plane draws only on planes in which
// fewer erased nodes stand alone.
func (c *clay) decode(node, plane int) value {
	u := c.uncoupled(node, plane, c.erased)
	partner, other := node^1, flip(node, plane)
	switch {
	case c.alone(node, plane):
		return u
	case !c.erased.has(partner):
		return c.graph.apply(gf.Matrix{{1, coupling}}, u, c.part(partner, other))[0]
	}
	a := gf.Div(1, 1^gf.Mul(coupling, coupling))
	b := gf.Mul(a, coupling)
	both := c.graph.apply(gf.Matrix{{a, b}, {b, a}}, u, c.uncoupled(partner, other, c.erased))
	c.decoded[[2]int{partner, other}] = both[1]
	return both[0]
}

// uncoupled returns U of one of the unknown nodes in a plane, from the parts of all the rest.
func (c *clay) uncoupled(node, plane int, unknown mask) value {
	key, nodes := [2]int{plane, int(unknown)}, unknown.list()
	if c.solved[key] == nil {
		all := c.width + c.spares
		in := make([]value, 0, 2*all)
		m := gf.NewMatrix(len(nodes), 2*all)
		add := func(i int, scale byte, v value) {
			for row := range m {
				w := gf.Mul(weight(i, nodes[row], unknown), gf.Div(c.multiplier(i), c.multiplier(nodes[row])))
				m[row][len(in)] = gf.Mul(scale, w)
			}
			in = append(in, v)
		}
		for i := range all {
			if unknown.has(i) {
				continue
			}
			add(i, 1, c.part(i, plane))
			if !c.alone(i, plane) {
				add(i, coupling, c.part(i^1, flip(i, plane)))
			}
		}
		c.solved[key] = c.graph.apply(m, in...)
	}
	return c.solved[key][slices.Index(nodes, node)]
}
