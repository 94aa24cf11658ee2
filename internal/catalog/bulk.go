package catalog

import (
	"sync"
	"time"
)

// Changes that wait together share one entry of the ledgers' log, so 1,000 take no longer than one. The bound is the whole
// process's, and leaves most of a ledger's queue to the other gateways and to single requests.
const bulkAtOnce = 1024

// InBulk makes n changes that do not depend on each other, as many at once as the catalog takes well.
func (c *Catalog) InBulk(n int, change func(i int)) {
	var all sync.WaitGroup
	for i := range n {
		c.bulk <- struct{}{}
		all.Go(func() {
			defer func() { <-c.bulk }()
			change(i)
		})
	}
	all.Wait()
}

// SetPatience replaces the time limit of one call. It must come before the first.
func (c *Catalog) SetPatience(limit time.Duration) {
	for _, g := range c.groups {
		g.patience = limit
	}
}
