package object

import (
	"context"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/rpc/buffer"
)

// A stripe costs a call and a sync on every one of its nodes, however small it is. So small objects
// that arrive together share one. A pack fills while the one before it is being stored, so a lone
// write waits for nothing, and the busier the cluster is, the fewer stripes it gets.
const (
	smallWrite = 256 << 10
	packBytes  = 1 << 20
	packRuns   = 256
	packWait   = 200 * time.Millisecond // behind a pack that is stuck
)

// pack is small writes of one catalog group. The archive's mutex guards it until it is closed.
type pack struct {
	closed  bool
	full    chan struct{}
	data    []byte
	runs    []stripe.Label
	stored  chan struct{}
	extents []stripe.Extent
	err     error
}

func (a *Archive) writeSmall(
	ctx context.Context, group stripe.Group, label stripe.Label, in *source, size int,
) ([]stripe.Extent, error) {
	room := label.Room()
	release, err := a.smallWrites.Take(ctx, 4*(room+size)) // here, in the pack, and coded
	if err != nil {
		return nil, err
	}
	defer release()
	run := buffer.Get(room + stripe.Framed(size))
	defer buffer.Put(run)
	n, last, err := in.fill(run[room:], size)
	if err == nil && !last {
		err = errTooLong
	}
	if err != nil || n == 0 {
		return nil, err
	}
	label.Length, label.Last = uint32(n), true
	p, i := a.join(group, label, run[:room+stripe.Framed(n)])
	<-p.stored // bounded by place's own limits
	if p.err != nil {
		return nil, p.err
	}
	return p.extents[i : i+1 : i+1], nil
}

// join adds a run to the group's open pack, and sees to it that the pack leaves.
func (a *Archive) join(group stripe.Group, label stripe.Label, run []byte) (p *pack, index int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if p = a.packs[group]; p == nil || p.closed {
		ahead := p
		p = &pack{full: make(chan struct{}), stored: make(chan struct{})}
		a.packs[group] = p
		go a.storePack(group, p, ahead)
	}
	p.data, p.runs = append(p.data, run...), append(p.runs, label)
	if len(p.data) >= packBytes || len(p.runs) >= packRuns {
		p.closed = true
		close(p.full)
	}
	return p, len(p.runs) - 1
}

func (a *Archive) storePack(group stripe.Group, p, ahead *pack) {
	defer close(p.stored)
	if ahead != nil {
		select {
		case <-ahead.stored:
		case <-p.full:
		case <-time.After(packWait):
		}
	}
	a.mu.Lock()
	p.closed = true
	a.mu.Unlock()
	b := new(blob)
	if b.id, p.err = a.Ledger.NewBlob(context.Background(), group); p.err == nil {
		p.extents, p.err = a.place(context.Background(), b, p.data, p.runs)
	}
	p.data = nil
	a.release(b, p.extents)
}
