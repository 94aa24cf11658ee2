package etcdclient

import (
	"slices"
	"time"
)

// noteLatency takes in how long a probe took. While the member in use is late, the others are probed too.
func (r *router) noteLatency(e *endpoint, h health, took time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if h < leaderless { // it cannot be chosen, however soon it said so
		e.latency.Refused()
		return
	}
	now := time.Now()
	was := e.latency.Late(now)
	e.latency.Answered(now, took)
	if e.latency.Judge(now, 0) > 0 && was == 0 { // chooseInTime holds it against its peers
		r.news.end()
	}
}

// chooseInTime is choose, but leaves a late member for one that is as well and answers in under half its time. So it stays when
// the others are as late, or are further away than it is late.
func chooseInTime(now time.Time, endpoints []*endpoint, current *endpoint) *endpoint {
	best := choose(endpoints, current)
	if best == nil || best.latency.Late(now) == 0 {
		return best
	}
	quicker := slices.DeleteFunc(slices.Clone(endpoints), func(e *endpoint) bool {
		return e.health < best.health || 2*e.latency.Expected(now) >= best.latency.Expected(now)
	})
	if len(quicker) == 0 {
		return best
	}
	return chooseInTime(now, quicker, current)
}

// Late gives the members that the client has left for being late, with their delays.
func (c *Conn) Late() map[string]time.Duration {
	r := c.router
	r.mu.Lock()
	defer r.mu.Unlock()
	late := make(map[string]time.Duration)
	for _, e := range r.endpoints {
		if by := e.latency.Late(time.Now()); by > 0 && e.local && e != r.current && e.health >= shunned {
			late[e.name] = by
		}
	}
	return late
}
