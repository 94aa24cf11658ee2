package relay

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/regrow-archive/regrow/internal/cluster/placement"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
)

const (
	stockLimit   = 2 * time.Second // for a node to say what it holds
	stocksAtOnce = 32
	// A healer's word lags behind deletes, so it stands until the nodes have contradicted it so often in a row.
	enoughDenials = 2
	// stockEvery is how often they are asked again while they agree with the healer. Each answer lists all of a node's slots.
	stockEvery = 10 * time.Second
)

// room is what a gateway knows of its healer's word that the site is full.
type room struct {
	claimed bool // since the nodes were last asked
	asked   time.Time
	denials int // by them, in a row
}

// believed gives a healer's view, unless it would stop all writes and the nodes deny it. It needs the mutex.
func (r *Relay) believed(c *topology.Cluster, told placement.View) placement.View {
	if !told.StopsAllWrites(c, r.Site) {
		return told
	}
	r.room.claimed = true
	if r.room.denials < enoughDenials {
		return told
	}
	return told.Overruled(c, c.Sites[r.Site])
}

// checkRoom asks the nodes whether the site is full, if its healer has said so.
func (r *Relay) checkRoom(ctx context.Context) {
	r.mu.Lock()
	was := r.room
	r.room.claimed = false
	r.mu.Unlock()
	if !was.claimed || was.denials == 0 && time.Since(was.asked) < stockEvery {
		return
	}
	c, denials := r.Cluster(), 0
	stocks := r.takeStock(ctx, c.Sites[r.Site])
	if m := r.Map.Snapshot(); m.Founded() && placement.Unfilled(c, c.Sites[r.Site], m.Volumes, stocks) {
		denials = was.denials + 1
	}
	if denials == enoughDenials {
		r.Log.Warn("the healer calls this site full, but its nodes do not hold that much of the archive; writes go on")
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.room.asked, r.room.denials = time.Now(), denials
}

func (r *Relay) takeStock(ctx context.Context, site *topology.Site) map[topology.NodeID]placement.Stock {
	stocks := make(map[topology.NodeID]placement.Stock)
	var mu sync.Mutex
	var calls errgroup.Group
	calls.SetLimit(stocksAtOnce)
	for _, n := range site.Nodes {
		calls.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, stockLimit)
			defer cancel()
			has, err := protocol.Census.CallNode(ctx, r.Client, wire.Control, n.ID, new(wire.Empty))
			if err != nil || has.Fill == nil {
				return err
			}
			stock := placement.Stock{Fill: *has.Fill, Slots: make(map[volume.Slot]int64)}
			for _, s := range has.Slots {
				stock.Slots[s.Slot] = s.Bytes
			}
			mu.Lock()
			defer mu.Unlock()
			stocks[n.ID] = stock
			return nil
		})
	}
	_ = calls.Wait() // a node that does not answer has no room
	return stocks
}
