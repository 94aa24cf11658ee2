package code

import (
	"slices"

	"github.com/regrow-archive/regrow/code/internal/gf"
)

type loss struct {
	code *Code
	lost Set
}

var decodable = newCache[loss, bool](1 << 15) // room for a pattern in every volume

// Decodable reports whether the data can be read without the lost fragments: whether what is left has full rank.
func (c *Code) Decodable(lost Set) bool {
	gone := c.gone(lost)
	return decodable.get(loss{c, gone}, func() bool { return c.layersDecode(gone) || c.design.parities && c.newSystem(gone) != nil })
}

// gone leaves out the losses of each site whose parities can repair them.
func (c *Code) gone(lost Set) Set { return c.BeyondSpares(lost, 0) }

// layersDecode reports whether the layered code has full rank by itself.
func (c *Code) layersDecode(gone Set) bool {
	isGone := func(s symbol) bool {
		p, _ := c.locate(c.addressOf(s, 0))
		return gone.Has(p)
	}
	var missing []int
	for i, s := range c.outer.data {
		if isGone(s) {
			missing = append(missing, i)
		}
	}
	var parities gf.Matrix
	for i, v := range c.outer.vectors {
		if _, isData := slices.BinarySearch(c.outer.data, symbol(i)); !isData && !isGone(symbol(i)) {
			parities = append(parities, v)
		}
	}
	basis, _ := parities.Columns(missing).Reduced()
	return len(basis) == len(missing)
}

// Margin returns how many more losses, anywhere, the stripe is sure to survive, or -1 if it has not survived these.
// Where the counts of losses promise nothing, the rank decides between 0 and -1. To promise more would take hundreds of ranks.
func (c *Code) Margin(lost Set) int {
	margin := c.MarginByCount(lost)
	if margin < 0 && c.Decodable(lost) {
		return 0
	}
	return margin
}

// MarginByCount is the margin that the code promises. It takes a pattern for sure if it is within Tolerance(), or within a site plus two nodes, where a site
// that can repair itself counts as having lost nothing.
func (c *Code) MarginByCount(lost Set) int {
	all := c.countBySite(lost)
	counts := all[:c.shape.Sites]
	slices.Sort(counts)
	slices.Reverse(counts)

	// The quickest way to an unsure pattern pushes the k worst sites past repairing themselves, for some k,
	// and then adds losses to them until both rules are broken.
	fewest, pushed, total := c.Fragments(), 0, 0
	for k, count := range counts {
		past := max(count, c.design.spare+1)
		pushed += past - count
		total += past
		if outsideWorst := total - max(counts[0], c.design.spare+1); k > 0 {
			fewest = min(fewest, pushed+max(0, c.Tolerance()+1-total, 3-outsideWorst))
		}
	}
	return fewest - 1
}

func (c *Code) countBySite(s Set) (counts [MaxSites]int) {
	for p := range s.All() {
		if int(p) < c.Fragments() {
			counts[c.Site(p)]++
		}
	}
	return counts
}
