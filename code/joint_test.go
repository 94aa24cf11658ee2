package code

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/regrow-archive/regrow/code/internal/gf"
)

// fullRank shares nothing with the planner: it encodes the identity, and reduces the rows that are left.
func fullRank(c *Code) func(lost Set) bool {
	n := c.DataParts()
	data, generator := make([]byte, n*n), make([]byte, c.Fragments()*c.Parts()*n)
	for i := range n {
		data[i*n+i] = 1
	}
	c.Encode(generator, data)
	return func(lost Set) bool {
		var missing []int
		for part := range n {
			if lost.Has(c.Holder(part)) {
				missing = append(missing, part)
			}
		}
		span := gf.NewSpan(len(missing))
		for a, row := range split(generator, n) {
			if !lost.Has(Position(a / c.Parts())) {
				span.Add(pick(row, missing))
			}
		}
		return span.Rank() == len(missing)
	}
}

// beyondTheLayers draws a loss that only a joint solve may survive, and that leaves about as much as the data or more.
func beyondTheLayers(r *rand.Rand, c *Code) Set {
	redundant := c.Fragments() - c.DataParts()/c.Parts()
	for {
		if lost := bunched(r, c, 1+r.IntN(redundant+1)); !c.layersDecode(c.gone(lost)) {
			return lost
		}
	}
}

func TestWhateverHasFullRankIsReadAndRebuilt(t *testing.T) {
	t.Parallel()
	for _, shape := range slices.Concat(possibleShapes("local"), wordShapes(), serpentineShapes()) {
		t.Run(shape.String(), func(t *testing.T) {
			t.Parallel()
			c, r, outcomes := mustNew(t, shape), seeded(), map[bool]int{}
			s, hasRank, each := smallStripe(c), fullRank(c), 5
			if shape.Sites == 4 && shape.PerSite == 10 && shape.Extra == 0 {
				each = 60
			}
			for outcomes[true] < each || outcomes[false] < each {
				lost := beyondTheLayers(r, c)
				full, at := hasRank(lost), Situation{Site: r.IntN(shape.Sites+1) - 1, Unusable: lost}
				outcomes[full]++
				if c.Decodable(lost) != full || (c.Margin(lost) >= 0) != full {
					t.Fatalf("without %v: full rank %v, Decodable %v, Margin %d", lost, full, c.Decodable(lost), c.Margin(lost))
				}
				if !full {
					if _, err := c.PlanRead(0, c.DataParts(), at); !errors.Is(err, ErrUndecodable) {
						t.Fatalf("a read without %v gives %v", lost, err)
					}
					continue
				}
				if plan, _ := s.read(t, 0, c.DataParts(), at); !plan.Joint && shape.Word == 0 { // with shorter words, one may be enough to let a site repair itself
					t.Fatalf("the plan without %v is not marked", lost)
				}
				s.read(t, r.IntN(c.DataParts()-2), 1+r.IntN(3), at)
				s.repair(t, lost, at)
				s.repair(t, sample(r, lost, 1), at)
			}
		})
	}
}

// Helpers fail one after another, so the last plan has sums and parts in hand from plans of every kind.
func TestAJointSolveTakesOverFromEarlierPlans(t *testing.T) {
	t.Parallel()
	c, r := mustNew(t, Shape{"local", 4, 10, 0, 0, false}), seeded()
	s := smallStripe(c)
	for joint := 0; joint < 30; {
		lost := beyondTheLayers(r, c)
		if !c.Decodable(lost) {
			continue
		}
		want := sample(r, lost, 1)
		at := Situation{Site: r.IntN(4), Unusable: want.Union(sample(r, lost, 8))}
		for _, more := range []Set{sample(r, lost, 8), lost, {}} {
			plan, _ := s.repair(t, want, at)
			s.read(t, r.IntN(c.DataParts()), 1, at)
			if plan.Joint && at.Have != nil {
				joint++
			}
			for _, source := range plan.Sources {
				if r.IntN(2) == 0 {
					at.Have = append(at.Have, source)
				}
			}
			at.Unusable = at.Unusable.Union(more)
		}
	}
}

// BenchmarkJointSolve times a verdict and a plan for losses that were never seen before, and a whole stripe of 60 MB.
func BenchmarkJointSolve(b *testing.B) {
	c := mustNew(b, Shape{"local", 4, 10, 0, 0, false})
	for _, n := range []int{12, 15, 18} {
		r := seeded()
		var losses []Set
		for len(losses) < 50 {
			if lost := bunched(r, c, n); !c.layersDecode(c.gone(lost)) && c.Decodable(lost) {
				losses = append(losses, lost)
			}
		}
		b.Run(fmt.Sprint("rank/", n), func(b *testing.B) {
			for i := 0; b.Loop(); i++ {
				c.newSystem(c.gone(losses[i%len(losses)]))
			}
		})
		b.Run(fmt.Sprint("plan/", n), func(b *testing.B) {
			var crossing float64
			for i := 0; b.Loop(); i++ {
				lost := losses[i%len(losses)]
				want := slices.Collect(c.gone(lost).All())[0]
				var parts []address
				for part := range c.Parts() {
					parts = append(parts, c.address(want, part))
				}
				crossing += must(c.plan(parts, Situation{Site: c.Site(want), Unusable: lost}, style{direct: true})).Cost.CrossSite
			}
			b.ReportMetric(crossing/float64(b.N), "crossing/fragment")
		})
		b.Run(fmt.Sprint("read/", n), func(b *testing.B) {
			s := newStripe(c, 60e6)
			s.execute(must(c.PlanRead(0, c.DataParts(), Situation{Unusable: losses[0]})), nil)
			b.SetBytes(60e6)
			for b.Loop() {
				s.calls[len(s.calls)-1]()
			}
		})
	}
}
