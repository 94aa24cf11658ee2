// Package queue shares one disk's time between clients and background work.
//
// A client's call goes to the disk at once. Background work takes turns, one at a time, so that a
// disk that seeks can stream: a turn is a long run of one file, moved in slices. A slice begins
// only while the disk has no other call, so a client waits for one slice at most.
//
// Turns go to repair, the least margin first, then to recoding, and then to upkeep. Nobody starves:
// each kind keeps a small share of the time, however much comes before it.
//
// Everything is counted in the time that the disk is seen to take. So the queue needs no model of
// the disk and no setting, and on a fast disk its waits shrink to nothing.
package queue

import (
	"cmp"
	"context"
	"errors"
	"math"
	"math/bits"
	"slices"
	"sync"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/disktime"
	"github.com/regrow-archive/regrow/internal/rpc/pace"
)

// Class says whose work this is.
type Class uint8

// The classes, in the order in which they are served.
const (
	Client Class = iota
	Repair
	Recode
	Upkeep // the scrub, and giving space back
	classes
)

// Priority is a turn's place in the queue.
type Priority struct {
	Class  Class
	Margin int // the least goes first
}

// Install is for writing what repair has made. It comes before all reading, since it frees memory.
var Install = Priority{Repair, math.MinInt}

// SliceBytes is the most that a turn should move before it lets clients in.
const SliceBytes = disktime.SliceBytes

const (
	// A slice lets clients go first for at most this many times as long as the last slice took.
	yieldFactor  = 9
	longestYield = 100 * time.Millisecond

	usualTurn   = 100 * time.Millisecond // taken for a class that has had none yet
	owedTurn    = 200 * time.Millisecond // a class that was passed over has this long, about one run, before it gives way again
	longestTurn = 5 * time.Second        // that counts towards being passed over

	// On a disk that seeks, upkeep leaves a shorter gap in repair alone. It would draw the arm away just before the next run.
	repairLull = time.Second

	maxCalls = 1024 // each may block a thread

	// A call that ends sooner than this may have been served from memory, and says nothing of the disk.
	leastAccess = time.Millisecond
	// A read is slow if it takes longer than this, and than slowPerByte for each byte, which is 500 MB a second.
	slowRead    = 2 * time.Millisecond
	slowPerByte = 2 * time.Nanosecond
	// A call that is older than this is stuck, even if others end.
	stuckAfter = time.Minute
)

// passedOver is how many times as long as its last turn a class may wait for others: 5% and 1% of the time.
var passedOver = [classes]time.Duration{Recode: 19, Upkeep: 99}

// ErrBusy refuses a call because the disk has too many under way.
var ErrBusy = errors.New("too many calls are waiting for the disk")

// Queue stands in front of one disk.
type Queue struct {
	limit *pace.Gate

	mu        sync.Mutex
	calls     []*call       // under way, the oldest first
	idle      chan struct{} // if not nil, is closed when the last of those ends
	holder    *Turn
	waiting   []*Turn
	lastTurn  [classes]time.Duration
	lastSlice time.Duration
	spent     [classes]time.Duration
	slowReads uint16            // a bit for each of the last reads in turns
	rates     [32]float64       // in bytes a second, of the last long ones that had the disk to themselves
	crowded   bool              // the last slice began behind another call
	repairAt  time.Time         // when repair last had the turn
	latencies [15]time.Duration // of the last calls outside turns that moved any bytes
	chargedAt time.Time
	workedAt  time.Time // when a call last ended that had been to the disk
}

type call struct {
	class Class
	began time.Time
}

// New returns a queue that also keeps the disk to rate bytes a second, unless that is zero.
func New(rate int64) *Queue { return &Queue{limit: pace.NewGate(rate)} }

