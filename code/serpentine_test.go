package code

import (
	"crypto/sha256"
	"fmt"
	"testing"
)

func serpentineShapes() (shapes []Shape) {
	for _, s := range possibleShapes("local") {
		if s.Winding() != s {
			shapes = append(shapes, s.Winding())
		}
	}
	return shapes
}

// Fragments are stored for years. If this fails, the change would make them unreadable.
func TestStoredSerpentinesNeverChange(t *testing.T) {
	digest := sha256.New()
	for _, shape := range serpentineShapes() {
		digest.Write(smallStripe(mustNew(t, shape)).fragments)
	}
	if got := fmt.Sprintf("%.8x", digest.Sum(nil)); got != "50922df02dda61f7" {
		t.Errorf("got %s", got)
	}
}

func TestOnlyClaysShapesInOneWordCanWind(t *testing.T) {
	for _, s := range append(wordShapes(), tenPlusThree, twentyPlusFour, serpentine.Copies(), Shape{Profile: "mbr", Sites: 4, PerSite: 10}, Shape{Profile: "local"}) {
		if s.Winding() != s {
			t.Errorf("%v winds", s)
		}
		if s.Serpentine = true; s.Check() == nil {
			t.Errorf("%v has a code", s)
		}
	}
}

func TestEachHelperReadsOneRunForAnyRangeOfALostSite(t *testing.T) {
	for shape, want := range map[Shape]int{serpentine: 1, serpentine.Straight(): 2} {
		c, most := mustNew(t, shape), 0
		s := smallStripe(c)
		for first := 0; first < 10*c.Parts(); first += 13 {
			plan, _ := s.read(t, first, 20, Situation{Site: 1 + first%3, Unusable: c.SiteSet(0)})
			for _, source := range plan.Sources {
				for _, h := range source.Helpers {
					runs := 1
					for i, part := range h.Parts[1:] {
						if part != h.Parts[i]+1 {
							runs++
						}
					}
					most = max(most, runs)
				}
			}
		}
		if most != want {
			t.Errorf("with %v a helper reads up to %d runs", shape, most)
		}
	}
}

// Beyond its tolerance, the joint solve saves nearly every stripe. That depends on how the two codes meet.
func TestASerpentineSurvivesAsManyLossesBeyondItsTolerance(t *testing.T) {
	t.Parallel()
	winding, straight, r := mustNew(t, serpentine), mustNew(t, serpentine.Straight()), seeded()
	for n := 11; n <= 14; n++ {
		fatal := map[*Code]int{}
		for range 300 {
			lost := sample(r, straight.SiteSet(n%4).Union(straight.SiteSet((n+1)%4)), n)
			for _, c := range []*Code{winding, straight} {
				if !c.Decodable(lost) {
					fatal[c]++
				}
			}
		}
		t.Logf("of 300 losses of %d in two sites, %d are fatal, and %d to the straight code", n, fatal[winding], fatal[straight])
		if fatal[winding] > fatal[straight]+3 {
			t.Fail()
		}
	}
}
