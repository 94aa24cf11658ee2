// Package billing keeps what each process has sent between sites, so that it outlasts the process and its disk.
//
// Every few seconds, a process hands its tally to each gateway of its own site, which keeps the largest that it has seen under that name,
// on its disk. A process that has restarted gets its old tally back, and counts on from there. Tallies only grow, so one that comes twice or late does
// no harm. Nothing here crosses a link.
package billing

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/bill"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/rpc/pki"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
)

// handInEvery is about how much of its count a process loses when it is killed. It also limits each call.
const handInEvery = 2 * time.Second

const (
	unknownBoots protocol.Boot = 0
	// A tally names its first boots, which every tally that follows from it shares, and its last ones.
	mostBoots = 32
)

// Counter is one process's topology.Meter.
type Counter struct {
	cluster func() *topology.Cluster
	self    *topology.Process
	boot    protocol.Boot
	meter   bill.Meter

	mu      sync.Mutex
	earlier bill.Sheet      // of its other boots
	boots   []protocol.Boot // which those are, as in a Tally
}

// NewCounter returns a counter that knows of no earlier boot.
func NewCounter(cluster func() *topology.Cluster, self *topology.Process) *Counter {
	return &Counter{cluster: cluster, self: self, boot: protocol.Boot(rand.Uint64())}
}

// Add counts bytes at the links' present prices.
func (c *Counter) Add(far topology.SiteID, sent, received int, shares []bill.Share) {
	c.eachWay(c.meter.Add, far, sent, received, shares)
}

// Move bills bytes to the shares that were counted as metadata.
func (c *Counter) Move(far topology.SiteID, sent, received int, shares []bill.Share) {
	c.eachWay(c.meter.Move, far, sent, received, shares)
}

func (c *Counter) eachWay(count func(bill.Crossing, []bill.Share), far topology.SiteID, sent, received int, shares []bill.Share) {
	cluster := c.cluster()
	oneWay := func(from, to topology.SiteID, bytes int) {
		if bytes > 0 {
			price := cluster.Links[from][to].PricePerGB
			count(bill.Crossing{From: cluster.Sites[from].Name, To: cluster.Sites[to].Name, Bytes: int64(bytes), PricePerGB: price}, shares)
		}
	}
	oneWay(c.self.Site, far, sent)
	oneWay(far, c.self.Site, received)
}

func (c *Counter) tally() protocol.Tally {
	c.mu.Lock()
	defer c.mu.Unlock()
	t := protocol.Tally{Boot: c.boot, Sheet: c.earlier.Plus(c.meter.Sheet()).Top(bill.MostNames)}
	t.Boots = append(slices.Clone(c.boots), c.boot)
	return t
}

// resume counts on from an earlier boot's tally. If that has a boot in common with what it knows already, the larger of the two
// counts. If not, both do: the later one began from nothing, while no gateway that had the other was running.
func (c *Counter) resume(t protocol.Tally) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if t.Boot == c.boot || t.Sheet.Total().Bytes == 0 {
		return
	}
	boots := t.Boots
	if len(boots) == 0 {
		boots = []protocol.Boot{unknownBoots, t.Boot}
	}
	switch {
	case !slices.ContainsFunc(boots, func(b protocol.Boot) bool { return slices.Contains(c.boots, b) }):
		c.earlier = c.earlier.Plus(t.Sheet)
		c.boots = slices.Insert(c.boots, min(1, len(c.boots)), boots...) // so that the first of each stay near the front
	case t.Sheet.Total().Bytes > c.earlier.Total().Bytes:
		c.earlier, c.boots = t.Sheet, boots
	}
	if len(c.boots) > mostBoots {
		c.boots = slices.Concat(c.boots[:mostBoots/2], c.boots[len(c.boots)-mostBoots/2:])
	}
}

// Run hands the tally in until ctx ends.
func (c *Counter) Run(ctx context.Context, id *pki.Identity) {
	client := wire.NewClient(c.cluster, c.self.Site, id)
	defer client.Close()
	pace.Every(ctx, handInEvery, func() {
		tally := c.tally()
		c.toOtherGateways(ctx, func(ctx context.Context, g *topology.Process) {
			if old, err := protocol.HandIn.Call(ctx, client, wire.Bulk, g, &tally); err == nil {
				c.resume(*old)
			}
		})
	})
}

// toOtherGateways makes a call to each in the process's site, all at once.
func (c *Counter) toOtherGateways(ctx context.Context, call func(context.Context, *topology.Process)) {
	ctx, cancel := context.WithTimeout(ctx, handInEvery)
	defer cancel()
	var wg sync.WaitGroup
	for _, g := range c.cluster().Sites[c.self.Site].Gateways {
		if g.Name != c.self.Name {
			wg.Go(func() { call(ctx, g) })
		}
	}
	wg.Wait()
}
