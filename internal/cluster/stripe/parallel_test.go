package stripe

import "testing"

func TestEveryItemIsInOneShareAndAnyCanFail(t *testing.T) {
	for n := range 30 {
		for bad := -1; bad < n; bad++ {
			visits := make([]int, n)
			all := inParallel(n, n*leastShare/2, func(from, to int) bool {
				for i := from; i < to; i++ {
					visits[i]++
				}
				return bad < from || bad >= to
			})
			for i, v := range visits {
				if v != 1 || all != (bad < 0) {
					t.Fatalf("of %d items, %d is bad: the result is %v, and %d had %d visits", n, bad, all, i, v)
				}
			}
		}
	}
}
