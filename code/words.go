package code

import "github.com/regrow-archive/regrow/code/internal/gf"

// The code across sites of "local" is one Reed-Solomon word, so a fragment of a lost site takes every other site's ten to
// decode. A shape with a Word cuts it into shorter ones: the first Word fragments of every site, then the next, and so on.
// Each still survives a site, and a site's own parities still span all its words.
//
// Two sites that cannot repair themselves can now lose more than a word can spare. Their remaining parities make up for that, in
// a joint solve, as long as the words' points suit them.

// firstPoint is that of the first symbol, and the others follow it. It is part of the stored format. Not any will do: with some,
// a few losses within the tolerance are fatal.
const firstPoint = 2

// wordTolerances has every shape with a Word. TestWordsSurviveTheirToleranceAndNoMore checks them by rank.
var wordTolerances = map[Shape]int{
	{Profile: "local", Sites: 3, PerSite: 10, Word: 5}: 8,
	{Profile: "local", Sites: 4, PerSite: 10, Word: 5}: 8,
	{Profile: "local", Sites: 3, PerSite: 10, Word: 2}: 6,
	{Profile: "local", Sites: 4, PerSite: 10, Word: 2}: 6,
}

// wordVectors says how each symbol follows from the coefficients of the words' polynomials.
func wordVectors(s Shape) gf.Matrix {
	degree := (s.Sites - 1) * s.Word
	vectors := gf.NewMatrix(s.Sites*s.PerSite, (s.Sites-1)*s.PerSite)
	for symbol, v := range vectors {
		word, x := symbol%s.PerSite/s.Word, byte(firstPoint+symbol)
		for power := range degree {
			v[word*degree+power] = gf.Pow(x, power)
		}
	}
	return vectors
}
