package code

import "slices"

// A range that runs from the end of one fragment into the start of the next lies in the last planes and the first. If its site is out,
// each of thirty helpers must read both ends of its fragment, and so seeks twice. In a Serpentine shape, plane z of the code across sites
// is the part z of each even node, but the part z from the end of each odd one. Those two ends are then the same planes, and each helper
// seeks once. The data lies where it always does, and each site's own code is unchanged.

var clayShapes = slices.DeleteFunc(possibleShapes("local"), func(s Shape) bool { return !s.design().coupled })

// Winding returns the Serpentine form of a shape, or the shape itself if it has none. Only Clay's shapes have planes, and shorter
// words were proved to keep their tolerance only as they are.
func (s Shape) Winding() Shape {
	s = s.Straight()
	s.Serpentine = slices.Contains(clayShapes, s)
	return s
}

// Straight undoes Winding. The two forms take the same room, and survive as many losses.
func (s Shape) Straight() Shape {
	s.Serpentine = false
	return s
}

// wind gives the part of a node's fragment that is in a plane of the code across sites, and also the other way round.
func (c *Code) wind(node, plane int) int {
	if c.shape.Serpentine && node%2 == 1 {
		return c.planes - 1 - plane
	}
	return plane
}

// serpentineBit is added to a Word where the two are stored or sent.
const serpentineBit = 0x80

// Across is the stored form of Word and Serpentine.
func (s Shape) Across() byte {
	if s.Serpentine {
		return byte(s.Word) | serpentineBit
	}
	return byte(s.Word)
}

// WithAcross reads that form.
func (s Shape) WithAcross(b byte) Shape {
	s.Word, s.Serpentine = int(b&^serpentineBit), b&serpentineBit != 0
	return s
}
