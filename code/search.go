package code

import (
	"cmp"
	"math"
	"slices"

	"github.com/regrow-archive/regrow/code/internal/gf"
)

// A problem asks for some symbols of the layered code, in one plane.
type problem struct {
	want       []symbol
	known      []symbol // in hand, or ordered already
	knownMixes []int    // of planner.handMixes
}

func (a problem) equal(b problem) bool {
	return slices.Equal(a.want, b.want) && slices.Equal(a.known, b.known) && slices.Equal(a.knownMixes, b.knownMixes)
}

// A term is one row that a site can send: a symbol as it is, or a weighted sum of the site's symbols.
type term struct {
	site    int
	symbol  symbol
	weights []byte // nil for a symbol
	known   bool
}

// A solution makes each wanted symbol as a weighted sum of terms.
type solution struct {
	terms   []term
	weights gf.Matrix

	linkPrice, insidePrice float64
	crossing, reading      int // rows
	computing              int // wanted symbols that are not simply a term
}

// better reports whether a should replace b. A small saving inside sites is not reason enough: it would send every
// repair over the same links, and links are what a large repair waits for.
func (a *solution) better(b *solution) bool {
	const slack = 1.0 / 5
	compare := func(x, y, within float64) int {
		if math.Abs(x-y) <= within {
			return 0
		}
		return cmp.Compare(x, y)
	}
	return cmp.Or(
		compare(a.linkPrice+a.insidePrice, b.linkPrice+b.insidePrice, 1e-9*b.linkPrice+slack*b.insidePrice),
		compare(a.linkPrice, b.linkPrice, 1e-9*b.linkPrice),
		a.crossing-b.crossing,
		compare(float64(a.reading), float64(b.reading), slack*float64(b.reading)),
		a.computing-b.computing) < 0
}

// basis is a span, with the terms that built it.
type basis struct {
	outer *layered
	span  *gf.Span
	terms []term
}

// with returns a basis that has those of terms that add anything, earlier ones first.
func (b basis) with(terms []term) basis {
	b.span, b.terms = b.span.Clone(), slices.Clip(b.terms)
	for _, t := range terms {
		vector := b.outer.vectors[t.symbol]
		if t.weights != nil {
			vector = b.outer.mixed(t.site, t.weights)
		}
		if b.span.Add(vector) {
			b.terms = append(b.terms, t)
		}
	}
	return b
}

// A search looks for the cheapest solution of one problem.
//
// Any basis of what is on offer gives one way to write the wanted symbols, and a site then has to send only as many
// rows as the rank of its share of the weights. So the search tries a few dozen bases: what is in hand, then one
// of a few openings, then whole sites in some order, until the wanted symbols are spanned.
type search struct {
	*planner
	targets gf.Matrix
	offered [][]symbol // by site
	best    *solution
}

// solve returns the cheapest solution found, or nil if there is none.
func (p *planner) solve(pr problem) *solution {
	s := &search{planner: p, targets: pick(p.outer.vectors, pr.want), offered: p.offeredSymbols()}
	var known []term
	for _, symbol := range pr.known {
		known = append(known, term{site: p.outer.site(symbol), symbol: symbol, known: true})
	}
	for _, m := range pick(p.handMixes, pr.knownMixes) {
		known = append(known, term{site: m.site, weights: m.weights, known: true})
	}
	var present []symbol
	var rotation int
	var damaged mask // sites with wanted symbols that are not on offer
	for _, symbol := range pr.want {
		if int(symbol)%p.outer.parts == 0 {
			rotation += p.outer.node(symbol)
		}
		if site := p.outer.site(symbol); slices.Contains(s.offered[site], symbol) {
			present = append(present, symbol)
		} else {
			damaged |= 1 << site
		}
	}

	inHand := basis{outer: p.outer, span: gf.NewSpan(len(p.outer.data))}.with(known)
	free := inHand
	if home := p.Situation.Site; home >= 0 {
		free = inHand.with(p.terms(s.offered[home]))
	}
	if s.try(free, nil) {
		return s.best
	}
	orders := p.siteOrders(rotation)
	for _, opening := range s.openings(present, damaged, orders[0]) {
		opened := free.with(opening)
		if s.try(opened, nil) {
			continue
		}
		for _, sites := range orders {
			if !s.try(opened, sites) {
				return nil
			}
		}
	}
	// A few parts of a regenerating code may follow from their own site and one other. Starting with the
	// receiver's site would hide that, and read more.
	if len(pr.want) <= p.outer.parts && damaged != 0 && p.outer.pieces != nil {
		neighbours := inHand
		for site := range damaged.all() {
			neighbours = neighbours.with(p.terms(s.offered[site]))
		}
		for _, site := range orders[0] {
			s.try(neighbours, []int{site})
		}
	}
	return s.best
}

// try adds sites to a basis until it spans the targets, and reports whether it came to do so.
func (s *search) try(b basis, sites []int) bool {
	for {
		if weights, ok := b.span.Express(s.targets...); ok {
			if found := s.solution(b.terms, weights); s.best == nil || found.better(s.best) {
				s.best = found
			}
			return true
		}
		if len(sites) == 0 {
			return false
		}
		b, sites = b.with(s.terms(s.offered[sites[0]])), sites[1:]
	}
}

