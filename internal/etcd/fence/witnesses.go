package fence

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/lineage"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

const (
	askEvery        = 3 * time.Second
	retryEvery      = 500 * time.Millisecond
	standbyAskEvery = 10 * time.Second
	handLimit       = time.Second        // then the next nodes are tried, while these may still answer
	copies          = lineage.Quorum + 1 // of each token in a site, so that one slow disk delays nothing
)

// witnesses keeps asking the site's nodes what they hold.
type witnesses struct {
	Config
	calls sync.WaitGroup
	every time.Duration

	mu       sync.Mutex
	nodes    map[topology.NodeID]*witness
	holders  map[topology.NodeID]bool // nil unless only they count when they are silent
	rotation int
}

type witness struct {
	said   *lineage.Testimony
	saidAt time.Time
	calls  int // under way
}

func newWitnesses(c Config) *witnesses {
	w := &witnesses{Config: c, every: askEvery, nodes: make(map[topology.NodeID]*witness), rotation: c.Seed.Rand().IntN(1 << 16)}
	if c.Standby {
		w.every = standbyAskEvery
	}
	return w
}

func (w *witnesses) run(ctx context.Context) {
	pace.Every(ctx, retryEvery, func() {
		holders := w.thoseWhoCount()
		w.mu.Lock()
		defer w.mu.Unlock()
		w.holders = holders
		for _, p := range w.Cluster().Sites[w.Site].Nodes {
			if w.nodes[p.ID] == nil {
				w.nodes[p.ID] = new(witness)
			}
			if n := w.nodes[p.ID]; n.calls == 0 && time.Since(n.saidAt) >= w.every {
				w.call(ctx, p, "", lineage.Token{}, lineage.Token{}, func(*lineage.Testimony) {})
			}
		}
	})
}

// thoseWhoCount is for witnesses.holders. The topology also lists nodes that are yet to be installed, or are long dead, and
// they may be most. They have no slots. The map that says so may itself have gone back. But if that is by long enough for
// the holders to have changed, any two nodes that answer have tokens which it lacks.
func (w *witnesses) thoseWhoCount() map[topology.NodeID]bool {
	said, _ := w.testimonies()
	all := w.Cluster().Sites[w.Site].Nodes
	if 2*len(said) >= len(all) || len(said) < lineage.Quorum {
		return nil
	}
	if holders := w.Map.Holders(w.Site); slices.ContainsFunc(all, func(p *topology.Process) bool { return holders[p.ID] }) {
		return holders
	}
	return nil
}

// half says whether so many are half of the nodes that count. It needs the lock.
func (w *witnesses) half(n int, said lineage.Testimonies) bool {
	var counted int
	for _, p := range w.Cluster().Sites[w.Site].Nodes {
		if w.holders == nil || w.holders[p.ID] || said[p.ID] != nil {
			counted++
		}
	}
	return 2*n >= counted
}

// call needs the lock, and returns at once. done gets nil if the node does not answer.
func (w *witnesses) call(
	ctx context.Context, p *topology.Process, g lineage.Group, old, later lineage.Token, done func(*lineage.Testimony),
) {
	n := w.nodes[p.ID]
	n.calls++
	w.calls.Go(func() {
		asked := time.Now()
		limited, cancel := context.WithTimeout(ctx, callLimit)
		defer cancel()
		said, err := w.Ask(limited, p, g, old, later)
		w.mu.Lock()
		n.calls--
		if err == nil {
			n.said, n.saidAt = said, asked
		} else {
			said = nil
		}
		w.mu.Unlock()
		done(said)
	})
}

// testimonies also says whether they are of enough nodes to speak for the site: half.
func (w *witnesses) testimonies() (said lineage.Testimonies, enough bool) {
	said, all := make(lineage.Testimonies), w.Cluster().Sites[w.Site].Nodes
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, p := range all {
		if n := w.nodes[p.ID]; n != nil && time.Since(n.saidAt) < w.every+callLimit {
			said[p.ID] = n.said
		}
	}
	return said, w.half(len(said), said)
}

// hand gives h's Head to the next few nodes, and says whether enough soon have it on their disks.
// A node that holds what h lacks keeps that.
func (w *witnesses) hand(ctx context.Context, g lineage.Group, h *lineage.History, said lineage.Testimonies) bool {
	all, kept, asked := w.Cluster().Sites[w.Site].Nodes, make(chan bool, copies), 0
	w.mu.Lock()
	for range all {
		w.rotation++
		p := all[w.rotation%len(all)]
		if said[p.ID] == nil || h.Lacks(said[p.ID].Tokens[g]) || w.nodes[p.ID].calls > 1 {
			continue
		}
		w.call(ctx, p, g, said[p.ID].Tokens[g], h.Head, func(t *lineage.Testimony) { kept <- t != nil && t.Tokens[g] == h.Head })
		asked++
		if asked == copies {
			break
		}
	}
	w.mu.Unlock()
	late := time.After(handLimit)
	for n := 0; n < lineage.Quorum; asked-- {
		if asked == 0 {
			return false
		}
		select {
		case ok := <-kept:
			if ok {
				n++
			}
		case <-late:
			return false
		}
	}
	return true
}
