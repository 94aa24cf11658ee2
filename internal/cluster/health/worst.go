package health

import (
	"math"
	"slices"
	"time"
)

const (
	worstHalfLife   = 10 * time.Second
	longestPatience = 30 * time.Second
)

// worst is the longest that a peer has lately taken to answer a poll or a probe. Where processors are short, most answers
// still take milliseconds, and now and then any process takes seconds. No mean or median of the answers shows that.
type worst struct {
	took time.Duration
	at   time.Time
}

func (w worst) asOf(now time.Time) time.Duration {
	return time.Duration(float64(w.took) * math.Exp2(-max(0, now.Sub(w.at).Seconds())/worstHalfLife.Seconds()))
}

func (w *worst) note(now time.Time, took time.Duration) {
	*w = worst{max(w.asOf(now), min(took, longestPatience)), now}
}

func median(all []time.Duration) time.Duration {
	slices.Sort(all)
	return all[(len(all)-1)/2]
}

// absentAfter is how long a peer may be silent, given the median of its group's Latency.Worst.
func absentAfter(noise, least time.Duration) time.Duration {
	return min(max(least, slowRatio*noise), longestPatience)
}
