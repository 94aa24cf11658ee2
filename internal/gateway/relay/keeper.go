package relay

import (
	"context"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
)

const (
	shunFor = 5 * time.Second
	// borrowLimit is for a keeper that answers probes and nothing else. A short one would have a busy site read everything twice.
	borrowLimit = 30 * time.Second
)

// Keeper is the gateway that caches a stripe for this site, or nil if that is this one. Gateways that
// disagree about it only cache the stripe twice.
func (r *Relay) Keeper(id stripe.ID) *topology.Process {
	r.mu.Lock()
	defer r.mu.Unlock()
	g := highest(id, r.Cluster().Sites[r.Site].Gateways, func(name string) bool {
		p := r.peers[name]
		return name == r.Name || p != nil && p.answers && time.Since(p.shunned) > shunFor
	})
	if g == nil || g.Name == r.Name {
		return nil
	}
	return g
}

// highest is rendezvous hashing: when a gateway comes or goes, only its own stripes change hands.
func highest(id stripe.ID, gateways []*topology.Process, usable func(name string) bool) (best *topology.Process) {
	var most uint64
	seed := xxh3.Hash(id[:])
	for _, g := range gateways {
		if rank := xxh3.HashStringSeed(g.Name, seed); rank >= most && usable(g.Name) {
			best, most = g, rank
		}
	}
	return best
}

// Borrow asks a keeper for blocks, and gives up if it falls silent. The caller checks them.
func (r *Relay) Borrow(ctx context.Context, keeper *topology.Process, q *protocol.BlocksRequest) (*protocol.Framed, error) {
	ctx, cancel := context.WithTimeout(ctx, borrowLimit)
	defer cancel()
	r.mu.Lock()
	ctx, end := r.begin(ctx, r.peers[keeper.Name], 0)
	r.mu.Unlock()
	defer end()
	return protocol.Blocks.Call(ctx, r.Client, wire.Bulk, keeper, q)
}

// Shun gives a keeper's stripes to the other gateways for a while.
func (r *Relay) Shun(keeper *topology.Process) {
	r.mu.Lock()
	defer r.mu.Unlock()
	p := r.peers[keeper.Name]
	if time.Since(p.shunned) > shunFor {
		r.Log.Warn("reading round a gateway whose cache was late, wrong or out of reach", "gateway", p.Name)
		p.shunned = time.Now()
	}
}
