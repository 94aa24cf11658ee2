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

	price             float64
	crossing, reading int // rows
	computing         int // wanted symbols that are not simply a term
}

func (a *solution) better(b *solution) bool {
	if math.Abs(a.price-b.price) > 1e-9*b.price {
		return a.price < b.price
	}
	return cmp.Or(a.crossing-b.crossing, a.reading-b.reading, a.computing-b.computing) < 0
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

// search returns the cheapest solution that it finds, or nil if there is none.
//
// Any basis of what is on offer gives one way to write the wanted symbols, and a site then has to send only as
// many rows as the rank of its share of the weights. Every basis tried starts with what needs no link. It goes on
// with one of a few openings, and then with whole sites in some order, until it spans what is wanted.
func (p *planner) search(pr problem) *solution {
	offered, home := p.offeredSymbols(), p.Situation.Site
	var free []term
	for _, s := range pr.known {
		free = append(free, term{site: p.outer.site(s), symbol: s, known: true})
	}
	for _, m := range pick(p.handMixes, pr.knownMixes) {
		free = append(free, term{site: m.site, weights: m.weights, known: true})
	}
	if home >= 0 {
		free = append(free, p.terms(offered[home])...)
	}
	start := basis{outer: p.outer, span: gf.NewSpan(len(p.outer.data))}.with(free)
	var targets gf.Matrix
	for _, s := range pr.want {
		targets = append(targets, p.outer.vectors[s])
	}

	var best *solution
	// try takes sites in turn until the targets are spanned, and then leaves the rest alone.
	try := func(b basis, sites []int) (solved bool, used int) {
		for ; ; used++ {
			if weights, ok := b.span.Express(targets...); ok {
				if s := p.solution(b.terms, weights); best == nil || s.better(best) {
					best = s
				}
				return true, used
			}
			if used == len(sites) {
				return false, used
			}
			b = b.with(p.terms(offered[sites[used]]))
		}
	}
	for _, opening := range p.openings(pr.want, offered) {
		opened := start.with(opening)
		for _, sites := range p.siteOrders(int(pr.want[0]) / p.outer.parts) {
			if solved, used := try(opened, sites); !solved {
				return nil
			} else if used == 0 {
				break
			}
		}
	}
	return best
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

// openings returns the terms worth putting before whole sites: nothing; the wanted symbols that are on offer; and
// those with the regenerating pieces for the sites whose wanted symbols are not.
func (p *planner) openings(want []symbol, offered [][]symbol) [][]term {
	var present []symbol
	var damaged mask
	for _, s := range want {
		if site := p.outer.site(s); slices.Contains(offered[site], s) {
			present = append(present, s)
		} else {
			damaged |= 1 << site
		}
	}
	var pieces []term
	for to := range damaged.all() {
		for from, vectors := range p.outer.pieces {
			if from == to || from == p.Situation.Site {
				continue
			}
			if weights, ok := p.outer.weigh(offered[from], vectors[to]); ok {
				pieces = append(pieces, term{site: from, weights: weights[0]})
			}
		}
	}
	var openings [][]term
	if pieces != nil {
		openings = append(openings, append(p.terms(present), pieces...))
	}
	if present != nil {
		openings = append(openings, p.terms(present))
	}
	return append(openings, nil)
}

// siteOrders returns the other sites sorted by price, and every rotation of that and of its reverse. For three
// sites those are all the orders. The first of equally good solutions wins, so turn spreads ties over the sites.
func (p *planner) siteOrders(turn int) [][]int {
	var sites []int
	for site := range p.shape.Sites {
		if site != p.Situation.Site {
			sites = append(sites, site)
		}
	}
	rotated := func(by int) []int { return slices.Concat(sites[by%len(sites):], sites[:by%len(sites)]) }
	sites = rotated(turn)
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
		s.price += float64(rows) * p.Prices.of(site, site)
	}

	var shares [MaxSites]gf.Matrix // each wanted symbol's weights for a site's symbols
	perSite := p.outer.siteSymbols()
	for _, column := range weights.Support() {
		t := terms[column]
		if t.known || t.site == home {
			if keep(t, weights, column); !t.known {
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
		for i, sum := range sums {
			if gf.Unit(sum) >= 0 {
				keep(term{site: site, symbol: symbol(site*perSite + leading[i])}, share, leading[i])
			} else {
				keep(term{site: site, weights: sum}, share, leading[i])
			}
		}
		read(site, len(sums.Support()))
		s.crossing += len(sums)
		s.price += float64(len(sums)) * p.Prices.of(site, home)
	}
	for _, row := range s.weights {
		if gf.Unit(row) < 0 {
			s.computing++
		}
	}
	return s
}
