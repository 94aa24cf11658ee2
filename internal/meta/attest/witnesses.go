package attest

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/lineage"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/rpc/pace"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
)

const (
	askEvery        = 3 * time.Second
	retryEvery      = 500 * time.Millisecond
	callLimit       = 5 * time.Second
	standbyAskEvery = 10 * time.Second
	handLimit       = time.Second        // then the next nodes are tried, while these may still answer
	copies          = lineage.Quorum + 1 // of each token in a site, so that one slow disk delays nothing
)

// testimonies are the latest answers of the nodes that answer.
type testimonies map[topology.NodeID]*protocol.Testimony

func (said testimonies) count(holds func(*protocol.Testimony) bool) (n int) {
	for _, t := range said {
		if holds(t) {
			n++
		}
	}
	return n
}

// lackedBy counts the nodes whose token the group lacks.
func (said testimonies) lackedBy(g lineage.Group, h *lineage.History) int {
	return said.count(func(t *protocol.Testimony) bool { return h.Lacks(t.Tokens[g]) })
}

// held is the latest of h's tokens that enough nodes have reached to object later, or zero.
func (said testimonies) held(g lineage.Group, h *lineage.History) lineage.Token {
	var own []lineage.Token
	for _, t := range said {
		if token := t.Tokens[g]; token.Era == h.Head.Era && !h.Lacks(token) {
			own = append(own, token)
		}
	}
	if len(own) < lineage.Quorum {
		return lineage.Token{}
	}
	slices.SortFunc(own, func(a, b lineage.Token) int { return cmp.Compare(b.Seq, a.Seq) })
	return own[lineage.Quorum-1]
}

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
	said   *protocol.Testimony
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
				w.call(ctx, p, new(protocol.WitnessRequest), func(*protocol.Testimony) {})
			}
		}
	})
}

// call needs the lock, and returns at once. done gets nil if the node does not answer.
func (w *witnesses) call(ctx context.Context, p *topology.Process, q *protocol.WitnessRequest, done func(*protocol.Testimony)) {
	n := w.nodes[p.ID]
	n.calls++
	w.calls.Go(func() {
		asked := time.Now()
		limited, cancel := context.WithTimeout(ctx, callLimit)
		defer cancel()
		said, err := protocol.Witness.Call(limited, w.Client, wire.Control, p, q)
		w.mu.Lock()
		if n.calls--; err == nil {
			n.said, n.saidAt = said, asked
		} else {
			said = nil
		}
		w.mu.Unlock()
		done(said)
	})
}

// testimonies also says whether they are of enough nodes to speak for the site: half.
func (w *witnesses) testimonies() (said testimonies, enough bool) {
	said, all := make(testimonies), w.Cluster().Sites[w.Site].Nodes
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, p := range all {
		if n := w.nodes[p.ID]; n != nil && time.Since(n.saidAt) < w.every+callLimit {
			said[p.ID] = n.said
		}
	}
	return said, 2*len(said) >= len(all)
}

// hand gives h's Head to the next few nodes, and says whether enough soon have it on their disks.
// A node that holds what h lacks keeps that.
func (w *witnesses) hand(ctx context.Context, g lineage.Group, h *lineage.History, said testimonies) bool {
	all, kept, asked := w.Cluster().Sites[w.Site].Nodes, make(chan bool, copies), 0
	w.mu.Lock()
	for range all {
		w.rotation++
		p := all[w.rotation%len(all)]
		if said[p.ID] == nil || h.Lacks(said[p.ID].Tokens[g]) || w.nodes[p.ID].calls > 1 {
			continue
		}
		q := &protocol.WitnessRequest{Group: g, Old: said[p.ID].Tokens[g], New: h.Head}
		w.call(ctx, p, q, func(t *protocol.Testimony) { kept <- t != nil && t.Tokens[g] == h.Head })
		if asked++; asked == copies {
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
