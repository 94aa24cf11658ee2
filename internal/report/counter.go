package report

import "sync"

// Counter is Totals that several goroutines add to.
type Counter struct {
	mu             sync.Mutex
	totals, polled Totals
}

// Add counts more.
func (c *Counter) Add(t Totals) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.totals = c.totals.Plus(t)
}

// Poll gives the totals now, and as they were at the last call.
func (c *Counter) Poll() (now, before Totals) {
	c.mu.Lock()
	defer c.mu.Unlock()
	before, c.polled = c.polled, c.totals
	return c.totals, before
}
