// Package admission decides which of a gateway's requests are worked on, so that those still finish in time when
// there are too many.
//
// Each request has an allowance: the time that the cluster may take over one of its kind and size. Time spent waiting
// for its client does not count. Behind a bottleneck, requests take longer in proportion to the number under way, whether it
// is a disk, a processor, a link or memory. So the limit is that number, divided by the share of their allowances that
// recent requests used. While they use less than all, it stays ahead of the load, however high that is. Requests that
// stall on one sick peer raise both figures, and take no room from the rest.
//
// A request over the limit waits for a moment, and is then refused. Its size makes no difference, so every kind keeps
// its share. A free place goes to the access key that has least work under way, and a key with under two thirds of an even
// share does not wait at all.
package admission

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// ErrOverloaded refuses a request that found no place in time.
var ErrOverloaded = errors.New("the archive has more requests than it can serve in time")

const (
	// Under lasting overload every request that is admitted has waited about this long, so it is short.
	patience       = 150 * time.Millisecond
	sequelPatience = 800 * time.Millisecond

	limitMemory  = 500 * time.Millisecond
	statusMemory = 2 * time.Second
	mostOverdue  = 20               // allowances that one request can count for
	heaviestWork = 10 * time.Second // a longer transfer does not hold more at any one moment
)

// Request is what a Gate needs to know of one.
type Request struct {
	Key       string
	Allowance time.Duration
	Sequel    bool // it continues work that was admitted before, and goes ahead of its key's other requests
}

// Gate is one gateway's limit and queue.
type Gate struct {
	floor func() int

	mu       sync.Mutex
	admitted map[*Ticket]bool
	keys     map[string]*key
	queued   int
	work     time.Duration // of all keys
	room     ratio         // over finished requests: the number under way when each began, to the share of its allowance that it used
	refusing ratio         // refusals to requests
	refused  int64
}

// ratio is of two sums whose terms fade, losing two thirds of their weight in each span of memory.
type ratio struct {
	memory      time.Duration
	over, under float64
	at          time.Time
}

func (r *ratio) add(over, under float64) {
	now := time.Now()
	fade := math.Exp(-float64(now.Sub(r.at)) / float64(r.memory))
	r.over, r.under, r.at = fade*r.over+over, fade*r.under+under, now
}

// key is one access key's part. It exists while it has any request.
type key struct {
	work  time.Duration // the weights of those under way
	queue []*Ticket     // sequels first, and otherwise in order of arrival
}

// Ticket is one request's place.
type Ticket struct {
	Request
	gate    *Gate
	given   chan struct{}
	since   time.Time
	beside  int
	away    atomic.Bool  // it is waiting for its client
	excused atomic.Int64 // nanoseconds for which it has
}

// New returns a gate whose limit never falls under floor.
func New(floor func() int) *Gate {
	return &Gate{
		floor: floor, admitted: make(map[*Ticket]bool), keys: make(map[string]*key),
		room: ratio{memory: limitMemory}, refusing: ratio{memory: statusMemory},
	}
}

// Enter waits for a place, which lasts until Leave.
func (g *Gate) Enter(ctx context.Context, r Request) (*Ticket, error) {
	t := &Ticket{Request: r, gate: g, given: make(chan struct{})}
	if g.arrive(t) {
		return t, nil
	}
	wait := patience
	if r.Sequel {
		wait = sequelPatience
	}
	select {
	case <-t.given:
	case <-ctx.Done():
	case <-time.After(wait):
	}

	g.mu.Lock()
	defer g.mu.Unlock()
	if g.admitted[t] {
		return t, nil
	}
	g.dequeue(t)
	g.forgetIfIdle(t.Key)
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	g.refused++
	g.refusing.add(1, 1)
	return nil, ErrOverloaded
}

