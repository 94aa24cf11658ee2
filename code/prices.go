package code

// MaxSites is the most sites that a stripe can span.
const MaxSites = 6

// Prices holds the price of a byte from each site to each other one. It is a comparable value.
// The zero value charges 1 on every link, and nearly nothing inside a site.
type Prices struct {
	sites int
	table [MaxSites][MaxSites]float64
}

const insidePrice = 1e-3

// NewPrices asks price for every pair of sites. Where from equals to, it is the price inside that site.
// Any unit will do. A price that is negative or not a number counts as zero.
func NewPrices(sites int, price func(from, to int) float64) Prices {
	const dearest = 1e100 // keeps sums finite
	p := Prices{sites: min(sites, MaxSites)}
	for from := range p.sites {
		for to := range p.sites {
			if v := price(from, to); v > 0 {
				p.table[from][to] = min(v, dearest)
			}
		}
	}
	return p
}

// of returns the price from one site to another. To a reader outside the stripe's sites, all cost the same.
func (p *Prices) of(from, to int) float64 {
	switch {
	case to >= 0 && max(from, to) < p.sites:
		return p.table[from][to]
	case from == to:
		return insidePrice
	}
	return 1
}
