// Package simplex solves small linear programs whose costs are not negative.
package simplex

// Constraint demands that the variables, times Weights, add up to AtLeast or more.
type Constraint struct {
	Weights []float64
	AtLeast float64
}

const epsilon = 1e-11

// Minimize returns the variables, none negative, that meet the constraints at the least total cost.
// It returns nil if they cannot be met.
//
// It solves the dual program, which has a row for each variable and is feasible at zero. Bland's rule chooses the
// pivots, so it cannot cycle.
func Minimize(costs []float64, constraints []Constraint) []float64 {
	last := len(constraints) + len(costs) // the column of the right-hand sides
	rows, basic := make([][]float64, len(costs)), make([]int, len(costs))
	gains := make([]float64, last+1)
	for i, cost := range costs {
		rows[i], basic[i] = make([]float64, last+1), len(constraints)+i
		rows[i][basic[i]], rows[i][last] = 1, cost
		for j, c := range constraints {
			rows[i][j], gains[j] = c.Weights[i], c.AtLeast
		}
	}
	for column := 0; column < last; column++ {
		if gains[column] <= epsilon {
			continue
		}
		leaving := tightest(rows, basic, column)
		if leaving < 0 {
			return nil
		}
		pivot, scale := rows[leaving], rows[leaving][column]
		for j := range pivot {
			pivot[j] /= scale
		}
		for i, row := range append(rows, gains) {
			if factor := row[column]; i != leaving && factor != 0 {
				for j := range row {
					row[j] -= factor * pivot[j]
				}
			}
		}
		basic[leaving], column = column, -1
	}
	x := make([]float64, len(costs))
	for i := range x {
		if v := -gains[len(constraints)+i]; v > epsilon {
			x[i] = v
		}
	}
	return x
}

// tightest returns the row that first limits the growth of a column, or -1 if none does.
func tightest(rows [][]float64, basic []int, column int) int {
	best, least := -1, 0.0
	for i, row := range rows {
		if row[column] <= epsilon {
			continue
		}
		ratio := row[len(row)-1] / row[column]
		if best < 0 || ratio < least-epsilon || ratio < least+epsilon && basic[i] < basic[best] {
			best, least = i, ratio
		}
	}
	return best
}
