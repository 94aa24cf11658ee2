// Package admission decides which of a gateway's requests are worked on, so that those still finish in time when
// there are too many.
//
// Each request has an allowance: the time that the cluster may take over one of its kind and size. Time spent waiting
// for its client does not count, nor does time for which the process stood still. While it is under way it takes a place, or several if it is large. Behind a
// bottleneck, requests take longer in proportion to the places taken, whether that is a disk, a processor, a link or
// memory. So the limit is the places taken, divided by the share of their allowances that recent requests used.
// While they use less than all, it stays ahead of the load, however high that is.
// Requests that stall on one sick peer raise both figures, and take no room from the rest.
//
// A request over the limit waits for a moment. Its size makes no difference, so every kind keeps its share, and a free
// place goes to the access key that has fewest. If it gets none, it is refused only in overload, which
// begins when the last requests to finish were late. Otherwise the pile has another cause, such as
// an election or a client's sudden burst, and to refuse would turn a delay into an error. So it is let in, and there is
// room for a pile of that size until it has gone. A client that keeps a fixed number under way thus stays within it.
//
// The limit does not bound any one request's wait. A surge is let in until its first requests finish late, and those that are let in
// gather at the hottest disks. So in overload a request may be turned away later too, while that is still harmless: see Watch.
// And a pile of writes waits here, where that is free, and not at the disks: see AwaitDisks.
package admission

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/health"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

// ErrOverloaded refuses a request that found no place in time, or that a Watch gave up.
var ErrOverloaded = errors.New("the archive has more requests than it can serve in time")

const (
	// Under lasting overload every request that is admitted has waited about this long, so it is short.
	patience       = 100 * time.Millisecond
	sequelPatience = 800 * time.Millisecond

	limitMemory   = 500 * time.Millisecond
	steadyMemory  = 3 * time.Second // the same in overload, or quick requests would lift the limit before slow ones are heard of
	overrunMemory = 50 * time.Millisecond
	statusMemory  = 2 * time.Second
	lasts         = 5 * time.Second // overload after the last sign of it, and the room for a pile after its last use
	mostOwed      = 3 * lasts       // for stalls that were excused. It allows three in a row

	mostOverdue = 20 // allowances that one request can count for

	timePerByte = 100 * time.Nanosecond
	placeBytes  = 4 << 20
	mostPlaces  = 16 // a longer transfer does not do all its work at once
	floorPlaces = 4  // for each request of the floor
)

// Request is what a Gate needs to know of one.
type Request struct {
	Key       string
	Allowance time.Duration // to which time is added for its bytes
	Bytes     int64
	Sequel    bool // it continues work that was admitted before, and goes ahead of its key's other requests
}

// Gate is one gateway's limit and queue.
type Gate struct {
	// Stops, if set, are the gateway's own. To refuse requests would not shorten them.
	Stops *health.Stops

	floor func() int

	mu               sync.Mutex
	keys             map[string]*key
	underWay, queued int
	places           int // that those under way take

	// Over the requests that have finished: the places taken when each began, and the share of its allowance that it used.
	beside, used fading
	overrun      fading // those shares less one, of only the very last: it is positive if they were late

	overloadedAt, piledAt, stalledAt time.Time
	earnedAt                         time.Time // see Stalled
	pile                             int       // requests

	disks   map[topology.NodeID]*line // see watch.go
	writes  map[kind]*line
	credits map[kind]*fading
	held    []*Watch // writes that have not gone to the disks yet, the oldest first

	refusals, decisions fading
	refused             int64
}

// key is one access key's part. It exists while it has any request.
type key struct {
	places int
	queue  []*Ticket // sequels first, and otherwise in order of arrival
}

// Ticket is one request's place.
type Ticket struct {
	Request
	gate     *Gate
	given    chan struct{}
	underWay bool
	beside   int
	since    time.Time // by Gate.running: when it was admitted, and later by each wait for its client
	idle     bool      // it waits for its client now
}

