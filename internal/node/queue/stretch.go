package queue

import (
	"math"
	"time"
)

// A disk has one slice at a time, so it stands still with its process. While a host starves the process, slices last as long as its
// stops do, and the disk works through them. Clients lose little, since they wait for those stops anyway. See journal/starved-nodes.md.

const (
	// A process is starved if it has stood still for this share of the last second or so. One pause for the collector is less.
	starvedShare  = 1.0 / 6
	starvedMemory = time.Second
	// mostStretch makes a slice about as long as a whole run.
	mostStretch = 6
)

// starvation is a moving average of the share of time for which the process stands still.
type starvation struct {
	share float64
	stood time.Duration // in all
	at    time.Time
}

func (s *starvation) note(now time.Time, stood time.Duration) {
	if passed := now.Sub(s.at); passed > 0 {
		s.share += (1 - math.Exp(-passed.Seconds()/starvedMemory.Seconds())) * (min(1, float64(stood-s.stood)/float64(passed)) - s.share)
		s.stood, s.at = stood, now
	}
}

// Stretch is by how many times a slice should be longer than usual just now.
func (q *Queue) Stretch() int {
	q.mu.Lock()
	defer q.mu.Unlock()
	now := time.Now()
	if q.starvation.share < starvedShare || now.Sub(q.starvation.at) > starvedMemory || !q.seeks() {
		return 1
	}
	return min(1+int(q.stops.Longest(now).Seconds()*q.rate()/SliceBytes), mostStretch)
}
