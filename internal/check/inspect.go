package check

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/rpc/failover"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
)

const (
	nodeLimit = 10 * time.Second
	downLimit = 500 * time.Millisecond // for a node that its healer calls down, which may be old news
	siteLimit = nodeLimit + 3*time.Second
	// A site that gave no answer is left alone for so many times as long as that took.
	siteBackoff = 4
)

// Site asks the nodes of the gateway's own site.
type Site struct {
	Have func(context.Context, topology.NodeID, *protocol.HaveRequest) (*protocol.Absent, error)
	Down func(topology.NodeID) bool
}

// Inspect makes one call to each node that has a part in the question.
func (s Site) Inspect(ctx context.Context, q *protocol.InspectRequest) (*protocol.Inspection, error) {
	if len(q.SparesOn) > 0 {
		return s.inspectSpares(ctx, q)
	}
	questions, stripes := make(map[topology.NodeID]*protocol.HaveRequest), 0
	for _, v := range q.Volumes {
		stripes += max(1, len(v.Stripes))
		if stripes > protocol.MaxInspected || v.First < 0 || int(v.First) > code.MaxFragments-len(v.Nodes) {
			return nil, errors.New("an inspection is out of bounds")
		}
		for i, node := range v.Nodes {
			if questions[node] == nil {
				questions[node] = &protocol.HaveRequest{Depth: q.Depth, Against: q.Against}
			}
			slot := volume.Slot{Volume: v.Volume, Position: uint8(int(v.First) + i)}
			questions[node].Slots = append(questions[node].Slots, protocol.SlotStripes{Slot: slot, Stripes: v.Stripes})
		}
	}
	all := &protocol.Inspection{
		Silent: map[volume.ID]code.Set{}, Lacking: map[stripe.ID]code.Set{},
		Manifests: map[code.Position][]byte{}, Holders: map[stripe.ID][]protocol.Holders{},
	}
	var mu sync.Mutex
	var nodes sync.WaitGroup
	var took []time.Duration // in ascending order
	began := time.Now()
	for node, q := range questions {
		nodes.Go(func() {
			limit := nodeLimit
			if s.Down(node) {
				limit = downLimit
			}
			ctx, cancel := pace.WithRunningLimit(ctx, limit)
			defer cancel()
			absent, err := s.Have(ctx, node, q)
			mu.Lock()
			defer mu.Unlock()
			if err == nil {
				took = append(took, time.Since(began))
			}
			for i, asked := range q.Slots {
				v, p := asked.Slot.Volume, code.Position(asked.Slot.Position)
				if err != nil || !answers(absent, q, i) {
					all.Silent[v] = all.Silent[v].With(p)
					continue
				}
				if m := absent.Manifests[p]; m != nil {
					all.Manifests[p] = m
				}
				for _, id := range absent.Stripes[i] {
					all.Lacking[id] = all.Lacking[id].With(p)
				}
				if q.Depth.Hashes() {
					addHolder(all, asked, absent.Hashes[i])
				}
			}
		})
	}
	nodes.Wait()
	if len(took) > 0 {
		all.Took = took[len(took)/2]
	}
	return all, nil
}

// answers says whether a node has said all that it was asked about slot i.
func answers(a *protocol.Absent, q *protocol.HaveRequest, i int) bool {
	hashed := i < len(a.Hashes) && len(a.Hashes[i]) == len(q.Slots[i].Stripes)
	return len(a.Stripes) == len(q.Slots) && (hashed || !q.Depth.Hashes())
}

// Gateways asks other sites, each through the gateway that answered last.
type Gateways struct {
	Cluster func() *topology.Cluster
	Via     func(topology.SiteID) *wire.Client

	contacts failover.Sticky
	mu       sync.Mutex
	retryAt  [256]time.Time // by site, after none of its gateways has answered
}

// Inspect is a Checker's.
func (g *Gateways) Inspect(ctx context.Context, site topology.SiteID, q *protocol.InspectRequest) (*protocol.Inspection, error) {
	g.mu.Lock()
	retryAt, began := g.retryAt[site], time.Now()
	g.mu.Unlock()
	silent := fmt.Errorf("no gateway of site %d answers", site)
	if began.Before(retryAt) || int(site) >= len(g.Cluster().Sites) {
		return nil, silent
	}
	ask := func(ctx context.Context, gateway *topology.Process) (*protocol.Inspection, error) {
		ctx, cancel := pace.WithRunningLimit(ctx, siteLimit)
		defer cancel()
		return protocol.Inspect.Call(ctx, g.Via(site), wire.Quick, gateway, q)
	}
	if answer, err := failover.Any(ctx, &g.contacts, g.Cluster().Sites[site].Gateways, ask); err == nil {
		return answer, nil
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.retryAt[site] = time.Now().Add(siteBackoff * time.Since(began))
	return nil, silent
}
