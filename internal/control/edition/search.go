package edition

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/base/random"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/rpc/pki"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
)

const (
	askLimit = 3 * time.Second
	// Each question costs a handshake, and all of a site's nodes search while its healers are down. So they become rarer.
	mostSearchPause = 30 * time.Second
)

// Search asks other processes for a later edition whenever this one is cut off from its usual source, until ctx ends.
// That source may have been replaced while the process was away.
func (h *Holder) Search(ctx context.Context, self *topology.Process, id *pki.Identity, cutOff func() bool) {
	client, order := wire.NewClient(h.Cluster, self.Site, id), random.Named(self.Name).Rand()
	for served := time.Now(); pace.Sleep(ctx, min(retryAfter+time.Since(served)/10, mostSearchPause)) == nil; {
		if !cutOff() {
			served = time.Now()
			continue
		}
		h.askOneOfEach(ctx, client, order, informants(h.Cluster(), self))
	}
}

// Refresh asks all of the site's healers for a later edition, and some other processes in case those have been replaced.
// It returns when they have answered, or within a few seconds.
func (h *Holder) Refresh(ctx context.Context, self *topology.Process, id *pki.Identity, seed random.Seed) {
	kinds := informants(h.Cluster(), self)
	for _, healer := range h.Cluster().Sites[self.Site].Healers {
		kinds = append(kinds, []*topology.Process{healer})
	}
	h.askOneOfEach(ctx, wire.NewClient(h.Cluster, self.Site, id), seed.Rand(), kinds)
}

func (h *Holder) askOneOfEach(ctx context.Context, client *wire.Client, order *rand.Rand, kinds [][]*topology.Process) {
	var asking sync.WaitGroup
	for _, some := range kinds {
		if len(some) > 0 {
			p := some[order.IntN(len(some))]
			asking.Go(func() { h.ask(ctx, client, p) })
		}
	}
	asking.Wait()
	client.Close()
}

// informants gives those whom a process may ask: its site's nodes, its site's other processes, and those of other sites.
// One of each kind is asked, so that many which are down do not hide a few which run.
func informants(c *topology.Cluster, self *topology.Process) [][]*topology.Process {
	var nodes, near, far []*topology.Process
	for _, p := range c.Processes() {
		switch {
		case p.Name == self.Name || p.Role == topology.Meta:
		case p.Site == self.Site && p.Role == topology.Node:
			nodes = append(nodes, p)
		case p.Site == self.Site:
			near = append(near, p)
		case p.Role != topology.Node && self.Role != topology.Node: // a node talks only to its own site
			far = append(far, p)
		}
	}
	return [][]*topology.Process{nodes, near, far}
}

func (h *Holder) ask(ctx context.Context, client *wire.Client, p *topology.Process) {
	ctx, cancel := context.WithTimeout(ctx, askLimit)
	defer cancel()
	if later, err := protocol.Latest.Call(ctx, client, wire.Control, p, new(h.Cluster().Edition.EditionID)); err == nil {
		_ = h.Consider(*later)
	}
}
