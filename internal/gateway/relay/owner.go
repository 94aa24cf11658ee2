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
	avoidFor = 5 * time.Second
	// fetchBlocksLimit is for a cache owner that answers probes and nothing else. A short one would have a busy site read everything twice.
	fetchBlocksLimit = 30 * time.Second
)

// CacheOwner is the gateway that caches a stripe for this site, or nil if that is this one. Gateways that
// disagree about it only cache the stripe twice.
func (r *Relay) CacheOwner(id stripe.ID) *topology.Process {
	r.mu.Lock()
	defer r.mu.Unlock()
	g := highest(id, r.Cluster().Sites[r.Site].Gateways, func(name string) bool {
		p := r.peers[name]
		return name == r.Name || p != nil && p.answers && time.Since(p.avoided) > avoidFor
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

// FetchBlocks asks a cache owner for blocks, and gives up if it falls silent. The caller checks them.
func (r *Relay) FetchBlocks(ctx context.Context, owner *topology.Process, q *protocol.BlocksRequest) (*protocol.Framed, error) {
	ctx, cancel := context.WithTimeout(ctx, fetchBlocksLimit)
	defer cancel()
	r.mu.Lock()
	ctx, end := r.begin(ctx, r.peers[owner.Name], 0)
	r.mu.Unlock()
	defer end()
	return protocol.Blocks.Call(ctx, r.Client, wire.Bulk, owner, q)
}

// AvoidCacheOwner gives a cache owner's stripes to the other gateways for a while.
func (r *Relay) AvoidCacheOwner(owner *topology.Process) {
	r.mu.Lock()
	defer r.mu.Unlock()
	p := r.peers[owner.Name]
	if time.Since(p.avoided) > avoidFor {
		r.Log.Warn("reading round a gateway whose cache was late, wrong or out of reach", "gateway", p.Name)
		p.avoided = time.Now()
	}
}