// Do makes a call that moves about so many bytes, without waiting for a turn.
func (q *Queue) Do(ctx context.Context, class Class, bytes int, f func() error) error {
	if bytes > 0 {
		if err := q.limit.Wait(ctx, pace.Foreground, bytes); err != nil {
			return err
		}
	}
	q.mu.Lock()
	if len(q.calls) >= maxCalls {
		q.mu.Unlock()
		return ErrBusy
	}
	c := q.begin(class)
	q.mu.Unlock()
	defer func() {
		if took := q.end(c); bytes > 0 {
			q.mu.Lock()
			defer q.mu.Unlock()
			copy(q.latencies[1:], q.latencies[:])
			q.latencies[0] = took
		}
	}()
	return f()
}

func (q *Queue) begin(class Class) *call {
	c := &call{class, q.charge()}
	q.calls = append(q.calls, c)
	return c
}

func (q *Queue) end(c *call) (took time.Duration) {
	q.mu.Lock()
	defer q.mu.Unlock()
	now := q.charge()
	if took = now.Sub(c.began); took >= leastAccess {
		q.workedAt = now
	}
	q.calls = slices.DeleteFunc(q.calls, func(other *call) bool { return other == c })
	if len(q.calls) == 0 && q.idle != nil {
		close(q.idle)
		q.idle = nil
	}
	return took
}

// charge gives the time since the last charge to the oldest call, which is the one that the disk is serving.
func (q *Queue) charge() (now time.Time) {
	now = time.Now()
	if len(q.calls) > 0 {
		q.spent[q.calls[0].class] += now.Sub(q.chargedAt)
	}
	q.chargedAt = now
	return now
}

// State is what the queue has seen of its disk.
type State struct {
	Spent   [classes]time.Duration // by class, since the start
	Stalled time.Duration          // for which there has been a call under way, and none has ended
	Seeks   bool                   // most of the last reads in turns were slow; a vote, since a starved process sees a few slow ones on any disk
	Latency time.Duration          // the median of the last calls outside turns, waits at the disk included
	Rate    float64                // the median bytes a second of the last long reads in turns, or zero
	Idle    time.Duration          // for which there has been none, and none has been to the disk
}

// State never waits for the disk.
func (q *Queue) State() State {
	q.mu.Lock()
	defer q.mu.Unlock()
	now := q.charge()
	latencies := q.latencies
	slices.Sort(latencies[:])
	rates := q.rates
	slices.Sort(rates[:])
	s := State{Spent: q.spent, Rate: rates[len(rates)/2], Seeks: q.seeks(), Latency: latencies[len(latencies)/2]}
	if len(q.calls) == 0 {
		s.Idle = now.Sub(q.workedAt)
	} else {
		oldest := now.Sub(q.calls[0].began)
		s.Stalled = max(min(oldest, now.Sub(q.workedAt)), oldest-stuckAfter)
	}
	return s
}

func (q *Queue) seeks() bool { return bits.OnesCount16(q.slowReads) >= 8 }

// NoteRead tells the queue how long the read of a slice took.
func (q *Queue) NoteRead(bytes int, took time.Duration) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.slowReads <<= 1; took > max(slowRead, time.Duration(bytes)*slowPerByte) {
		q.slowReads++
	}
	if bytes >= SliceBytes/2 && took > 0 && !q.crowded {
		copy(q.rates[1:], q.rates[:])
		q.rates[0] = float64(bytes) / took.Seconds()
	}
}

// A Turn is the right to use the disk for background work.
type Turn struct {
	q        *Queue
	ctx      context.Context
	priority Priority
	since    time.Time // it has waited, or been held
	kept     bool      // it is not broken off: see Keep
	owed     bool      // it was given so that its class would not starve
	given    chan struct{}
}

// Take waits for a turn, which lasts until End.
func (q *Queue) Take(ctx context.Context, p Priority) (*Turn, error) {
	t := &Turn{q: q, ctx: ctx, priority: p}
	return t, t.wait()
}

// wait gives the turn up if it is held, and queues for it.
func (t *Turn) wait() error {
	q := t.q
	q.mu.Lock()
	q.release(t)
	t.since, t.given = time.Now(), make(chan struct{})
	q.waiting = append(q.waiting, t)
	q.give()
	q.mu.Unlock()
	for {
		select {
		case <-t.given:
			return nil
		case <-t.ctx.Done():
			t.End()
			return t.ctx.Err()
		case <-time.After(repairLull):
			q.mu.Lock()
			q.give()
			q.mu.Unlock()
		}
	}
}

