package relay

import (
	"context"
	"errors"
	"time"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/health"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
)

const (
	firstLook, lookEvery = 250 * time.Millisecond, 100 * time.Millisecond
	// After so many times a probe's limit, which is usually 30 s, a client's call to a node that seems well is given up.
	// Its connection must have died without a word.
	lostAfter = 20
)

var errSilent = errors.New("it stopped answering probes")

// guard gives a call a context that ends when its peer is gone. A timeout would not do, since a link or a disk may be busy.
func guard(ctx context.Context, gone func() bool) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(firstLook, func() {
		for !gone() && pace.Sleep(ctx, lookEvery) == nil {
		}
		cancel(errSilent)
	})
	return ctx, func() {
		timer.Stop()
		cancel(nil)
	}
}

func (r *Relay) guardRead(ctx context.Context, node topology.NodeID, extraWait time.Duration) (context.Context, context.CancelFunc) {
	began := time.Now()
	return guard(ctx, func() bool { return r.nodeGone(ctx, node, began, extraWait+r.lastResortWait(node)) || r.lost(began) })
}

func (r *Relay) lost(began time.Time) bool {
	return time.Since(began) > lostAfter*r.table.ProbeLimit(time.Now())
}

// nodeGone says whether a call to a node should be given up. The calls that wait for a node share its probes.
func (r *Relay) nodeGone(ctx context.Context, node topology.NodeID, began time.Time, extraWait time.Duration) bool {
	r.probeNode(ctx, node)
	return r.table.Gone(time.Now(), r.Cluster().NodeName(node), began, extraWait)
}

// probeNode sends a probe if one is due, and does not wait for it.
func (r *Relay) probeNode(ctx context.Context, node topology.NodeID) {
	name := r.Cluster().NodeName(node)
	if r.table.Ask(time.Now(), name) {
		go r.ask(context.WithoutCancel(ctx), name, 0, func(ctx context.Context) (time.Duration, error) {
			stalled, err := protocol.ProbeNode.CallNode(ctx, r.Client, wire.Control, node, new(wire.Empty))
			if err != nil {
				return 0, err
			}
			return *stalled, nil
		})
	}
}

// ask sends a probe that is due, and tells the table how it ended.
func (r *Relay) ask(
	ctx context.Context, peer string, extraWait time.Duration, probe func(context.Context) (stalled time.Duration, err error),
) error {
	ctx, cancel := pace.WithPatience(ctx, func() time.Duration { return r.table.ProbeLimit(time.Now()) + extraWait })
	defer cancel()
	began := time.Now()
	stalled, err := probe(ctx)
	r.table.Probed(time.Now(), peer, health.Observation{Answered: err == nil, Took: time.Since(began), Stalled: stalled}, ctx.Err() != nil)
	return err
}
