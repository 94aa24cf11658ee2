package queue

import (
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/health"
)

// A call that ends while the process stands still seems to take the disk long. So the process times its own waking, but only
// while the disk has calls: an idle node should not wake fifty times a second.

// watchStops gives their total so far. It needs the mutex.
func (q *Queue) watchStops() time.Duration {
	if !q.pulsing {
		q.pulse()
	}
	return q.stops.Total(time.Now())
}

// pulse needs the mutex.
func (q *Queue) pulse() {
	q.pulsing = true
	if now := time.Now(); q.Runs == nil || q.Runs() {
		q.stops.Ran(now)
		q.starvation.note(now, q.stops.Total(now))
	}
	time.AfterFunc(health.Pulse, func() {
		q.mu.Lock()
		defer q.mu.Unlock()
		if q.pulsing = false; len(q.calls) > 0 {
			q.pulse()
		} else {
			q.stops.Rest()
		}
	})
}

// timesDisk says that the process's own stops are a small part of what a call took. They cannot be taken off, since the disk may
// or may not have worked during them.
func (q *Queue) timesDisk(c *call, took time.Duration) bool {
	return q.stops.Total(time.Now())-c.stood <= took/8
}
