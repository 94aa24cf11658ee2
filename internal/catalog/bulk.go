package catalog

import (
	"context"
	"slices"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
)

// Changes that wait together share one entry of the ledgers' log, so 1,000 take no longer than one. The bound is the whole
// process's, and leaves most of a ledger's queue to the other gateways and to single requests.
const bulkAtOnce = 1024

// The background jobs send so many calls at once. A read stays in its site. A write waits for the other sites and for the
// nodes, for about 170 ms, so it takes this many for thousands of rows a second. More would only delay the clients' changes.
const readsAtOnce, writesAtOnce = 8, 32

// readers admits readsAtOnce of a job's calls to their reading, which may hold a thousand references for each blob.
type readers chan struct{}

func newReaders() readers { return make(readers, readsAtOnce) }

// begin waits only for reads, which have their own time limits.
func (r readers) begin() (end func()) {
	r <- struct{}{}
	return func() { <-r }
}

// writeAtOnce applies any number of small operations, in no order. Each may be a transaction of a few.
func (g *group) writeAtOnce(ctx context.Context, ops []clientv3.Op) error {
	all, ctx := errgroup.WithContext(ctx)
	all.SetLimit(writesAtOnce)
	for some := range slices.Chunk(ops, mostNested) {
		all.Go(func() error {
			_, err := g.write(ctx, txn{then: some})
			return err
		})
	}
	return all.Wait()
}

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
