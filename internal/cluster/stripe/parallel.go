package stripe

import (
	"slices"
	"sync"
)

// One core hashes a long stripe in 60 ms, which its client would wait for.
const leastShare, mostShares = 2 << 20, 8

// Shares is among how many goroutines a pass over so many bytes is worth dividing.
func Shares(bytes int) int { return max(min(mostShares, bytes/leastShare), 1) }

// inParallel divides n items, of so many bytes in all, among goroutines. It says whether do was true for all.
func inParallel(n, bytes int, do func(from, to int) bool) bool {
	shares := min(n, Shares(bytes))
	if shares <= 1 {
		return do(0, n)
	}
	results := make([]bool, shares)
	var wg sync.WaitGroup
	for i := range results {
		wg.Go(func() { results[i] = do(i*n/shares, (i+1)*n/shares) })
	}
	wg.Wait()
	return !slices.Contains(results, false)
}
