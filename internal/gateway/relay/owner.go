package relay

import (
	"context"
	"errors"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/regrow-archive/regrow/internal/cluster/health"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
)

const (
	// fetchBlocksLimit is for a cache owner that answers probes and nothing else. A short one would have a busy site read everything twice.
	fetchBlocksLimit = 30 * time.Second
	announceLimit    = 500 * time.Millisecond
	prefetchLimit    = 2 * time.Minute
	passPartLimit    = time.Minute
)

// Owner is the gateway of this site that caches a stripe, or packs an upload's parts, given its id. It is nil if that
// is this one. Gateways that disagree about it only cache the stripe twice, or make more stripes.
func (r *Relay) Owner(id []byte) *topology.Process {
	g := highest(id, r.Cluster().Sites[r.Site].Gateways, func(name string) bool {
		return name == r.Name || r.Answers(name) && r.table.State(time.Now(), name) == health.Up && r.lateBy(name) == 0
	})
	if g == nil || g.Name == r.Name {
		return nil
	}
	return g
}

// highest is rendezvous hashing: when a gateway comes or goes, only its own stripes change hands.
func highest(id []byte, gateways []*topology.Process, usable func(name string) bool) (best *topology.Process) {
	var most uint64
	seed := xxh3.Hash(id)
	for _, g := range gateways {
		if rank := xxh3.HashStringSeed(g.Name, seed); rank >= most && usable(g.Name) {
			best, most = g, rank
		}
	}
	return best
}

// FetchBlocks asks a cache owner for blocks, and gives up if it falls silent. The caller checks them.
func (r *Relay) FetchBlocks(ctx context.Context, owner *topology.Process, q *protocol.BlocksRequest) (*protocol.Framed, error) {
	ctx, end := r.callOwner(ctx, owner, fetchBlocksLimit)
	defer end()
	return protocol.Blocks.Call(ctx, r.Client, wire.Bulk, owner, q)
}

// Prefetch passes an operator's request on to a cache owner, and gives up if that falls silent.
func (r *Relay) Prefetch(ctx context.Context, owner *topology.Process, q *protocol.PrefetchRequest) (*protocol.Prefetched, error) {
	ctx, end := r.callOwner(ctx, owner, prefetchLimit)
	defer end()
	return protocol.Prefetch.Call(ctx, r.Client, wire.Bulk, owner, q)
}

// AnnouncePart tells an upload's owner that a part is on its way.
func (r *Relay) AnnouncePart(ctx context.Context, owner *topology.Process, q *protocol.Announcement) error {
	ctx, end := r.callOwner(ctx, owner, announceLimit)
	defer end()
	_, err := protocol.Announce.Call(ctx, r.Client, wire.Control, owner, q)
	return err
}

// PassPart has an upload's owner store a part, and gives up if it falls silent. After any error but a
// *wire.RemoteError, the owner may have stored it.
func (r *Relay) PassPart(ctx context.Context, owner *topology.Process, q *protocol.PackRequest) (stripe.Extent, error) {
	ctx, end := r.callOwner(ctx, owner, passPartLimit)
	defer end()
	packed, err := protocol.Pack.CallOnce(ctx, r.Client, owner, q)
	if err != nil {
		return stripe.Extent{}, err
	}
	if packed.Stray {
		return stripe.Extent{}, errors.New("the upload's owner could neither store the part nor record that")
	}
	return packed.Extent, nil
}

func (r *Relay) callOwner(ctx context.Context, owner *topology.Process, limit time.Duration) (_ context.Context, end func()) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	r.mu.Lock()
	defer r.mu.Unlock()
	ctx, ended := r.begin(ctx, r.peers[owner.Name], 0)
	return ctx, func() {
		ended()
		cancel()
	}
}

// AvoidOwner gives an owner's work to the other gateways for a while.
func (r *Relay) AvoidOwner(owner *topology.Process) {
	if r.table.State(time.Now(), owner.Name) == health.Up {
		r.Log.Warn("reading round a gateway whose cache was late, wrong or out of reach", "gateway", owner.Name)
		r.table.Failed(time.Now(), owner.Name)
	}
}
