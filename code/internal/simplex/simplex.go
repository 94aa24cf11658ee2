// Package simplex solves small linear programs whose costs are not negative.
package simplex

import (
	"math"
	"slices"
)

// Constraint demands that the variables, times Weights, add up to AtLeast or more.
type Constraint struct {
	Weights []float64
	AtLeast float64
}

// These separate rounding errors from real numbers, which should be of the order of 1.
const (
	epsilon = 1e-9
	tie     = 1e-13
)

// Minimize returns the variables, none negative, that meet the constraints at the least total cost.
// It returns nil if they cannot be met.
//
// It solves the dual program, which has a row for each variable and is feasible at zero. The steepest column
// enters, and ties for leaving are broken lexicographically, so it cannot cycle.
func Minimize(costs []float64, constraints []Constraint) []float64 {
	last := len(constraints) + len(costs) // the column of the right-hand sides
	rows := make([][]float64, len(costs))
	gains := make([]float64, last+1)
	for i, cost := range costs {
		rows[i] = make([]float64, last+1)
		rows[i][len(constraints)+i], rows[i][last] = 1, cost
		for j, c := range constraints {
			rows[i][j], gains[j] = c.Weights[i], c.AtLeast
		}
	}
	for {
		column := slices.Index(gains, slices.Max(gains[:last]))
		if gains[column] <= epsilon {
			break
		}
		leaving := tightest(rows, column)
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
func tightest(rows [][]float64, column int) int {
	// A row's last entries are its right-hand side and its row of the inverse basis, which no two rows share.
	tighter := func(a, b []float64) bool {
		for j := len(a) - 1; j >= len(a)-1-len(rows); j-- {
			if difference := a[j]/a[column] - b[j]/b[column]; math.Abs(difference) > tie {
				return difference < 0
			}
		}
		return false
	}
	best := -1
	for i, row := range rows {
		if row[column] > epsilon && (best < 0 || tighter(row, rows[best])) {
			best = i
		}
	}
	return best
}