// Keep stops an earlier class from breaking the turn off. It is for a holder of something that the next turn may wait for.
func (t *Turn) Keep() {
	t.q.mu.Lock()
	defer t.q.mu.Unlock()
	t.kept = true
}

// End lets the next turn begin. It may be called again.
func (t *Turn) End() {
	q := t.q
	q.mu.Lock()
	defer q.mu.Unlock()
	q.release(t)
	q.waiting = slices.DeleteFunc(q.waiting, func(other *Turn) bool { return other == t })
	q.give()
}

func (q *Queue) release(t *Turn) {
	if q.holder == t {
		q.holder, q.lastTurn[t.priority.Class] = nil, time.Since(t.since)
		if t.priority.Class == Repair {
			q.repairAt = time.Now()
		}
	}
}

// give hands a free turn to a class that has been passed over for too long, or else by priority.
func (q *Queue) give() {
	if q.holder != nil || len(q.waiting) == 0 {
		return
	}
	now := time.Now()
	next := slices.IndexFunc(q.waiting, func(t *Turn) bool {
		class := t.priority.Class
		return passedOver[class] > 0 && now.Sub(t.since) >= passedOver[class]*min(cmp.Or(q.lastTurn[class], usualTurn), longestTurn)
	})
	owed := next >= 0
	if !owed {
		next = slices.Index(q.waiting, slices.MinFunc(q.waiting, func(a, b *Turn) int {
			return cmp.Or(cmp.Compare(a.priority.Class, b.priority.Class), cmp.Compare(a.priority.Margin, b.priority.Margin))
		}))
	}
	t := q.waiting[next]
	if !owed && t.priority.Class == Upkeep && q.seeks() && now.Sub(q.repairAt) < repairLull {
		return
	}
	q.holder, q.waiting, t.since, t.owed = t, slices.Delete(q.waiting, next, next+1), now, owed
	close(t.given)
}

// Slice makes one call of the turn, which moves about so many bytes, once those who come first are done.
func (t *Turn) Slice(bytes int, f func() error) error {
	q := t.q
	if t.outranked() {
		if err := t.wait(); err != nil {
			return err
		}
	}
	start := time.Now()
	if err := q.limit.Wait(t.ctx, pace.Repair, bytes); err != nil {
		return err
	}
	limited := time.Since(start)
	if err := t.yield(); err != nil {
		return err
	}
	q.mu.Lock()
	q.spent[t.priority.Class] += limited
	q.crowded = len(q.calls) > 0
	c := q.begin(t.priority.Class)
	q.mu.Unlock()
	defer func() {
		took := q.end(c)
		q.mu.Lock()
		defer q.mu.Unlock()
		q.lastSlice = took
	}()
	return f()
}

// outranked says whether an earlier class is waiting. Within a class a run is never broken off.
func (t *Turn) outranked() bool {
	t.q.mu.Lock()
	defer t.q.mu.Unlock()
	if t.kept || t.owed && time.Since(t.since) < owedTurn {
		return false
	}
	return slices.ContainsFunc(t.q.waiting, func(other *Turn) bool { return other.priority.Class < t.priority.Class })
}

// yield waits until the disk has no call, but not for so long that clients would stop repair.
func (t *Turn) yield() error {
	q := t.q
	q.mu.Lock()
	if len(q.calls) == 0 {
		q.mu.Unlock()
		return t.ctx.Err()
	}
	if q.idle == nil {
		q.idle = make(chan struct{})
	}
	idle, timer := q.idle, time.NewTimer(min(yieldFactor*cmp.Or(q.lastSlice, usualTurn), longestYield))
	q.mu.Unlock()
	defer timer.Stop()
	select {
	case <-idle:
	case <-timer.C:
	case <-t.ctx.Done():
	}
	return t.ctx.Err()
}
