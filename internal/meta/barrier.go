package meta

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

const (
	roundsPerTrip = 16 // a read waits for at most this share of a round before its own begins
	minRoundGap   = 2 * time.Millisecond
	maxRoundGap   = 50 * time.Millisecond
	roundTimeout  = 3 * time.Second // with minRoundGap, this bounds the rounds under way
)

// barrier makes a local read linearizable: wait returns once the member has applied everything that was
// committed before the call. Reads that arrive together share a round.
//
// etcd runs one ReadIndex round at a time, so a read that just misses one waits for two. When one is under
// way, the barrier commits an empty entry instead, for those overlap freely.
type barrier struct {
	readIndex, commit func(context.Context) error

	reading atomic.Bool
	gap     atomic.Int64
	wake    chan struct{}

	mu   sync.Mutex
	next *round // the round that has waiters and has not begun
}

type round struct {
	done chan struct{}
	err  error
}

func newBarrier(ctx context.Context, readIndex, commit func(context.Context) error) *barrier {
	b := &barrier{readIndex: readIndex, commit: commit, wake: make(chan struct{}, 1)}
	b.gap.Store(int64(minRoundGap))
	go b.run(ctx)
	return b
}

func (b *barrier) wait(ctx context.Context) error {
	b.mu.Lock()
	if b.next == nil {
		b.next = &round{done: make(chan struct{})}
		b.wake <- struct{}{}
	}
	r := b.next
	b.mu.Unlock()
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
		select {
		case <-r.done:
		case <-time.After(time.Duration(b.gap.Load())):
		}
	}
}

func (b *barrier) play(ctx context.Context, r *round) {
	defer close(r.done)
	ctx, cancel := context.WithTimeout(ctx, roundTimeout)
	defer cancel()
	if !b.reading.CompareAndSwap(false, true) {
		r.err = b.commit(ctx)
		return
	}
	defer b.reading.Store(false)
	began := time.Now()
	if r.err = b.readIndex(ctx); r.err == nil {
		b.gap.Store(int64(min(max(time.Since(began)/roundsPerTrip, minRoundGap), maxRoundGap)))
	}
}
