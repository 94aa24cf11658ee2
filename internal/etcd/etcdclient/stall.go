package etcdclient

import (
	"time"

	"github.com/regrow-archive/regrow/internal/etcd/etcdport"
)

// leastStall is well under an election's time, since reads go on until the first entry that needs a leader.
const leastStall = etcdport.ElectionTimeout / 4

// OnStall has f called for each call that has waited through a stall of the ledgers, such as an election, before it returns.
func (c *Conn) OnStall(f func(lasted time.Duration)) {
	c.router.mu.Lock()
	defer c.router.mu.Unlock()
	c.router.onStall = f
}

// noteOrdered takes in that a call has got its place in the ledgers' order. Busy ledgers order calls late, but steadily.
// It is a stall only if they have ordered none while this one waited.
func (r *router) noteOrdered(k etcdport.Kind, began time.Time) {
	if k == etcdport.LocalRead {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Now()
	if gap := now.Sub(r.ordered); gap >= leastStall {
		r.gap, r.gapEnd = gap, now
	}
	r.ordered = now
	if lasted := min(r.gap, r.gapEnd.Sub(began)); lasted >= leastStall && r.onStall != nil {
		r.onStall(lasted)
	}
}
