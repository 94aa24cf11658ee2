package relay

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/rpc/buffer"
	"github.com/regrow-archive/regrow/internal/rpc/pace"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
)

// Spread stores a stripe's fragments for one site, and gives an outcome for each. Only the site's
// share crosses the link: its own parities are made where they are stored.
func (r *Relay) Spread(
	ctx context.Context, v *volume.Volume, site topology.SiteID, manifest, fragments []byte,
	class pace.Class, extraWait time.Duration,
) ([]protocol.Outcome, error) {
	index, width := v.Index(site), v.Width()
	q := &protocol.SpreadRequest{
		Volume: v.ID, Epoch: v.Epoch, Index: index, Nodes: v.Nodes[index*width : (index+1)*width],
		Manifest: manifest, ExtraWait: extraWait, Class: class,
	}
	if site == r.Site {
		return r.store(ctx, q, v.Shape, fragments), nil
	}
	q.Chunks = [][]byte{fragments[:len(fragments)/width*v.Code().Share()]}
	l, lane := r.links[site], wire.Bulk
	if class != pace.Foreground && !v.Shape.Whole() { // one small object at a time would not fill the budget
		done, err := l.queues[class].sending.Take(ctx, 1)
		if err != nil {
			return nil, err
		}
		defer done()
		extraWait += waitPerByte * time.Duration(len(fragments)) // no client is waiting, and the bytes are paid for
	} else if class == pace.Foreground && q.Len() <= wire.QuickLimit/4 {
		lane = wire.Quick
	}
	var answer *protocol.Spreading
	err := r.call(ctx, site, nil, extraWait, func(ctx context.Context, gateway *topology.Process) (err error) {
		if class == pace.Foreground {
			l.note(q.Len() + len(manifest))
		} else {
			q.Before = func(n int) error { return l.wait(ctx, n) }
		}
		answer, err = protocol.Spread.Call(ctx, r.Client, lane, gateway, q)
		return err
	})
	if err != nil {
		return nil, err
	}
	if len(answer.Outcomes) != width {
		return nil, errors.New("a gateway did not answer for every node")
	}
	return answer.Outcomes, nil
}

func (r *Relay) serveSpread(ctx context.Context, q *protocol.SpreadRequest) (*protocol.Spreading, error) {
	m, err := stripe.ParseManifest(q.Manifest)
	if err != nil {
		return nil, err
	}
	c, err := code.New(m.Shape)
	if err != nil {
		return nil, err
	}
	length := m.PartSize * c.Parts()
	if len(q.Nodes) != c.Width() || q.Len() != c.Share()*length || q.Index < 0 || q.Index >= m.Shape.Sites {
		return nil, errors.New("a site's share does not have its manifest's shape")
	}
	fragments := q.Bytes()
	if c.Share() < c.Width() {
		fragments = buffer.Get(c.Width() * length)
		defer buffer.Put(fragments)
		copy(fragments, q.Bytes())
		q.Release()
		c.Complete(q.Index, fragments)
	}
	return &protocol.Spreading{Outcomes: r.store(ctx, q, m.Shape, fragments)}, nil
}

const (
	// sharedStall is how much longer a write waits for its nodes while most of them are late.
	sharedStall = 5 * time.Second
	// nodeProbeLimit is for a question that needs no disk, and stays inside the site.
	nodeProbeLimit = 1500 * time.Millisecond
)

// store hands each of this site's nodes its fragment. A node is late by comparison with the others. When all
// are, the next volume would be no quicker, and the stripe would cross the links again for nothing.
func (r *Relay) store(ctx context.Context, q *protocol.SpreadRequest, shape code.Shape, fragments []byte) []protocol.Outcome {
	usual := &r.writes[q.Class.Queue()]
	limited, cancel := context.WithCancel(ctx)
	defer cancel()
	extraWait, ended := usual.Limit()+q.ExtraWait+waitPerByte*time.Duration(len(fragments)), new(atomic.Int32)
	giveUp := time.AfterFunc(extraWait+sharedStall, cancel)
	defer giveUp.Stop()
	mostEnded := func() bool { return 2*int(ended.Load()) >= len(q.Nodes) }
	outcomes := make([]protocol.Outcome, len(q.Nodes))
	var wg sync.WaitGroup
	for i, fragment := range buffer.Rows(fragments, len(q.Nodes)) {
		wg.Go(func() {
			slot := volume.Slot{Volume: q.Volume, Position: uint8(q.Index*len(q.Nodes) + i)}
			write := &protocol.WriteRequest{Slot: slot, Epoch: q.Epoch, Manifest: q.Manifest, Class: q.Class, Small: shape.Whole()}
			write.Chunks = [][]byte{fragment}
			start := time.Now()
			call, abandon := context.WithCancel(limited)
			defer abandon()
			if q.Class == pace.Foreground {
				defer time.AfterFunc(probeEvery, func() { r.awaitSilence(call, q.Nodes[i], q.ExtraWait, mostEnded); abandon() }).Stop()
			}
			outcome, err := protocol.Write.CallNode(call, r.Client, wire.Bulk, q.Nodes[i], write)
			if int(ended.Add(1)) == (len(q.Nodes)+1)/2 {
				giveUp.Reset(extraWait)
			}
			switch {
			case err == nil:
				outcomes[i] = *outcome
			case call.Err() != nil && ctx.Err() == nil:
				outcomes[i] = protocol.Stalled
			default:
				return
			}
			usual.Observe(time.Since(start))
		})
	}
	wg.Wait()
	return outcomes
}

// awaitSilence returns when a node that is late with a write turns out to be gone, or when ctx ends. A busy disk may
// take many seconds and is worth the wait, but a node that does not answer at all is not. Its healer, who also sees
// a disk that hangs, takes a second longer to say so.
func (r *Relay) awaitSilence(ctx context.Context, node topology.NodeID, extraWait time.Duration, mostEnded func() bool) {
	for !slices.Contains(r.view().Down, node) {
		alone := mostEnded() // or else it is the site that is slow, or this gateway
		limited, cancel := pace.WithRunningLimit(ctx, nodeProbeLimit+extraWait)
		_, err := protocol.ProbeNode.CallNode(limited, r.Client, wire.Control, node, new(wire.Empty))
		silent := alone && err != nil && limited.Err() != nil
		if cancel(); silent || pace.Sleep(ctx, probeEvery) != nil {
			return
		}
	}
}
