package catalog

import "sync"

const (
	// Changes that wait together share one entry of the ledgers' log, so 1,000 take no longer than one. The bound is the whole
	// process's, and leaves most of a ledger's queue to the other gateways and to single requests.
	bulkAtOnce = 1024
	// etcd's is for each call.
	bulkAtOnceInEtcd = 100
)

// InBulk makes n changes that do not depend on each other, as many at once as the catalog takes well.
func (c *Catalog) InBulk(n int, change func(i int)) {
	places := c.bulk
	if c.home().ledger == nil {
		places = make(chan struct{}, bulkAtOnceInEtcd)
	}
	var all sync.WaitGroup
	for i := range n {
		places <- struct{}{}
		all.Go(func() {
			defer func() { <-places }()
			change(i)
		})
	}
	all.Wait()
}