// arrive admits a request or queues it. The limit follows from requests that have finished, so it says nothing of
// a sudden crowd, or of one whose clients stall. Such a crowd is let in until one of them is seen to be held up.
func (g *Gate) arrive(t *Ticket) (admitted bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.keys[t.Key] == nil {
		g.keys[t.Key] = new(key)
	}
	k := g.keys[t.Key]
	modest := len(k.queue) == 0 && k.work < g.work/time.Duration(len(g.keys))*2/3
	if modest || g.queued == 0 && (len(g.admitted) < g.limit() || !g.anyHeldUp()) {
		g.admit(t)
		return true
	}
	at := slices.IndexFunc(k.queue, func(other *Ticket) bool { return t.Sequel && !other.Sequel })
	if at < 0 {
		at = len(k.queue)
	}
	k.queue = slices.Insert(k.queue, at, t)
	g.queued++
	return false
}

func (g *Gate) limit() int {
	const little = 1e-3 // keeps it finite
	return max(g.floor(), int(g.room.over/(g.room.under+little)))
}

func (g *Gate) anyHeldUp() bool {
	now := time.Now()
	for t := range g.admitted {
		if !t.away.Load() && t.used(now) > 0.5 {
			return true
		}
	}
	return false
}

func (g *Gate) admit(t *Ticket) {
	g.admitted[t] = true
	g.refusing.add(0, 1)
	g.charge(t, t.weight())
	t.since, t.beside = time.Now(), len(g.admitted)
	close(t.given)
}

func (g *Gate) charge(t *Ticket, work time.Duration) {
	g.work += work
	g.keys[t.Key].work += work
}

func (g *Gate) dequeue(t *Ticket) {
	k := g.keys[t.Key]
	at := slices.Index(k.queue, t)
	k.queue = slices.Delete(k.queue, at, at+1)
	g.queued--
}

func (g *Gate) forgetIfIdle(name string) {
	if k := g.keys[name]; k.work == 0 && len(k.queue) == 0 {
		delete(g.keys, name)
	}
}

// fill gives out the free places.
func (g *Gate) fill() {
	for limit := g.limit(); g.queued > 0 && len(g.admitted) < limit; {
		var next *key
		for _, k := range g.keys {
			if len(k.queue) > 0 && (next == nil || k.work < next.work) {
				next = k
			}
		}
		t := next.queue[0]
		g.dequeue(t)
		g.admit(t)
	}
}

// State is a gate at one moment.
type State struct {
	Limit, Admitted int
	Refused         int64   // since it was made
	Refusing        float32 // the share of the last seconds' requests
}

// State is for metrics and the status.
func (g *Gate) State() State {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.refusing.add(0, 0)
	return State{
		Limit: g.limit(), Admitted: len(g.admitted), Refused: g.refused, Refusing: float32(g.refusing.over / max(g.refusing.under, 1)),
	}
}

func (t *Ticket) weight() time.Duration { return min(t.Allowance, heaviestWork) }

func (t *Ticket) used(now time.Time) float64 {
	return float64(now.Sub(t.since)-time.Duration(t.excused.Load())) / float64(t.Allowance)
}

// Allow sets the allowance of a request whose size has become known. After Leave it does nothing.
func (t *Ticket) Allow(allowance time.Duration) {
	g := t.gate
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.admitted[t] {
		before := t.weight()
		t.Allowance = allowance
		g.charge(t, t.weight()-before)
	}
}

// AwaitClient stops the allowance from being used up until resume is called.
func (t *Ticket) AwaitClient() (resume func()) {
	start := time.Now()
	t.away.Store(true)
	return func() {
		t.excused.Add(int64(time.Since(start)))
		t.away.Store(false)
	}
}

// Leave ends the request, whatever its outcome.
func (t *Ticket) Leave() {
	g := t.gate
	g.mu.Lock()
	defer g.mu.Unlock()
	g.room.add(float64(t.beside), min(t.used(time.Now()), mostOverdue))
	delete(g.admitted, t)
	g.charge(t, -t.weight())
	g.forgetIfIdle(t.Key)
	g.fill()
}
