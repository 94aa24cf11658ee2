package meta

import "time"

// leastStall is shorter than any election.
const leastStall = electionTimeout * 3 / 4

// OnStall has f called when the ledgers go on after a stall, such as an election, and before any call that waited for them returns.
func (c *Conn) OnStall(f func()) {
	c.router.mu.Lock()
	defer c.router.mu.Unlock()
	c.router.onStall = f
}

// noteOrdered takes in that a call has got its place in the ledgers' order. Busy ledgers order calls late, but steadily.
// It is a stall only if they have ordered none while this one waited.
func (r *router) noteOrdered(k kind, began time.Time) {
	if k == localRead {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if min(time.Since(began), time.Since(r.ordered)) >= leastStall && r.onStall != nil {
		r.onStall()
	}
	r.ordered = time.Now()
}
