package archive

import (
	"context"
	"time"

	"github.com/regrow-archive/regrow/internal/buffer"
	"github.com/regrow-archive/regrow/internal/stripe"
)

// A stripe costs a call and a sync on every one of its nodes, however small it is. So small objects
// that arrive together share one. The first goes at once, and then a pack leaves every packEvery.
const (
	smallWrite = 256 << 10
	packBytes  = 1 << 20
	packRuns   = 256
	packEvery  = 15 * time.Millisecond
)

// packer collects the small writes of one catalog group. The archive's mutex guards it.
type packer struct {
	open *pack
	sent time.Time
}

type pack struct {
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
	k := a.packs[group]
	if k == nil {
		k = new(packer)
		a.packs[group] = k
	}
	if k.open == nil {
		fresh := &pack{stored: make(chan struct{})}
		k.open = fresh
		time.AfterFunc(time.Until(k.sent.Add(packEvery)), func() {
			a.mu.Lock()
			if k.sent = time.Now(); k.open == fresh {
				k.open = nil
			}
			a.mu.Unlock()
			a.storePack(group, fresh)
		})
	}
	p = k.open
	p.data, p.runs = append(p.data, run...), append(p.runs, label)
	if len(p.data) >= packBytes || len(p.runs) >= packRuns {
		k.open = nil
	}
	return p, len(p.runs) - 1
}

func (a *Archive) storePack(group stripe.Group, p *pack) {
	defer close(p.stored)
	b := &blob{id: stripe.NewBlob(group, time.Now())}
	p.extents, p.err = a.place(context.Background(), b, p.data, p.runs)
	a.release(b, p.extents)
}