// offeredSymbols lists what each site offers, with what it would have to decode last.
func (p *planner) offeredSymbols() [][]symbol {
	offered := make([][]symbol, p.shape.Sites)
	for _, decoded := range []bool{false, true} {
		for s := range symbol(len(p.outer.vectors)) {
			if position, _ := p.locate(p.addressOf(s, 0)); p.offers(position) && p.Unusable.Has(position) == decoded {
				offered[p.outer.site(s)] = append(offered[p.outer.site(s)], s)
			}
		}
	}
	return offered
}

func (p *planner) terms(symbols []symbol) []term {
	terms := make([]term, len(symbols))
	for i, s := range symbols {
		terms[i] = term{site: p.outer.site(s), symbol: s}
	}
	return terms
}

// openings returns the terms worth putting before whole sites. The longest is the wanted symbols that are on offer,
// and every site's regenerating pieces for the damaged sites. The others drop the last sites' pieces, or everything.
func (s *search) openings(present []symbol, damaged mask, sites []int) [][]term {
	terms, openings := s.terms(present), [][]term{nil}
	if len(terms) > 0 {
		openings = append(openings, terms)
	}
	for _, from := range sites {
		before := len(terms)
		terms = append(terms, s.pieces(from, damaged&^(1<<from))...)
		if len(terms) > max(before, len(present)+1) { // one piece alone saves nothing
			openings = append(openings, terms)
		}
	}
	slices.Reverse(openings)
	return openings
}

// pieces returns those of a site's regenerating pieces for other sites that it is able to make.
func (s *search) pieces(from int, targets mask) (terms []term) {
	if s.outer.pieces == nil {
		return nil
	}
	for to := range targets.all() {
		if weights, ok := s.outer.weigh(s.offered[from], s.outer.pieces[from][to]); ok {
			terms = append(terms, term{site: from, weights: weights})
		}
	}
	return terms
}

// siteOrders returns the other sites sorted by price, and every rotation of that and of its reverse. For three
// sites those are all the orders. The first of equally good solutions wins, so rotation spreads ties over the sites.
func (p *planner) siteOrders(rotation int) [][]int {
	var sites []int
	for site := range p.shape.Sites {
		if site != p.Situation.Site {
			sites = append(sites, site)
		}
	}
	rotated := func(by int) []int { return slices.Concat(sites[by%len(sites):], sites[:by%len(sites)]) }
	sites = rotated(rotation)
	slices.SortStableFunc(sites, func(a, b int) int {
		return cmp.Compare(p.Prices.of(a, p.Situation.Site), p.Prices.of(b, p.Situation.Site))
	})
	var orders [][]int
	for range 2 {
		for by := range sites {
			orders = append(orders, rotated(by))
		}
		slices.Reverse(sites)
	}
	return orders
}

// solution replaces each other site's terms by the fewest sums that serve as well, and prices the result.
func (p *planner) solution(terms []term, weights gf.Matrix) *solution {
	s, home := &solution{weights: make(gf.Matrix, len(weights))}, p.Situation.Site
	keep := func(t term, from gf.Matrix, column int) {
		s.terms = append(s.terms, t)
		for i, row := range from {
			s.weights[i] = append(s.weights[i], row[column])
		}
	}
	read := func(site, rows int) {
		s.reading += rows
		s.insidePrice += float64(rows) * p.Prices.of(site, site)
	}

	var shares [MaxSites]gf.Matrix // each wanted symbol's weights for a site's symbols
	perSite := p.outer.siteSymbols()
	for _, column := range weights.Support() {
		t := terms[column]
		if t.known || t.site == home {
			keep(t, weights, column)
			if !t.known {
				read(home, 1)
			}
			continue
		}
		if shares[t.site] == nil {
			shares[t.site] = gf.NewMatrix(len(weights), perSite)
		}
		for i, row := range shares[t.site] {
			if t.weights != nil {
				gf.AddScaled(row, weights[i][column], t.weights)
			} else {
				row[int(t.symbol)%perSite] ^= weights[i][column]
			}
		}
	}
	for site, share := range shares[:p.shape.Sites] {
		sums, leading := share.Reduced()
		if p.noSums && len(sums) > 0 {
			leading = share.Support()
			sums = pick(gf.Identity(perSite), leading)
		}
		for i, sum := range sums {
			if gf.Unit(sum) >= 0 {
				keep(term{site: site, symbol: symbol(site*perSite + leading[i])}, share, leading[i])
			} else {
				keep(term{site: site, weights: sum}, share, leading[i])
			}
		}
		read(site, len(sums.Support()))
		s.crossing += len(sums)
		s.linkPrice += float64(len(sums)) * p.Prices.of(site, home)
	}
	for _, row := range s.weights {
		if gf.Unit(row) < 0 {
			s.computing++
		}
	}
	return s
}
