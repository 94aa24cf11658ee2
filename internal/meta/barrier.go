package meta

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

const (
	roundsPerTrip = 16                    // a read waits for at most this share of a round before its own begins
	shortTrip     = 16 * time.Millisecond // below it, waiting for two rounds is cheaper than syncing five logs
	roundTimeout  = 3 * time.Second       // with the two above, this bounds the rounds under way
)

// barrier makes a local read linearizable: wait returns once the member has applied everything that was
// committed before the call. Reads that arrive together share a round.
//
// etcd runs one ReadIndex round at a time, so a read that just misses one waits for two. When one is under
// way, the barrier commits an empty entry instead, for those overlap freely.
type barrier struct {
	readIndex, commit func(context.Context) error

	reading atomic.Bool
	trip    atomic.Int64  // the shortest recent ReadIndex round: the network's share, without the queueing
	passed  atomic.Uint64 // counts the rounds that have succeeded
	wake    chan struct{}

	mu   sync.Mutex
	next *round // the round that has waiters and has not begun
}

type round struct {
	done chan struct{}
	err  error
}

func (r *round) over() bool {
	select {
	case <-r.done:
		return true
	default:
		return false
	}
}

func newBarrier(ctx context.Context, readIndex, commit func(context.Context) error) *barrier {
	b := &barrier{readIndex: readIndex, commit: commit, wake: make(chan struct{}, 1)}
	go b.run(ctx)
	return b
}

// join gives a round that has yet to begin.
func (b *barrier) join() *round {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.next == nil {
		b.next = &round{done: make(chan struct{})}
		b.wake <- struct{}{}
	}
	return b.next
}

func (b *barrier) wait(ctx context.Context) error {
	r := b.join()
	select {
	case <-r.done:
		return r.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (b *barrier) run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-b.wake:
		}
		b.mu.Lock()
		r := b.next
		b.next = nil
		b.mu.Unlock()
		go b.play(ctx, r)
		gap := roundTimeout
		if trip := time.Duration(b.trip.Load()); trip >= shortTrip {
			gap = trip / roundsPerTrip
		}
		select {
		case <-r.done:
		case <-time.After(gap):
		}
	}
}

func (b *barrier) play(ctx context.Context, r *round) {
	defer func() {
		if r.err == nil {
			b.passed.Add(1)
		}
		close(r.done)
	}()
	ctx, cancel := context.WithTimeout(ctx, roundTimeout)
	defer cancel()
	if !b.reading.CompareAndSwap(false, true) {
		r.err = b.commit(ctx)
		return
	}
	defer b.reading.Store(false)
	began := time.Now()
	r.err = b.readIndex(ctx)
	if r.err == nil {
		took := time.Since(began)
		if last := time.Duration(b.trip.Load()); last > 0 {
			took = min(took, last+time.Millisecond)
		}
		b.trip.Store(int64(took))
	}
}
