package link

import (
	"sync"
	"time"
)

const (
	// lookahead is how early a connection may book its next turn, so that waking late leaves no gap on the link.
	lookahead = 5 * time.Millisecond
	// expressSize is the most that counts as a small message.
	expressSize = 8 << 10
)

// shaper shares one direction of a link between its connections. Each books one quantum at a time, so they take
// turns. Small messages may overtake that queue, on at most half of the link, and push it back by their size.
type shaper struct {
	mu          sync.Mutex
	free        time.Time // when all that is booked has been sent
	expressFree time.Time
}

// quantum is the most that a connection sends in one turn: about a millisecond's worth.
func quantum(rate int64) int {
	if rate == 0 {
		return slabSize
	}
	return int(min(max(rate/1000, 2*minRead), slabSize))
}

// book takes a turn for n bytes at rate bytes a second, and returns when the last of them leaves.
func (s *shaper) book(now time.Time, n int, rate int64) time.Time {
	if rate == 0 {
		return now
	}
	takes := time.Duration(int64(n) * int64(time.Second) / rate)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.free = later(s.free, now).Add(takes)
	if express := later(s.expressFree, now).Add(2 * takes); n < expressSize && express.Before(s.free) {
		s.expressFree = express
		return express
	}
	return s.free
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