// New returns a gate that always has room for floor requests, unless they are mostly large and it is overloaded.
func New(floor func() int) *Gate {
	return &Gate{
		floor: floor, keys: make(map[string]*key),
		disks: make(map[topology.NodeID]*line), writes: make(map[kind]*line), credits: make(map[kind]*fading),
		beside: fading{memory: limitMemory}, used: fading{memory: limitMemory}, overrun: fading{memory: overrunMemory},
		refusals: fading{memory: statusMemory}, decisions: fading{memory: statusMemory},
	}
}

// Enter waits for a place, which lasts until Leave.
func (g *Gate) Enter(ctx context.Context, r Request) (*Ticket, error) {
	t := &Ticket{Request: r, gate: g, given: make(chan struct{})}
	g.arrive(t)
	wait := patience
	if r.Sequel {
		wait = sequelPatience
	}
	select {
	case <-t.given:
		return t, nil
	case <-ctx.Done():
	case <-time.After(wait):
	}
	if err := g.decide(t, ctx.Err()); err != nil {
		return nil, err
	}
	return t, nil
}

func (g *Gate) arrive(t *Ticket) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.keys[t.Key] == nil {
		g.keys[t.Key] = new(key)
	}
	k := g.keys[t.Key]
	if g.modest(k) {
		g.admit(t)
		return
	}
	at := slices.IndexFunc(k.queue, func(other *Ticket) bool { return t.Sequel && !other.Sequel })
	if at < 0 {
		at = len(k.queue)
	}
	k.queue = slices.Insert(k.queue, at, t)
	g.queued++
	g.fill()
}

// modest says that a key has under two thirds of an even share of the places taken, and need not wait. All such keys together
// can thus add only twice the others'. With so many keys that each would get hardly one place, none is modest.
func (g *Gate) modest(k *key) bool {
	return len(k.queue) == 0 && 3*k.places*len(g.keys) < 2*g.places && len(g.keys) < g.limit()/2
}

// decide ends a wait that has run out, or whose client has gone.
func (g *Gate) decide(t *Ticket, gone error) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	if t.underWay {
		return nil
	}
	g.dequeue(t)
	defer g.forgetIfIdle(t.Key)
	if gone != nil {
		return gone
	}
	if g.overrun.sum > 0 || g.overloaded() { // that requests are on time may be thanks to the refusals
		g.overloadedAt, g.pile = g.overrun.at, 0
	}
	if g.overloaded() {
		g.refuse()
		g.decisions.add(1)
		return ErrOverloaded
	}
	g.admit(t)
	return nil
}

func (g *Gate) refuse() {
	g.refused++
	g.refusals.add(1)
}

func (g *Gate) limit() int {
	const little = 1e-3 // keeps it finite
	return max(g.floor(), int(g.beside.sum/(g.used.sum+little)))
}

// hasRoom measures a pile in requests, since that is the number which a client keeps fixed.
func (g *Gate) hasRoom() bool {
	switch floor := g.floor(); {
	case g.places < g.limit(), g.underWay < floor && (g.places < floorPlaces*floor || !g.overloaded()):
		return true
	case g.underWay < g.pile && time.Since(g.piledAt) < lasts:
		g.piledAt = time.Now()
		return true
	}
	return false
}

func (g *Gate) overloaded() bool { return time.Since(g.overloadedAt) < lasts }

// fill gives out the free places.
func (g *Gate) fill() {
	for g.queued > 0 && g.hasRoom() {
		var next *key
		for _, k := range g.keys {
			if len(k.queue) > 0 && (next == nil || k.places < next.places) {
				next = k
			}
		}
		t := next.queue[0]
		g.dequeue(t)
		g.admit(t)
	}
}

func (g *Gate) admit(t *Ticket) {
	g.underWay++
	g.charge(t, t.places())
	g.decisions.add(1)
	if !g.overloaded() && (g.underWay > g.pile || time.Since(g.piledAt) >= lasts) {
		g.pile, g.piledAt = g.underWay, time.Now()
	}
	t.underWay, t.beside, t.since = true, g.places, g.running()
	close(t.given)
}

func (g *Gate) charge(t *Ticket, places int) {
	g.places += places
	g.keys[t.Key].places += places
}

func (g *Gate) dequeue(t *Ticket) {
	k := g.keys[t.Key]
	at := slices.Index(k.queue, t)
	k.queue = slices.Delete(k.queue, at, at+1)
	g.queued--
}

