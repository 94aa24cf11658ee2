package fence

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/lineage"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/rpc/pace"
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
	rotation int
}

type witness struct {
	said   *lineage.Testimony
	saidAt time.Time
	calls  int // under way
}

func newWitnesses(c Config) *witnesses {
	w := &witnesses{Config: c, every: askEvery, nodes: make(map[topology.NodeID]*witness), rotation: rand.N(1 << 16)}
	if c.Standby {
		w.every = standbyAskEvery
	}
	return w
}

func (w *witnesses) run(ctx context.Context) {
	pace.Every(ctx, retryEvery, func() {
		w.mu.Lock()
		defer w.mu.Unlock()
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
	return said, 2*len(said) >= len(all)
}

// inform says whether half the nodes have a token with the nonces of h's Head. If not, it sends that to all the others.
func (w *witnesses) inform(ctx context.Context, g lineage.Group, h *lineage.History, said lineage.Testimonies) bool {
	all := w.Cluster().Sites[w.Site].Nodes
	informed := func(t *lineage.Testimony) bool { return t.Tokens[g].Nonces == h.Head.Nonces }
	if h.Head.Seq == 0 || 2*said.Count(informed) >= len(all) {
		return true
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, p := range all {
		if t := said[p.ID]; t != nil && !informed(t) && !h.Lacks(t.Tokens[g]) && w.nodes[p.ID].calls == 0 {
			w.call(ctx, p, g, t.Tokens[g], h.Head, func(*lineage.Testimony) {})
		}
	}
	return false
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
