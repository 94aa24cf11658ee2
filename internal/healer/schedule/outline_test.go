package schedule

import (
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/regrow-archive/regrow/code"
)

func TestAPlanWithinASiteIsOutlinedAsThePlannerMakesIt(t *testing.T) {
	random, outlined := rand.New(rand.NewPCG(1, 2)), 0
	for _, shape := range []code.Shape{{Profile: "local", Sites: 4, PerSite: 10}, {Profile: "local", Sites: 3, PerSite: 4}} {
		c, err := code.New(shape)
		if err != nil {
			t.Fatal(err)
		}
		for range 100 {
			k := planKey{code: c, site: random.IntN(shape.Sites), spares: code.SpareSet(1 + random.IntN(3))}
			for i, at := range random.Perm(c.Width())[:2+random.IntN(4)] {
				p := code.Position(k.site*c.Width() + at)
				if k.unusable = k.unusable.With(p); i == 0 || random.IntN(2) == 0 {
					k.wanted = k.wanted.With(p)
				}
			}
			k.unusable = k.unusable.With(code.Position(random.IntN(c.Fragments())))
			got := k.withinSite()
			if got == nil {
				continue
			}
			outlined++
			full, err := c.PlanRepair(k.wanted, Planner{key: k}.situation(k.unusable))
			if err != nil {
				t.Fatal(err)
			}
			if want := outline(c, k.site, full); !reflect.DeepEqual(got, want) {
				t.Fatalf("for %v without %v, and spares %b: %+v, but the planner has %+v", k.wanted, k.unusable, k.spares, got, want)
			}
		}
	}
	if outlined < 30 {
		t.Errorf("only %d plans were outlined", outlined)
	}
}
