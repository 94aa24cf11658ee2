package report

import "sync"

// Counter is Totals that several goroutines add to.
type Counter struct {
	mu         sync.Mutex
	now, saved Reading
}

// Add counts more.
func (c *Counter) Add(t Totals) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.now.Totals = c.now.Totals.Plus(t)
}

// Reading is a Counter at one moment.
type Reading struct {
	Totals Totals
	Number uint64 // later readings have higher ones
}

// Poll takes the latest reading that the caller has saved. It gives a new one, and the latest that
// any caller has saved, from which one that takes over can go on counting.
func (c *Counter) Poll(saved Reading) (now Reading, latest Totals) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if saved.Number > c.saved.Number {
		c.saved = saved
	}
	c.now.Number++
	return c.now, c.saved.Totals
}
