package recovery

import (
	"errors"
	"slices"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

// What a restore reads becomes the records, so there is nothing to check it against, and a node can forge the checksums of
// its own fragment. So a stripe that has been decoded is coded again, and compared with the fingerprints that its holders
// give. It counts once so many match that no one node or site could have made it up.

// attempt is one decoding of a stripe.
type attempt struct {
	prints []protocol.Fingerprint // by position: of the fragments that follow from it
	asked  code.Set
	err    error
}

var errContested = errors.New("its nodes give different bytes, each with the right checksums")

// confirm decodes a stripe until its holders bear the result out. If it gives no error, the last call of decode had that
// result. vouch gives the fingerprints of those of some positions that answer, and have the stripe.
func confirm(
	v *volume.Volume, holders code.Set, decode func(without code.Set) attempt, vouch func(code.Set) map[code.Position]protocol.Fingerprint,
) error {
	var parties []code.Set
	for _, site := range v.Sites {
		parties = append(parties, v.Positions(site))
	}
	for p := range holders.All() {
		parties = append(parties, code.SetOf(p))
	}
	enough := func(some code.Set) bool { return v.Code().Decodable(v.Everywhere().Minus(some)) }
	said, unasked := make(map[code.Position]protocol.Fingerprint), holders
	borneOut := func(a attempt, ask code.Set) bool {
		if ask = ask.Intersect(unasked); !ask.Empty() {
			unasked, holders = unasked.Minus(ask), holders.Minus(ask)
			for p, mark := range vouch(ask) {
				said[p], holders = mark, holders.With(p)
			}
		}
		var matching code.Set
		for p, mark := range said {
			if mark == a.prints[p] {
				matching = matching.With(p)
			}
		}
		// A party without which nothing can be decoded has to be believed.
		return !slices.ContainsFunc(parties, func(party code.Set) bool { return !enough(matching.Minus(party)) && enough(holders.Minus(party)) })
	}

	var asked, lastGood code.Set
	var results [][]protocol.Fingerprint
	var failure error
	try := func(without code.Set) (done bool) {
		a := decode(without)
		if asked = asked.Union(a.asked); a.err != nil {
			failure = a.err
			return false
		}
		if !slices.ContainsFunc(results, func(other []protocol.Fingerprint) bool { return slices.Equal(other, a.prints) }) {
			results, lastGood = append(results, a.prints), without
		}
		return v.Shape.Whole() && borneOut(a, inTwoSites(v, holders, a.asked)) || borneOut(a, holders)
	}
	if try(code.Set{}) || failure != nil && try(code.Set{}) { // after a failure the nodes examine their fragments
		return nil
	}
	for _, party := range parties {
		if !party.Intersect(asked).Empty() && enough(holders.Minus(party)) && try(party) {
			return nil
		}
	}
	if len(results) == 0 {
		return failure
	} else if len(results) > 1 {
		return errContested
	}
	a := decode(lastGood) // whatever else could be decoded was junk
	if a.err == nil && !slices.Equal(a.prints, results[0]) {
		return errContested
	}
	return a.err
}

// inTwoSites gives some positions, and one more of the holders that is in another site.
func inTwoSites(v *volume.Volume, holders, some code.Set) code.Set {
	for p := range some.All() {
		holders = holders.Minus(v.Positions(v.SiteOf(p)))
	}
	for p := range holders.All() {
		return some.With(p)
	}
	return some
}
