package code

import (
	"slices"

	"github.com/regrow-archive/regrow/code/internal/gf"
)

// The joint solve is the planner's last resort, for "local". A site that has lost more fragments than it has parities cannot
// repair itself, but each parity that it has left is still an equation. When the layered code has too few symbols, the
// equations of all such sites may make up for them:
//
//  1. Guess as many lost symbols as the layered code is short of, and decode the other lost ones from that guess.
//  2. Encode the parities that survive. Each differs from the stored one by a syndrome, which is linear in the guesses' errors.
//  3. Solve for the errors, in all planes at once, since Clay's code couples them. Then decode again.
//
// So only the shortfall is solved as a dense system: 64 unknowns for each fragment of it, where the stripe has 1,920.
// A plan reads whole fragments and sends them as they are, which is why any other plan comes first.
type system struct {
	known, guessed, derived []symbol  // of the layered code. The first two are a basis of it
	decoder                 gf.Matrix // from that basis to the derived symbols
	checks                  []address // parts of parities, one for each unknown
	errors                  *gf.Span  // of those checks' syndromes, by the error of each guessed symbol in each plane
}

// newSystem returns nil unless the fragments that are not gone have full rank. Sites that repair themselves have none gone.
func (c *Code) newSystem(gone Set) *system {
	s, basis := new(system), gf.NewSpan(len(c.outer.data))
	var lost []symbol
	for i, vector := range c.outer.vectors {
		if position, _ := c.locate(c.addressOf(symbol(i), 0)); gone.Has(position) {
			lost = append(lost, symbol(i))
		} else if basis.Add(vector) {
			s.known = append(s.known, symbol(i))
		} else { // one word may have symbols to spare while another is short
			s.derived = append(s.derived, symbol(i))
		}
	}
	parities := c.usefulParities(gone)
	if len(s.known)+parities.Len() < len(c.outer.data) {
		return nil
	}
	for _, symbol := range lost {
		if basis.Add(c.outer.vectors[symbol]) {
			s.guessed = append(s.guessed, symbol)
		} else {
			s.derived = append(s.derived, symbol)
		}
	}
	s.decoder, _ = basis.Express(pick(c.outer.vectors, s.derived)...)
	toData, _ := basis.Express(gf.Identity(len(c.outer.data))...)

	unknowns := len(s.guessed) * c.planes
	syndromes := c.encodeErrors(toData, len(s.known))
	s.errors = gf.NewSpan(unknowns)
	for position := range parities.All() {
		for plane := range c.planes {
			if a := c.address(position, plane); s.errors.Add(syndromes[a]) {
				s.checks = append(s.checks, a)
			}
		}
	}
	if len(s.checks) < unknowns {
		return nil
	}
	return s
}

// usefulParities gives those that are left in the sites where anything is gone. The others follow from the layered code.
func (c *Code) usefulParities(gone Set) (parities Set) {
	for site, count := range c.countBySite(gone) {
		for node := c.shape.PerSite; count > 0 && node < c.width; node++ {
			parities = parities.With(c.position(site, node))
		}
	}
	return parities.Minus(gone)
}

// encodeErrors gives, by address, how each part depends on the guessed symbols in each plane. It encodes a stripe that has one
// byte for each of those, in which that one is 1 and the rest of the basis is 0.
func (c *Code) encodeErrors(toData gf.Matrix, known int) gf.Matrix {
	size := (len(toData) - known) * c.planes
	data := make([]byte, c.DataParts()*size)
	for part, row := range split(data, size) {
		for guess, weight := range toData[part/c.planes][known:] {
			row[guess*c.planes+c.wind(part/c.planes, part%c.planes)] = weight
		}
	}
	stripe := make([]byte, c.Fragments()*c.Parts()*size)
	c.Encode(stripe, data)
	return split(stripe, size)
}

// jointSolve writes a system's solution into a planner's graph, on demand, so that a few planes may not need all the others.
type jointSolve struct {
	*planner
	*system
	trial    [][]value // by plane and symbol, as decoded from the guess
	encoders [MaxSites]*clay
}

// solveJointly is solveDeferred for when the layered code is not enough.
func (p *planner) solveJointly() bool {
	var gone Set
	for position := range p.Unusable.All() {
		if int(position) < p.Fragments() && !p.offers(position) && p.handParts[position] != below(p.Parts()) {
			gone = gone.With(position)
		}
	}
	if !p.design.parities || p.layersDecode(gone) {
		return false
	}
	j := &jointSolve{planner: p, system: p.newSystem(gone), trial: make([][]value, p.planes)}
	if j.system == nil {
		return false
	}
	wanted := make([][]symbol, p.planes)
	var unknowns []int
	for plane := range wanted {
		wanted[plane] = p.problem(plane).want
		for guess := 0; guess < len(j.guessed) && wanted[plane] != nil; guess++ {
			unknowns = append(unknowns, guess*p.planes+plane)
		}
	}
	solved := j.solve(unknowns)
	for plane, symbols := range wanted {
		if symbols == nil {
			continue
		}
		all := j.decode(plane, solved[:len(j.guessed)])
		solved = solved[len(j.guessed):]
		for _, s := range symbols {
			p.graph.bind(p.deferred.at(p.addressOf(s, plane)), all[s])
		}
	}
	return true
}

// solve returns the true values of some guessed symbols, numbered as the system's errors are.
func (j *jointSolve) solve(unknowns []int) []value {
	weights, _ := j.errors.Express(pick(gf.Identity(len(j.checks)), unknowns)...)
	syndromes := make([]value, len(j.checks))
	for _, i := range weights.Support() {
		syndromes[i] = j.syndrome(j.checks[i])
	}
	values := j.graph.apply(weights, syndromes...)
	for i, unknown := range unknowns {
		values[i] = j.add(values[i], j.guess(unknown%j.planes))
	}
	return values
}

// guess may be anything, and a graph has no zero.
func (j *jointSolve) guess(plane int) value { return j.obtain(j.addressOf(j.known[0], plane)) }

// decode returns every symbol of a plane, given the guessed ones.
func (j *jointSolve) decode(plane int, guessed []value) []value {
	var basis []value
	for _, s := range j.known {
		basis = append(basis, j.obtain(j.addressOf(s, plane)))
	}
	basis = append(basis, guessed...)
	all, values := make([]value, len(j.outer.vectors)), slices.Concat(basis, j.graph.apply(j.decoder, basis...))
	for i, s := range slices.Concat(j.known, j.guessed, j.derived) {
		all[s] = values[i]
	}
	return all
}

// syndrome returns a part of a parity, less what it would be if the guess were right.
func (j *jointSolve) syndrome(a address) value {
	position, plane := j.locate(a)
	site := j.Code.Site(position)
	if j.encoders[site] == nil {
		isLayered := func(node, _ int) bool { return node < j.shape.PerSite }
		j.encoders[site] = j.newClay(j.graph, 0, isLayered, func(node, part int) value {
			plane := j.wind(node, part)
			if j.trial[plane] == nil {
				j.trial[plane] = j.decode(plane, slices.Repeat([]value{j.guess(plane)}, len(j.guessed)))
			}
			return j.trial[plane][site*j.shape.PerSite+node]
		})
	}
	return j.add(j.obtain(a), j.encoders[site].part(int(position)%j.width, plane))
}

func (j *jointSolve) add(a, b value) value { return j.graph.apply(gf.Matrix{{1, 1}}, a, b)[0] }
