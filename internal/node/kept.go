package node

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/base/buffer"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/stripeio/gather"
)

// keptFor outlasts an election and a listing, or a holder's restart.
const keptFor = 2 * time.Minute

// workMemory is for batches. While they leave room, it keeps what a worker has made from other sites' pieces and could not deliver,
// because the healer or a holder went away. Polls name those stripes, so that any leader sends them here again, and they need not
// cross twice. They are then tested as if they had just come.
type workMemory struct {
	memory *buffer.Budget

	mu      sync.Mutex
	stripes []keptStripe // the oldest first
	batches int          // that wait for memory
}

type keptStripe struct {
	gather.Fetched
	volume  volume.ID
	entry   stripe.Entry
	wanted  code.Set
	until   time.Time
	release func()
}

// keep copies a stripe's fragments, if there is room.
func (k *workMemory) keep(v volume.ID, entry stripe.Entry, wanted code.Set, f gather.Fetched) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.batches > 0 || len(k.stripes) >= protocol.MaxKept {
		return
	}
	if release, fits := k.memory.TryTake(len(f.Out)); fits {
		f.Out = slices.Clone(f.Out)
		k.stripes = append(k.stripes, keptStripe{f, v, entry, wanted, time.Now().Add(keptFor), release})
	}
}

// drop needs the mutex.
func (k *workMemory) drop(needless func(keptStripe) bool) {
	k.stripes = slices.DeleteFunc(k.stripes, func(s keptStripe) bool {
		if !needless(s) {
			return false
		}
		s.release()
		return true
	})
}

// handOver gives what is kept of a batch's stripes, by their places in it. Some of the holders may have been served since.
func (k *workMemory) handOver(v volume.ID, stripes []stripe.Entry, wanted code.Set) map[int]gather.Fetched {
	k.mu.Lock()
	defer k.mu.Unlock()
	if len(k.stripes) == 0 {
		return nil
	}
	places, found := make(map[stripe.Entry]int, len(stripes)), make(map[int]gather.Fetched)
	for i, s := range stripes {
		places[s] = i
	}
	k.drop(func(s keptStripe) bool {
		i, asked := places[s.entry]
		if asked = asked && s.volume == v; asked && wanted.Minus(s.wanted).Empty() {
			rows, out := buffer.Rows(s.Out, s.wanted.Len()), s.Out[:0]
			for row, position := range slices.Collect(s.wanted.All()) {
				if wanted.Has(position) {
					out = append(out, rows[row]...)
				}
			}
			s.Out = out
			found[i] = s.Fetched
		}
		return asked
	})
	return found
}

// Take waits for a batch's memory.
func (k *workMemory) Take(ctx context.Context, bytes int) (release func(), _ error) {
	if release, fits := k.memory.TryTake(bytes); fits {
		return release, nil
	}
	k.mu.Lock()
	k.batches++
	k.drop(func(keptStripe) bool { return true })
	k.mu.Unlock()
	defer func() {
		k.mu.Lock()
		defer k.mu.Unlock()
		k.batches--
	}()
	return k.memory.Take(ctx, bytes)
}

// kept lists the stripes. It also drops what has been kept for long enough.
func (k *workMemory) kept() (ids []stripe.ID, bytes int64) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.drop(func(s keptStripe) bool { return time.Now().After(s.until) })
	for _, s := range k.stripes {
		ids, bytes = append(ids, s.entry.ID), bytes+int64(len(s.Out))
	}
	return ids, bytes
}
