package object

import (
	"bytes"
	"context"
	"sync"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/base/buffer"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/gateway/admission"
	"github.com/regrow-archive/regrow/internal/stripeio/gather"
)

// This file reads what 0.1.1 stored, whose MACs lie in a table in front of each extent.

func (a *Archive) byMACTable(ctx context.Context, v *volume.Volume, b blocks, d gather.Distrust) (decoded, error) {
	offset, _ := b.framed()
	got, macs, err := a.withMACTable(ctx, v, b, d)
	if err == nil {
		err = b.Framing.Check(b.Stripe, offset, got.data)
	}
	switch {
	case err != nil:
	case macs == nil:
		err = errNoMACs
	case !a.vouches(b, got.data, macs):
		a.tables.forget(b.Extent)
		err = errWrongMAC
	}
	return got, err
}

// withMACTable gives blocks, and all the MACs of their extent, or nil if those cannot be read.
func (a *Archive) withMACTable(ctx context.Context, v *volume.Volume, b blocks, d gather.Distrust) (got decoded, macs []byte, err error) {
	offset, length := b.framed()
	at, size := b.MACTable()
	if v.Shape.Whole() || b.first == 0 { // one access brings both
		if got, err = a.decode(ctx, v, b.Extent, at, offset+length-at, d); err == nil {
			macs, got.data = got.data[:size], got.data[offset-at:]
		}
		return got, macs, err
	}
	macsFrom := make(chan code.Set, 1) // a read that others wait for may outlast this one
	// Admission judges a read by the disks of its blocks. If it turned reads away from the MACs' disk, no MACs would come to relieve that.
	read := func(unwatched context.Context) []byte {
		unwatched, cancel := context.WithTimeout(unwatched, a.stripeLimit())
		defer cancel()
		table, err := a.decode(unwatched, v, b.Extent, at, size, d)
		defer buffer.Put(table.memory)
		macsFrom <- table.asked
		if err != nil {
			return nil
		}
		return bytes.Clone(table.data)
	}
	shared := a.tables
	if d != (gather.Distrust{}) {
		shared = &tables{kept: make(map[stripe.Extent]*table)} // with nobody
	}
	found := shared.claim(ctx, b.Extent, read)
	defer shared.leave(b.Extent, found)
	got, err = a.decode(ctx, v, b.Extent, offset, length, d)
	if err != nil {
		return got, nil, err
	}
	macs = found.await(ctx)
	select {
	case asked := <-macsFrom:
		got.asked = got.asked.Union(asked)
	default:
	}
	return got, macs, err
}

// tables keeps the MACs of extents that were read of late. They lie on one disk, which every range of a popular image
// would otherwise ask. Nothing here is trusted: a wrong MAC matches no block.
type tables struct {
	mu   sync.Mutex
	room int
	kept map[stripe.Extent]*table
}

type table struct {
	read chan struct{}
	macs []byte // valid once it is read, and nil if that failed

	waiters int
	cancel  func()
}

func tableWeight(e stripe.Extent) int {
	_, size := e.MACTable()
	return size + size/8 + 2*blockOverhead
}

// await gives the MACs to a read that has its blocks, or nil.
func (t *table) await(ctx context.Context) []byte {
	select {
	case <-t.read:
		return t.macs
	default:
		admission.Served(ctx)
	}
	select {
	case <-t.read:
		return t.macs
	case <-ctx.Done():
		return nil
	}
}

// leave ends a read that nobody waits for any more, and forgets one that has failed.
func (t *tables) leave(e stripe.Extent, found *table) {
	t.mu.Lock()
	defer t.mu.Unlock()
	found.waiters--
	select {
	case <-found.read:
		if found.macs != nil {
			return
		}
	default:
		if found.waiters > 0 {
			return
		}
		found.cancel()
	}
	if t.kept[e] == found {
		t.room += tableWeight(e)
		delete(t.kept, e)
	}
}

// claim begins to read an extent's MACs, unless they are kept or on their way. That read goes on until all who claimed it leave.
// In overload most readers are given up, and if it ended with the one that began it, the MACs would never come.
// Room is made by dropping tables at random.
func (t *tables) claim(ctx context.Context, e stripe.Extent, read func(context.Context) []byte) *table {
	t.mu.Lock()
	defer t.mu.Unlock()
	if found := t.kept[e]; found != nil {
		found.waiters++
		return found
	}
	t.room -= tableWeight(e)
	for other := range t.kept {
		if t.room >= 0 {
			break
		}
		t.room += tableWeight(other)
		delete(t.kept, other)
	}
	ctx, cancel := context.WithCancel(admission.Shared(ctx))
	found := &table{read: make(chan struct{}), waiters: 1, cancel: cancel}
	t.kept[e] = found
	go func() {
		defer cancel()
		found.macs = read(ctx)
		close(found.read)
	}()
	return found
}

func (t *tables) forget(e stripe.Extent) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.kept[e] != nil {
		t.room += tableWeight(e)
		delete(t.kept, e)
	}
}
