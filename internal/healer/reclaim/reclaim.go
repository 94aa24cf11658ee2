// Package reclaim is the only part of a healer that erases anything: dead stripes, slots that have
// moved elsewhere, and the catalog's old records.
package reclaim

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/meta/catalog"
	"github.com/regrow-archive/regrow/internal/meta/clustermap"
	"github.com/regrow-archive/regrow/internal/rpc/listing"
	"github.com/regrow-archive/regrow/internal/rpc/pace"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
)

// Site is what the rest of the healer knows about its nodes. Any goroutine may call it.
type Site interface {
	// Answers says whether a node answered its last poll.
	Answers(topology.NodeID) bool
	// Slots is what a node held at that poll.
	Slots(topology.NodeID) []protocol.SlotUsage
	// Whole says that each of the site's slots of a volume is on a node that answers, and none is doubted.
	Whole(*volume.Volume) bool
	// Doubt has a slot compared with its peers and filled in, unless that is due already.
	Doubt(*volume.Volume, code.Position)
}

// Config is what a Reclaimer needs from outside.
type Config struct {
	Cluster func() *topology.Cluster
	Self    topology.SiteID
	Site    Site
	Map     *clustermap.Map
	Term    *clustermap.Term
	Catalog *catalog.Catalog
	Client  *wire.Client
	Log     *slog.Logger
}

// Reclaimer frees one site's space for one leader's term. Its methods call Site, so the caller
// must hold no lock that Site takes.
type Reclaimer struct {
	Config
	list    listing.List
	freeing chan struct{} // one for each batch of stripes that waits to be freed
}

// New returns a Reclaimer that does nothing until it is run.
func New(c Config) *Reclaimer {
	return &Reclaimer{Config: c, list: listing.OverWire(c.Client, wire.Control), freeing: make(chan struct{}, pendingFrees)}
}

// Run works until ctx ends.
func (r *Reclaimer) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	repeat := func(pause time.Duration, what string, f func(context.Context) error) {
		tasks.Go(func() {
			pace.Every(ctx, pause, func() {
				if err := f(ctx); err != nil && ctx.Err() == nil {
					r.Log.Warn("cannot "+what, "error", err)
				}
			})
		})
	}
	repeat(time.Second, "free released stripes", r.follower())
	repeat(time.Second, "audit", r.audit)
	repeat(10*time.Minute, "prune the catalog", r.Catalog.Prune)
	tasks.Wait()
}

// Strays are the slots that a node is to drop, for its next poll. It has them but is not meant to.
// Until the volume is whole without them, they may be the best copy left.
func (r *Reclaimer) Strays(node topology.NodeID) (strays []protocol.Stray) {
	volumes := r.Map.Snapshot().Volumes
	for _, s := range r.Site.Slots(node) {
		v := volumes[s.Slot.Volume]
		if v == nil || int(s.Slot.Position) >= len(v.Nodes) || v.Nodes[s.Slot.Position] == node {
			continue
		}
		if v.DropsStrays(r.Self) && r.Site.Whole(v) {
			strays = append(strays, protocol.Stray{Slot: s.Slot, Epoch: v.Epoch})
		}
	}
	return strays
}

// answering picks this site's nodes that answer out of a volume's.
func (r *Reclaimer) answering(v *volume.Volume, nodes []topology.NodeID) (holders []protocol.Holder) {
	for p := range v.Positions(r.Self).All() {
		if r.Site.Answers(nodes[p]) {
			holders = append(holders, protocol.Holder{Position: p, Node: nodes[p]})
		}
	}
	return holders
}
