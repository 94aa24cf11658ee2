package ledger

import (
	"context"
	"sync"
	"time"

	"github.com/regrow-archive/regrow/internal/ledger/consensus"
)

// round is shared by the reads that began between two polls.
type round struct {
	began  time.Time
	poll   uint64 // zero until it is sent
	stable uint64 // the entry that they must see. Zero until the poll is answered
	err    error
	done   chan struct{}
}

// reads holds linearizable reads until the store has all that they must see. It does no I/O.
type reads struct {
	work signal

	mu      sync.Mutex
	rounds  []*round // the oldest first
	applied uint64
}

func (r *reads) join() *round {
	r.mu.Lock()
	defer r.mu.Unlock()
	if n := len(r.rounds); n == 0 || r.rounds[n-1].poll != 0 {
		r.rounds = append(r.rounds, &round{began: time.Now(), done: make(chan struct{})})
		r.work.raise()
	}
	return r.rounds[len(r.rounds)-1]
}

// send closes the last round to more reads. It must be called before the poll leaves.
func (r *reads) send(poll uint64) *round {
	r.mu.Lock()
	defer r.mu.Unlock()
	n := len(r.rounds)
	if n == 0 || r.rounds[n-1].poll != 0 {
		return nil
	}
	r.rounds[n-1].poll = poll
	return r.rounds[n-1]
}

func (r *reads) answered(s consensus.Status) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, waiting := range r.rounds {
		if waiting.poll == 0 || waiting.poll > s.Polled {
			break
		} else if waiting.stable == 0 {
			waiting.stable = s.Stable.Index
		}
	}
	r.end(nil, r.served)
}

func (r *reads) reached(applied uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.applied = applied
	r.end(nil, r.served)
}

func (r *reads) expire(before time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.end(ErrNotReady, func(waiting *round) bool { return waiting.began.Before(before) })
}

func (r *reads) served(waiting *round) bool {
	return waiting.stable != 0 && waiting.stable <= r.applied
}

func (r *reads) end(err error, due func(*round) bool) {
	for ; len(r.rounds) > 0 && due(r.rounds[0]); r.rounds = r.rounds[1:] {
		r.rounds[0].err = err
		close(r.rounds[0].done)
	}
}

// poll sends the next one as soon as the last is over, or else after batchEvery.
func (l *Ledger) poll(ctx context.Context) error {
	for {
		select {
		case <-l.reads.work:
		case <-ctx.Done():
			return nil
		}
		sent := make(chan *round, 1)
		if err := l.ask(ctx, func(d *driver) error { sent <- l.reads.send(d.machine.Poll()); return nil }); err != nil {
			return err
		}
		if last := <-sent; last != nil {
			select {
			case <-last.done:
			case <-time.After(batchEvery):
			}
		}
	}
}