func (g *Gate) forgetIfIdle(name string) {
	if k := g.keys[name]; k.places == 0 && len(k.queue) == 0 {
		delete(g.keys, name)
	}
}

// Stalled says that a peer has gone, or that the catalog has stood still. The requests that waited now go on all at once, so for a few
// seconds it is no sign of overload that they end late, or that they make others late.
func (g *Gate) Stalled() {
	g.mu.Lock()
	defer g.mu.Unlock()
	// A second that is excused takes two to earn back, or else a peer that comes and goes would hide overload for ever.
	if owed := max(time.Until(g.earnedAt), 0); g.underWay > 0 && !g.overloaded() && owed <= mostOwed {
		added := min(time.Since(g.stalledAt), lasts)
		g.stalledAt, g.earnedAt = time.Now(), time.Now().Add(owed+2*added)
	}
}

// State is a gate at one moment.
type State struct {
	Limit, Admitted int     // places
	Refused         int64   // since it was made
	Refusing        float32 // the share of the last seconds' requests
}

// State is for metrics and the status.
func (g *Gate) State() State {
	g.mu.Lock()
	defer g.mu.Unlock()
	return State{
		Limit: g.limit(), Admitted: g.places, Refused: g.refused, Refusing: float32(g.refusals.now() / max(g.decisions.now(), 1)),
	}
}

func (t *Ticket) places() int { return int(min(1+t.Bytes/placeBytes, mostPlaces)) }

// Resize is for a request whose bytes have become known. After Leave it does nothing.
func (t *Ticket) Resize(bytes int64) {
	g := t.gate
	g.mu.Lock()
	defer g.mu.Unlock()
	if t.underWay {
		before := t.places()
		t.Bytes = bytes
		g.charge(t, t.places()-before)
	}
}

// Idle says that the request waits for its client, until Excuse.
func (t *Ticket) Idle() (start time.Time) {
	t.gate.mu.Lock()
	defer t.gate.mu.Unlock()
	t.idle = true
	return t.gate.running()
}

// Excuse takes off the time since start, for which the request has waited for its client.
func (t *Ticket) Excuse(start time.Time) {
	t.gate.mu.Lock()
	defer t.gate.mu.Unlock()
	t.since, t.idle = t.since.Add(t.gate.running().Sub(start)), false
}

// running is the time, by a clock that stands still when the process does.
func (g *Gate) running() time.Time {
	now := time.Now()
	return now.Add(-g.Stops.Total(now))
}

func (t *Ticket) taken() time.Duration { return t.gate.running().Sub(t.since) }

func (t *Ticket) allowed() time.Duration { return t.Allowance + time.Duration(t.Bytes)*timePerByte }

// used is the share of its allowance that the request has taken.
func (t *Ticket) used() float64 {
	return min(t.taken().Seconds()/t.allowed().Seconds(), mostOverdue)
}

func (g *Gate) noteOverrun(t *Ticket) {
	g.overrun.add(t.used() - 1)
	if t.beside < g.floor() || time.Since(g.stalledAt) < lasts || g.underWay == 1 { // it was not late from load, or that load has gone
		g.overrun.sum = 0
	}
}

// learn takes in how long a request has taken.
func (g *Gate) learn(t *Ticket) {
	memory := limitMemory
	if g.overloaded() {
		memory = steadyMemory
	}
	g.beside.memory, g.used.memory = memory, memory
	g.beside.add(float64(t.beside))
	g.used.add(t.used())
	g.noteOverrun(t)
}

// Leave ends the request, whatever its outcome.
func (t *Ticket) Leave() {
	g := t.gate
	g.mu.Lock()
	defer g.mu.Unlock()
	g.learn(t)
	t.underWay = false
	g.underWay--
	g.charge(t, -t.places())
	g.forgetIfIdle(t.Key)
	g.fill()
}

// fading is a sum whose terms lose two thirds of their weight in each span of memory.
type fading struct {
	memory time.Duration
	sum    float64
	at     time.Time
}

func (f *fading) now() float64 {
	return f.sum * math.Exp(-time.Since(f.at).Seconds()/f.memory.Seconds())
}

func (f *fading) add(term float64) { f.sum, f.at = f.now()+term, time.Now() }
