package relay

import (
	"context"
	"math/bits"
	"sync"
	"time"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/health"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
)

// A port or a link that is starved still passes a probe at once. So real calls are timed too, and a peer that has held one up is
// sent trials of that size. See health.Group.

const (
	firstWindow = 16 << 10 // what TCP sends in its first round trip. It doubles in each
	linkSharers = 4        // a call may get so small a part of a link's rate, beside repair, and be in time

	overdueAfter = 500 * time.Millisecond // twice what a write may wait to share a sync
)

// timeCall times a call of so many bytes to another site's gateway, if it is a client's. The result is told for how long that held
// the call, or zero if it has not said. Behind a full port no call may end for long, so one that is overdue raises a doubt by itself.
func (r *Relay) timeCall(gateway *topology.Process, class pace.Class, bytes int) (ended func(held time.Duration)) {
	if class != pace.Foreground {
		return func(time.Duration) {}
	}
	began, crossing := time.Now(), r.crossing(gateway, bytes)
	timer := time.AfterFunc(crossing+overdueAfter, func() { r.gateways.Doubt(time.Now(), gateway.Name, firstWindow) })
	return func(held time.Duration) {
		timer.Stop()
		if held > 0 {
			r.gateways.Served(time.Now(), gateway.Name, health.Sample{Bytes: bytes, Took: time.Since(began), Excused: held + crossing})
		}
	}
}

// crossing is how long a sound link may take for a call, so that a site is not late for being far away, or behind a narrow link.
func (r *Relay) crossing(gateway *topology.Process, bytes int) time.Duration {
	took := r.table.Latency(gateway.Name).Usual() * time.Duration(1+bits.Len(uint(bytes/firstWindow)))
	links, slowest := r.Cluster().Links, time.Duration(0)
	for _, rate := range []int64{links[r.Site][gateway.Site].Rate, links[gateway.Site][r.Site].Rate} {
		if rate > 0 {
			slowest = max(slowest, time.Duration(linkSharers*int64(bytes)*int64(time.Second)/rate))
		}
	}
	return took + slowest
}

// sendTrials sends those that are due, and does not wait for them.
func (r *Relay) sendTrials(ctx context.Context, wg *sync.WaitGroup) {
	c, view := r.Cluster(), r.view()
	for _, id := range view.Down() {
		r.near.Nodes.Forget(id)
	}
	listed := func(t health.Trial[topology.NodeID]) (time.Duration, bool) {
		return 0, c.Node(t.Peer) != nil && r.table.Budget.Trial(time.Now())
	}
	for _, t := range r.near.Nodes.Trials(time.Now(), protocol.MostBallast, listed) {
		wg.Go(func() {
			refused := r.try(ctx, c.Node(t.Peer), t.Bytes)
			r.near.Nodes.Tried(time.Now(), t, refused)
		})
	}
	// These are billed. None is needed where probes show a gateway to be late, and none shows much while all probes are noisy.
	noisy := health.Noisy(r.table.Noise(time.Now()))
	prompt := func(t health.Trial[string]) (time.Duration, bool) {
		if noisy || c.Process(t.Peer) == nil || !r.Answers(t.Peer) || r.lateBy(t.Peer) > 0 || !r.table.Budget.Trial(time.Now()) {
			return 0, false
		}
		return r.crossing(c.Process(t.Peer), t.Bytes), true
	}
	for _, t := range r.gateways.Trials(time.Now(), protocol.MostBallast, prompt) {
		wg.Go(func() {
			defer r.judgeMeanwhile(ctx, true)()
			refused := r.try(ctx, c.Process(t.Peer), t.Bytes)
			r.gateways.Tried(time.Now(), t, refused)
		})
	}
}

// countTrial counts what a trial sends over a link with the clients' bytes, since their calls have set it off.
func (r *Relay) countTrial(peer string, bytes int) {
	if p := r.Cluster().Process(peer); p != nil && p.Site != r.Site {
		r.links[p.Site].sent[pace.Foreground].Add(int64(bytes))
	}
}

func (r *Relay) try(ctx context.Context, peer *topology.Process, bytes int) (refused bool) {
	ctx, cancel := context.WithTimeout(ctx, reachLimit)
	defer cancel()
	r.countTrial(peer.Name, bytes)
	answer, err := protocol.Trial.Call(ctx, r.Client, wire.Bulk, peer, protocol.NewBallast(bytes))
	if err == nil {
		answer.Release()
	}
	return err != nil && ctx.Err() == nil
}
