package object

import (
	"context"
	"sync"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/gateway/admission"
)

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
	_, size := e.MACs()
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
