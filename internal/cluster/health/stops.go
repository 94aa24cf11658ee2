package health

import (
	"slices"
	"sync"
	"time"
)

const (
	// Pulse is how often a process tells its Stops that it runs.
	Pulse = 20 * time.Millisecond
	// pulseSlack is how late a timer may be in a process that has all the processor time it wants: Go preempts after 10 ms.
	pulseSlack = 15 * time.Millisecond
	// stopMemory covers the two answers that a verdict takes.
	stopMemory = 2 * Memory
	// longestCommonStop bounds what is excused, since processes that share a machine also stop each other under load.
	longestCommonStop = time.Second
)

// Stops are the times for which this process has stood still, as when its host gives the processors to other guests. All that it times then
// seems late, and is no sign of a slow peer or of overload. A nil pointer has none. It is safe for concurrent use.
type Stops struct {
	mu      sync.Mutex
	ranAt   time.Time
	stood   time.Duration
	longest [2]time.Duration // stop in this span of stopMemory, and in the one before
	since   time.Time        // when this span began
}

// standing is for how long the pulse is overdue. Others may well run before it after a stop. It needs the mutex.
func (s *Stops) standing(now time.Time) time.Duration {
	if s.ranAt.IsZero() {
		return 0
	}
	return max(0, now.Sub(s.ranAt)-Pulse-pulseSlack)
}

// Ran takes in a pulse.
func (s *Stops) Ran(now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if now.Sub(s.since) >= stopMemory {
		s.longest, s.since = [2]time.Duration{0, s.longest[0]}, now
	}
	stop := s.standing(now)
	s.stood, s.longest[0], s.ranAt = s.stood+stop, max(s.longest[0], stop), now
}

// Rest takes in that no pulse follows for now.
func (s *Stops) Rest() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.ranAt = time.Time{}
}

// Total is for how long the process has stood still in all.
func (s *Stops) Total(now time.Time) time.Duration {
	if s == nil {
		return 0
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.stood + s.standing(now)
}

// Longest is of the last few seconds. No peer is late unless it is well above that.
func (s *Stops) Longest(now time.Time) time.Duration {
	if s == nil {
		return 0
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return max(s.longest[0], s.longest[1], s.standing(now))
}

// CommonStop is the stop that an eighth of so many machines have lately had, and at least two. It is given those that are not zero.
// A request that needs a dozen machines will probably wait so long for one, whatever the load.
func CommonStop(stops []time.Duration, machines int) time.Duration {
	several := max(2, machines/8)
	if len(stops) < several {
		return 0
	}
	slices.Sort(stops)
	return min(stops[len(stops)-several], longestCommonStop)
}
