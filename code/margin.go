package code

import (
	"slices"

	"github.com/regrow-archive/regrow/code/internal/gf"
)

type loss struct {
	code *Code
	lost Set
}

var decodable = newCache[loss, bool](4096)

// Decodable reports whether the data can be read without the lost fragments: whether what is left has full rank.
//
// For "local" the rank is that of the layered code, after each site with no more losses than parities has repaired itself.
// That is what the planner can do. The parities of a site with more losses are not counted.
func (c *Code) Decodable(lost Set) bool {
	return decodable.get(loss{c, lost}, func() bool {
		counts := c.countBySite(lost)
		gone := func(s symbol) bool {
			p, _ := c.locate(c.addressOf(s, 0))
			return lost.Has(p) && !(c.design.parities && counts[c.Site(p)] <= c.design.spare)
		}
		var missing []int
		for i, s := range c.outer.data {
			if gone(s) {
				missing = append(missing, i)
			}
		}
		var parities gf.Matrix
		for i, v := range c.outer.vectors {
			if _, isData := slices.BinarySearch(c.outer.data, symbol(i)); !isData && !gone(symbol(i)) {
				parities = append(parities, v)
			}
		}
		basis, _ := parities.Columns(missing).Reduced()
		return len(basis) == len(missing)
	})
}

// Margin returns how many more losses, anywhere, the stripe is sure to survive, or -1 if it is not sure to have
// survived these. A pattern is sure if it is within Tolerance(), or within a site plus two nodes, where a site
// that can repair itself counts as having lost nothing.
func (c *Code) Margin(lost Set) int {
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
