package meta

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/health"
	"github.com/regrow-archive/regrow/internal/etcd/etcdport"
)

// It takes seconds to be sure that a member is hung or not heard, and its site's calls and leases cannot wait so long. So a member
// says much sooner that it gets nothing done, whatever the cause. That may be wrong, since it only makes clients prefer another.

const lagAfter = etcdport.LagAfter

// watchLag keeps lags true while none of the barrier's rounds has succeeded for lagAfter. It begins some if clients do not, so that
// they are warned before their first write, which could not be sent again. It counts its looks, so a pause of the process is no lag.
func watchLag(ctx context.Context, b *barrier, lags *atomic.Bool) {
	var own *round
	var passed uint64
	var quiet time.Duration
	for pace.Sleep(ctx, etcdport.ProbeEvery) == nil {
		quiet += etcdport.ProbeEvery
		if now := b.passed.Load(); now != passed {
			passed, quiet = now, 0
		} else if own == nil || own.over() { // a second at once would be written to the log
			own = b.join()
		}
		lags.Store(quiet >= lagAfter)
	}
}

// tellAfter is the delay from which a member shows in the status.
const tellAfter = lagAfter / 2

// callTimes estimates how late a member's calls through Raft are. ReadIndex rounds go on while it is idle, and one at a time, so
// they are its probes. Writes also show a leader that is slow only with entries.
type callTimes struct {
	mu      sync.Mutex
	latency health.Latency
}

func (c *callTimes) note(event func(*health.Latency, time.Time)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	event(&c.latency, time.Now())
}

func (c *callTimes) timed(readIndex func(context.Context) error) func(context.Context) error {
	return func(ctx context.Context) error {
		began := time.Now()
		c.note((*health.Latency).Asked)
		err := readIndex(ctx)
		if err == nil {
			c.note(func(l *health.Latency, now time.Time) { l.Answered(now, now.Sub(began)) })
		}
		return err
	}
}

func (c *callTimes) wrote(began time.Time) {
	c.note(func(l *health.Latency, now time.Time) { l.Served(now, now.Sub(began), now.Sub(began)-l.Usual()) })
}

// forget keeps one leader's times from being held against the next.
func (c *callTimes) forget() { c.note(func(l *health.Latency, _ time.Time) { l.Refused() }) }

func (c *callTimes) delay() (d time.Duration) {
	c.note(func(l *health.Latency, now time.Time) { d = l.Delay(now) })
	return d
}
