package simplex

import (
	"math"
	"math/rand/v2"
	"testing"
)

// In two variables the answer is where two of the lines cross, so all can be tried.
func TestMatchesTryingEveryCorner(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		costs := []float64{float64(r.IntN(5)), float64(r.IntN(5))}
		lines := []Constraint{{[]float64{1, 0}, 0}, {[]float64{0, 1}, 0}}
		for range 1 + r.IntN(5) {
			lines = append(lines, Constraint{[]float64{float64(r.IntN(6) - 1), float64(r.IntN(6) - 1)}, float64(r.IntN(9))})
		}
		cost := func(x, y float64) float64 {
			for _, l := range lines {
				if l.Weights[0]*x+l.Weights[1]*y < l.AtLeast-1e-9 {
					return math.Inf(1)
				}
			}
			return costs[0]*x + costs[1]*y
		}
		want := math.Inf(1)
		for _, a := range lines {
			for _, b := range lines {
				if d := a.Weights[0]*b.Weights[1] - a.Weights[1]*b.Weights[0]; d != 0 {
					want = min(want, cost((a.AtLeast*b.Weights[1]-b.AtLeast*a.Weights[1])/d,
						(b.AtLeast*a.Weights[0]-a.AtLeast*b.Weights[0])/d))
				}
			}
		}
		x := Minimize(costs, lines[2:])
		if (x == nil) != math.IsInf(want, 1) || x != nil && math.Abs(cost(x[0], x[1])-want) > 1e-9 {
			t.Fatalf("costs %v, constraints %v: got %v, want a cost of %v", costs, lines[2:], x, want)
		}
	}
}
