package object

import (
	"context"
	"sync"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

// tables keeps the tags of extents that were read of late. They lie on one disk, which every range of a popular image
// would otherwise ask. Nothing here is trusted: a wrong tag matches no block.
type tables struct {
	mu   sync.Mutex
	room int
	kept map[stripe.Extent]*table
}

type table struct {
	read chan struct{}
	tags []byte // valid once it is read, and nil if that failed
}

func tableWeight(e stripe.Extent) int {
	_, size := e.Tags()
	return size + size/8 + 2*blockOverhead
}

// get gives an extent's tags, which it reads unless they are kept or on their way.
func (t *tables) get(ctx context.Context, e stripe.Extent, read func() []byte) []byte {
	for range 2 { // the reader that is waited for may go away
		found, mine := t.claim(e)
		if mine {
			found.tags = read()
			if found.tags == nil {
				t.forget(e)
			}
			close(found.read)
			return found.tags
		}
		select {
		case <-found.read:
		case <-ctx.Done():
			return nil
		}
		if found.tags != nil {
			return found.tags
		}
	}
	return read()
}

// claim makes room by dropping tables at random.
func (t *tables) claim(e stripe.Extent) (_ *table, mine bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if found := t.kept[e]; found != nil {
		return found, false
	}
	t.room -= tableWeight(e)
	for other := range t.kept {
		if t.room >= 0 {
			break
		}
		t.room += tableWeight(other)
		delete(t.kept, other)
	}
	t.kept[e] = &table{read: make(chan struct{})}
	return t.kept[e], true
}

func (t *tables) forget(e stripe.Extent) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.kept[e] != nil {
		t.room += tableWeight(e)
		delete(t.kept, e)
	}
}
