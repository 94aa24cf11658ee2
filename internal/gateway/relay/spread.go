package relay

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/base/buffer"
	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/health"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
)

// Spread stores a stripe's fragments for one site, and gives an outcome for each. Only the site's
// share crosses the link: its own parities are made where they are stored.
func (r *Relay) Spread(
	ctx context.Context, v *volume.Volume, site topology.SiteID, manifest, fragments []byte,
	class pace.Class, extraWait time.Duration,
) (*protocol.Spreading, error) {
	index, width := v.Index(site), v.Width()
	q := &protocol.SpreadRequest{
		Volume: v.ID, Epoch: v.Epoch, Index: index, Nodes: v.Nodes[index*width : (index+1)*width],
		Manifest: manifest, ExtraWait: extraWait, Class: class,
	}
	if site == r.Site {
		m, err := stripe.ParseManifest(manifest)
		if err != nil {
			return nil, err
		}
		return r.store(ctx, q, m, buffer.Rows(fragments, width)), nil
	}
	q.Chunks = [][]byte{fragments[:len(fragments)/width*v.Code().Share()]}
	l, lane := r.links[site], wire.Bulk
	if class != pace.Foreground && !v.Shape.Whole() { // one small object at a time would not fill the budget
		done, err := l.queues[class].sending.take(ctx, 1, time.Now())
		if err != nil {
			return nil, err
		}
		defer done()
		extraWait += waitPerByte * time.Duration(len(fragments)) // no client is waiting, and the bytes are paid for
	} else if class == pace.Foreground && q.Len() <= wire.QuickLimit/4 {
		lane = wire.Quick
	}
	var answer *protocol.Spreading
	err := r.call(ctx, site, r.leastBusy, extraWait, func(ctx context.Context, gateway *topology.Process) (err error) {
		if class == pace.Foreground {
			r.noteClients(ctx, site, q.Len()+len(manifest))
			q.Before = func(n int) error { // another site's failure may end the call before it has sent anything
				l.sent[pace.Foreground].Add(int64(n))
				return nil
			}
		} else {
			q.Before = r.paced(ctx, site, q.Len(), false, countedAs(class, manifest))
		}
		ended := r.timeCall(gateway, class, q.Len())
		answer, err = protocol.Spread.Call(ctx, r.Client, lane, gateway, q)
		ended(cmp.Or(answer, new(protocol.Spreading)).Held)
		return err
	})
	if err != nil {
		return nil, err
	}
	if len(answer.Outcomes) != width {
		return nil, errors.New("a gateway did not answer for every node")
	}
	return answer, nil
}

// countedAs gives the counter for a stripe that no client waits for. The ledgers' merged log and checkpoints keep to repair's
// budget, but they follow from clients' changes and mend nothing. So they count with the log's segments.
func countedAs(class pace.Class, manifest []byte) pace.Class {
	if m, err := stripe.ParseManifest(manifest); err == nil && m.ID.Ledger() {
		return pace.Foreground
	}
	return class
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
	fragments := buffer.Rows(q.Bytes(), c.Share())
	if own := c.Width() - c.Share(); own > 0 {
		parities := q.Borrow(own * length)
		c.CompleteApart(q.Index, q.Bytes(), parities)
		fragments = append(fragments, buffer.Rows(parities, own)...)
	}
	return r.store(ctx, q, m, fragments), nil
}

// store hands each of this site's nodes its fragment. It waits for a node that is busy: the next volume would be
// no quicker, and the stripe would cross the links again. It leaves one that is sick, beside others that are not.
func (r *Relay) store(ctx context.Context, q *protocol.SpreadRequest, m *stripe.Manifest, fragments [][]byte) *protocol.Spreading {
	r.usedNodes.Store(true)
	began := time.Now()
	var firstEnded atomic.Pointer[time.Time]
	sick := func(node topology.NodeID) bool {
		gone, first := r.nodeGone(ctx, node, began, q.ExtraWait), firstEnded.Load()
		if first != nil && time.Since(*first) >= firstLook {
			r.near.Nodes.Doubt(time.Now(), node, len(fragments[0]))
		}
		behind := first != nil && time.Since(*first) >= r.table.ProbeLimit(time.Now())
		return gone && behind || r.view().Nodes[node].Absent || q.Class == pace.Foreground && r.lost(began)
	}
	outcomes, tokens := make([]protocol.Outcome, len(q.Nodes)), make([]stripe.LogToken, len(q.Nodes))
	var wg sync.WaitGroup
	for i, fragment := range fragments {
		wg.Go(func() {
			slot := volume.Slot{Volume: q.Volume, Position: uint8(q.Index*len(q.Nodes) + i)}
			write := &protocol.WriteRequest{Slot: slot, Epoch: q.Epoch, Manifest: q.Manifest, Class: q.Class, Small: m.Shape.Whole()}
			write.Chunks = [][]byte{fragment}
			call, cancel := guard(ctx, func() bool { return sick(q.Nodes[i]) })
			defer cancel()
			written, err := r.write(call, q.Nodes[i], m.ID, write)
			firstEnded.CompareAndSwap(nil, new(time.Now()))
			if err == nil {
				outcomes[i], tokens[i] = written.Outcome, written.Token
				r.noteWritten(q.Nodes[i])
			} else if call.Err() != nil && ctx.Err() == nil {
				outcomes[i] = protocol.Stalled
			}
			if call.Err() == nil && (outcomes[i] == protocol.Failed || outcomes[i] == protocol.Full) {
				r.noteRefusal(q.Nodes[i])
			}
		})
	}
	wg.Wait()
	return &protocol.Spreading{Outcomes: outcomes, Tokens: stripe.SumOfTokens(tokens), Held: protocol.HeldSince(began)}
}

// write gives a token only for a file of the ledgers.
func (r *Relay) write(ctx context.Context, node topology.NodeID, id stripe.ID, q *protocol.WriteRequest) (*protocol.Written, error) {
	endpoint, began := protocol.Store, time.Now()
	if id.Ledger() {
		endpoint = protocol.WriteLog
	}
	written, err := endpoint.CallNode(ctx, r.Client, wire.Bulk, node, q)
	if err == nil {
		r.near.Nodes.Served(time.Now(), node, health.Sample{Bytes: q.Len(), Took: time.Since(began), Excused: written.Held})
	}
	return written, err
}
