package nodes

import (
	"context"
	"slices"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/health"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
)

// Every change in the cluster may wait for this ledger's segments, and so for the gateway that it gives them to. A segment's own
// time says little about that gateway, since most of it is the disks'. So while there are segments, the gateways are probed too.

// probeBytes is about a segment's size, since a starved port still passes one packet at once.
const probeBytes = 16 << 10

// timeGateways sends the probes that are due, and does not wait for them. None crosses a link.
func (s *storage) timeGateways(ctx context.Context) {
	for _, g := range s.cluster().Sites[s.home].Gateways {
		if began := time.Now(); s.timed.Ask(began, g.Name) {
			go func() {
				ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), urgentPatience)
				defer cancel()
				_, err := weigh(ctx, s.via(s.home), g, probeBytes)
				s.timed.Probed(time.Now(), g.Name, health.Observation{Answered: err == nil, Took: time.Since(began)}, ctx.Err() != nil)
			}()
		}
	}
}

// weigh asks a question that takes a gateway no work.
func weigh(ctx context.Context, via *wire.Client, gateway *topology.Process, bytes int) (*protocol.FileStored, error) {
	q := &protocol.PutFileRequest{Payload: protocol.NewBallast(bytes).Payload, Trial: true, Weigh: true}
	return protocol.PutFile.Call(ctx, via, wire.Bulk, gateway, q)
}

// lateLast moves the home site's late gateways to the end of a list. One that has no peer there is held against a prompt one.
func (s *storage) lateLast(all []*topology.Process) []*topology.Process {
	now, groups := time.Now(), [][]string{}
	for _, g := range s.cluster().Sites[s.home].Gateways {
		groups = append(groups, []string{g.Name})
	}
	if len(groups) == 1 {
		groups = append(groups, nil)
	}
	s.timed.JudgeLatencies(now, groups)
	slices.SortStableFunc(all, func(a, b *topology.Process) int {
		return int(min(s.timed.Latency(a.Name).Late(now), 1) - min(s.timed.Latency(b.Name).Late(now), 1))
	})
	return all
}
