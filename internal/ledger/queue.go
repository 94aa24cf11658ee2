package ledger

import (
	"slices"
	"sync"
	"time"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/ledger/consensus"
	"github.com/regrow-archive/regrow/internal/ledger/kv"
)

const (
	// What may wait for an answer, in the queue or in the log. A ledger that is slow admits fewer: see pace.Intake.
	mostCalls     = 8192
	mostCallBytes = 64 << 20

	batchBytes = 512 << 10 // of commands. One that is larger has a batch to itself

	// patience is how long a call waits for a log to go into, and then for its entry.
	patience = 10 * time.Second
	// etcd loses proposals when its leader changes. Probes can safely have another.
	askAgainAfter = 250 * time.Millisecond
)

// call is a command that waits for its result.
type call struct {
	command   []byte
	abandoned <-chan struct{}
	result    chan kv.Result
	queued    time.Time
	ticket    pace.Ticket
}

// barrier is shared by the probes that began between two batches. The second releases it when it is applied, as does any later one.
type barrier struct {
	batch uint64
	began time.Time
	err   error
	done  chan struct{}
}

// batch is what goes into one proposal.
type batch struct {
	number   uint64
	calls    []*call
	taken    time.Time
	proposal consensus.Nonce
	epoch    consensus.Epoch
}

// queue follows each call from its admission to its answer.
type queue struct {
	work signal

	mu        sync.Mutex
	waiting   []*call
	barriers  []*barrier
	proposed  []*batch
	calls     pace.Intake // admitted and not answered
	bytes     int         // of those
	batches   uint64
	lastTaken time.Time
}

func newQueue() *queue { return &queue{work: newSignal()} }

func (q *queue) size() int { return q.calls.Calls() }

func (q *queue) admit(c *call) error {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.size() >= mostCalls || q.bytes+len(c.command) > mostCallBytes {
		return ErrBusy
	}
	ticket, admitted := q.calls.Enter()
	if !admitted {
		return ErrBusy
	}
	c.queued, c.ticket = time.Now(), ticket
	q.waiting, q.bytes = append(q.waiting, c), q.bytes+len(c.command)
	q.work.raise()
	return nil
}

func (q *queue) barrier() *barrier {
	q.mu.Lock()
	defer q.mu.Unlock()
	if !q.hasNewBarrier() {
		q.barriers = append(q.barriers, &barrier{batch: q.batches + 1, began: time.Now(), done: make(chan struct{})})
		q.work.raise()
	}
	return q.barriers[len(q.barriers)-1]
}

func (q *queue) hasNewBarrier() bool {
	return len(q.barriers) > 0 && q.barriers[len(q.barriers)-1].batch > q.batches
}

// take gives the next batch, or nil if none is needed.
func (q *queue) take() *batch {
	q.mu.Lock()
	defer q.mu.Unlock()
	var calls []*call
	for bytes := 0; len(q.waiting) > 0; q.waiting[0], q.waiting = nil, q.waiting[1:] {
		c := q.waiting[0]
		if closed(c.abandoned) {
			q.answer(c, kv.Result{Err: ErrNotReady})
			continue
		}
		bytes += len(c.command)
		if bytes > batchBytes && len(calls) > 0 {
			break
		}
		calls = append(calls, c)
	}
	probesAreLate := len(q.barriers) > 0 && time.Since(q.lastTaken) >= askAgainAfter
	if len(calls) == 0 && !q.hasNewBarrier() && !probesAreLate {
		return nil
	}
	q.batches, q.lastTaken = q.batches+1, time.Now()
	return &batch{number: q.batches, calls: calls, taken: q.lastTaken}
}

// await must be called before the proposal is put.
func (q *queue) await(b *batch, p consensus.Proposal) {
	q.mu.Lock()
	defer q.mu.Unlock()
	b.proposal, b.epoch = p.ID, p.Epoch
	q.proposed = append(q.proposed, b)
}

// applied answers the calls in an entry. Those that were proposed in an earlier epoch can no longer apply, and queue again.
func (q *queue) applied(e consensus.Entry, results []kv.Result) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.proposed = slices.DeleteFunc(q.proposed, func(b *batch) bool {
		switch {
		case b.epoch < e.Epoch:
			q.waiting = append(q.waiting, b.calls...)
			q.work.raise()
		case b.epoch == e.Epoch && b.proposal == e.Event.Proposal:
			for i, c := range b.calls {
				q.answer(c, results[i])
			}
			q.release(nil, func(waiting *barrier) bool { return waiting.batch <= b.number })
		default:
			return false
		}
		return true
	})
}

// expire gives up on all that has waited since before a time.
func (q *queue) expire(before time.Time) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.release(ErrNotReady, func(b *barrier) bool { return b.began.Before(before) })
	q.waiting = slices.DeleteFunc(q.waiting, func(c *call) bool {
		late := c.queued.Before(before) || closed(c.abandoned)
		if late {
			q.answer(c, kv.Result{Err: ErrNotReady})
		}
		return late
	})
	q.proposed = slices.DeleteFunc(q.proposed, func(b *batch) bool {
		if !b.taken.Before(before) {
			return false
		}
		for _, c := range b.calls {
			q.answer(c, kv.Result{Err: ErrUnknown})
		}
		return true
	})
}

func (q *queue) answer(c *call, r kv.Result) {
	q.calls.Leave(c.ticket)
	q.bytes -= len(c.command)
	c.result <- r
}

func (q *queue) release(err error, due func(*barrier) bool) {
	for len(q.barriers) > 0 && due(q.barriers[0]) {
		q.barriers[0].err = err
		close(q.barriers[0].done)
		q.barriers = q.barriers[1:]
	}
}
