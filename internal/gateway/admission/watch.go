package admission

import (
	"context"
	"math/bits"
	"slices"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

const (
	// overduePerByte lets a large request take long, since to give it up would waste much.
	overduePerByte = 4 * timePerByte

	lineMemory = time.Second // at least: of its pace, and of its having been too long
	leastLine  = 2           // requests
)

// A Watch bounds the wait of a request that has been let in. It gives none up unless the gate is in overload.
// Then it gives the request up when that is overdue, or sooner if it comes to a line that would make it so.
// Work that is given up late is wasted, so the lines keep the cluster useful, and the limit in time catches what they miss.
type Watch struct {
	ticket *Ticket
	grace  time.Duration
	ctx    context.Context
	cancel context.CancelFunc

	leave           func() // the line of writes, in which it stays until its entry of the log too is stored
	timer           *time.Timer
	lines           []*line       // that it last joined
	turn            chan struct{} // while it is held. It is closed when the write may go to the disks
	coded, sent     bool
	stopped, gaveUp bool
}

type (
	watchKey struct{}
	gateKey  struct{} // of Shared work
)

// kind is the requests that have one grace, and about one size.
type kind struct {
	grace time.Duration
	size  int
}

// A line is requests that wait for the same thing.
type line struct {
	waiting int
	served  fading
	longAt  time.Time // when it last kept a request too long, or turned one away
	lostAt  time.Time // when one was last given up in it
	sent    int       // of the waiting writes, the coded ones that have gone to the disks
}

func (l *line) long() bool { return time.Since(l.longAt) < l.served.memory }

func (l *line) wastes() bool { return time.Since(l.lostAt) < l.served.memory }

// Watch gives the context for the request's work, which cancel must end in the end. The request is overdue
// when it has taken grace more than its allowance. There must be few different graces.
func (t *Ticket) Watch(ctx context.Context, grace time.Duration) (_ context.Context, w *Watch, cancel context.CancelFunc) {
	w = &Watch{ticket: t, grace: grace}
	w.ctx, w.cancel = context.WithCancel(context.WithValue(ctx, watchKey{}, w))
	t.gate.mu.Lock()
	defer t.gate.mu.Unlock()
	w.timer = time.AfterFunc(w.left(), w.look)
	return w.ctx, w, w.cancel
}

func (w *Watch) limit() time.Duration {
	return w.ticket.Allowance + w.grace + time.Duration(w.ticket.Bytes)*overduePerByte
}

// left is less for a write that is held, which has all its work before it, and costs nothing to give up.
func (w *Watch) left() time.Duration {
	if w.turn != nil {
		return w.limit()/2 - w.ticket.taken()
	}
	return w.limit() - w.ticket.taken()
}

// kind puts sizes together that are within four times each other, and all up to 256 KiB.
func (w *Watch) kind() kind { return kind{w.grace, (bits.Len64(uint64(w.ticket.Bytes>>18)) + 1) / 2} }

// credit is how many more of the request's kind have lately been served than given up.
func (w *Watch) credit() *fading {
	g := w.ticket.gate
	if g.credits[w.kind()] == nil {
		g.credits[w.kind()] = &fading{memory: steadyMemory}
	}
	return g.credits[w.kind()]
}

// room is how many a line serves in half the request's time, which is the longest that it should keep one.
func (w *Watch) room(l *line) int {
	return max(leastLine, int(l.served.now()*(w.limit()/2).Seconds()/l.served.memory.Seconds()+1))
}

// look always thins a pile, at the gate or in a line. Otherwise it gives up no more requests than are served: a cluster
// that makes every one overdue must still serve some.
func (w *Watch) look() {
	t, g := w.ticket, w.ticket.gate
	g.mu.Lock()
	defer g.mu.Unlock()
	// Below the floor no line keeps new reads from a hot disk, so to give them up there would waste all of its work.
	pressed := g.underWay >= g.floor() || w.leave != nil
	switch due := w.left() <= 0 && !t.idle && g.overloaded() && pressed; {
	case w.stopped:
	case due && (g.underWay > g.floor() || slices.ContainsFunc(w.lines, func(l *line) bool { return l.waiting > w.room(l) })):
		w.giveUp()
	case due && w.credit().now() >= 1:
		w.credit().add(-1)
		w.giveUp()
	default:
		w.timer.Reset(max(w.left(), patience/2))
	}
}

func (w *Watch) giveUp() {
	w.ticket.gate.refuse()
	w.stopped, w.gaveUp = true, true
	w.cancel()
}

// Stop ends the watch, and says whether it has ended the request's context.
func (w *Watch) Stop() (gaveUp bool) {
	g := w.ticket.gate
	g.mu.Lock()
	if w.leave != nil {
		defer w.leave() // after the lock is released
		w.leave = nil
	}
	defer g.mu.Unlock()
	if !w.stopped {
		w.credit().add(1)
	}
	w.stopped = true
	w.timer.Stop()
	return w.gaveUp
}

// watched calls f with the gate's lock, if ctx is that of a request which may still be given up.
func watched(ctx context.Context, f func(*Gate, *Watch)) {
	if w, ok := ctx.Value(watchKey{}).(*Watch); ok {
		g := w.ticket.gate
		g.mu.Lock()
		defer g.mu.Unlock()
		if !w.stopped {
			f(g, w)
		}
	}
}

// JoinDisks counts a small read in the lines for some nodes' disks, until leave. It may end ctx instead.
// One gateway's share of a disk is small and uneven, so that is not done while the gate is below its floor, unless the disk's work is being wasted.
// Nor is it done to a read that has been in a line already, whose work would be wasted.
func JoinDisks(ctx context.Context, nodes []topology.NodeID) (leave func()) {
	leave = func() {}
	watched(ctx, func(g *Gate, w *Watch) {
		if w.ticket.places() > 1 {
			return
		}
		lines := make([]*line, len(nodes))
		for i, node := range nodes {
			lines[i] = lineOf(g.disks, node, lineMemory)
		}
		leave = w.join(ctx, (g.underWay >= g.floor() || slices.ContainsFunc(lines, (*line).wastes)) && w.lines == nil, lines...)
	})
	return leave
}

// JoinWrites is the same for a write of one stripe. That needs most disks, so there is one line for each size.
// The write stays in it until Stop, and stored is for the end of its stripe.
func JoinWrites(ctx context.Context) (stored func()) {
	stored = func() {}
	watched(ctx, func(g *Gate, w *Watch) {
		if w.ticket.places() < mostPlaces && w.leave == nil {
			joined, l := time.Now(), lineOf(g.writes, w.kind(), w.limit()/2)
			// The smallest share their syncs, so a few dozen cost the disks no more than two, and to refuse some would speed up none.
			costly := w.kind().size > 0 || l.waiting >= g.floor()
			w.leave = w.join(w.ctx, costly && g.writesHaveTheirShare(), l)
			stored = func() {
				if ctx.Err() == nil && time.Since(joined) > w.ticket.allowed() {
					time.AfterFunc(w.ticket.allowed(), w.lateAgain)
				}
			}
		}
	})
	return stored
}

// writesHaveTheirShare says that they are at least as many as the other requests under way. Until then their lines turn none away.
// A write waits behind the reads at a dozen disks, so where reads are the cause, no fewer writes would make it quick.
func (g *Gate) writesHaveTheirShare() bool {
	writes := 0
	for _, l := range g.writes {
		writes += l.waiting
	}
	return 2*(writes+1) >= g.underWay
}

// AwaitDisks keeps a small write that has joined its line until the disks can soon store it. A flood cannot be told from a burst until
// its writes are late, and a pile at the disks could not be taken back then: the entries of all before it would wait behind it.
//
// Only coded writes count: a pile of whole copies costs its few disks hardly more than one does. But those keep their place
// behind the others, or their being on time would hide the overload.
func AwaitDisks(ctx context.Context, coded bool) error {
	var turn chan struct{}
	watched(ctx, func(g *Gate, w *Watch) {
		if w.leave == nil || w.sent || w.ticket.places() > 1 || g.modest(g.keys[w.ticket.Key]) || !coded && len(g.held) == 0 {
			return
		}
		turn = make(chan struct{})
		w.turn, w.coded, g.held = turn, coded, append(g.held, w)
		g.send()
		w.timer.Reset(w.left())
	})
	if turn != nil {
		select {
		case <-turn:
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

// send lets held writes go while the disks have fewer than their line's room, or than half the floor.
func (g *Gate) send() {
	for len(g.held) > 0 {
		w, l := g.held[0], g.held[0].lines[0]
		if w.coded && l.sent >= max(g.floor()/2, w.room(l)) {
			return
		}
		if w.coded {
			w.sent, l.sent = true, l.sent+1
		}
		close(w.turn)
		w.turn, g.held = nil, g.held[1:]
	}
}

// Piled says that the write of ctx is small, and one of many that wait together. They are stored much sooner if they share their syncs.
func Piled(ctx context.Context) (piled bool) {
	watched(ctx, func(g *Gate, w *Watch) {
		l := g.writes[w.kind()]
		piled = w.ticket.places() == 1 && l != nil && (l.waiting > g.floor()/4 || g.overloaded() && l.long())
	})
	return piled
}

// Writers counts the writes of about the size of ctx's that have joined their line, and have not been answered.
func Writers(ctx context.Context) (n int) {
	watched(ctx, func(g *Gate, w *Watch) {
		if l := g.writes[w.kind()]; l != nil {
			n = l.waiting
		}
	})
	return n
}

// lateAgain is for a write whose stripe was stored late, one more allowance after that. Its entry of the log is a second write to the same disks, behind
// all that a flood has brought meanwhile, so it would finish, and show the overload, only much later. A stall holds up only one of the two.
func (w *Watch) lateAgain() {
	g := w.ticket.gate
	g.mu.Lock()
	defer g.mu.Unlock()
	if !w.stopped {
		g.noteOverrun(w.ticket)
	}
}

func lineOf[K comparable](lines map[K]*line, name K, memory time.Duration) *line {
	if lines[name] == nil {
		lines[name] = &line{served: fading{memory: max(memory, lineMemory)}}
	}
	return lines[name]
}

// join needs the lock. A line is held to its room only if it has lately kept a request too long.
// A key that uses little of its share is not turned away.
func (w *Watch) join(ctx context.Context, mayRefuse bool, lines ...*line) (leave func()) {
	g, joined, fair := w.ticket.gate, time.Now(), w.limit()/2
	mayRefuse = mayRefuse && g.overloaded() && !g.modest(g.keys[w.ticket.Key])
	for _, l := range lines {
		if mayRefuse && l.long() && l.waiting >= w.room(l) {
			l.longAt, g.overloadedAt = joined, joined
			w.giveUp()
			return func() {}
		}
	}
	w.lines = lines
	for _, l := range lines {
		l.waiting++
	}
	return func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		for _, l := range lines {
			l.waiting--
			if ctx.Err() == nil {
				l.served.add(1)
			} else if w.gaveUp {
				l.lostAt = time.Now()
			}
			if time.Since(joined) > fair {
				l.longAt = time.Now()
			}
			if w.sent {
				l.sent--
			} else if w.turn != nil {
				g.held = slices.DeleteFunc(g.held, func(other *Watch) bool { return other == w })
			}
			g.send()
		}
	}
}

// Shared gives the context for work that the request of ctx begins, and that others will wait for. It does not end with ctx, joins
// no line and is never given up. But it is Crowded when the gate is.
func Shared(ctx context.Context) context.Context {
	shared := context.Background()
	watched(ctx, func(g *Gate, _ *Watch) { shared = context.WithValue(shared, gateKey{}, g) })
	return shared
}

// Served says that the read of ctx has had its own work done, and waits only for Shared work. If it is late, that counts now:
// many such reads end together, and until then nothing would show an overload.
func Served(ctx context.Context) {
	watched(ctx, func(g *Gate, w *Watch) {
		if w.ticket.used() > 1 {
			g.learn(w.ticket)
		}
	})
}

// AtEase says that ctx is that of a watched request, and that its gate is not in overload.
func AtEase(ctx context.Context) (atEase bool) {
	watched(ctx, func(g *Gate, _ *Watch) { atEase = !g.overloaded() })
	return atEase
}

// Crowded says that the gate of ctx is in overload, or past its floor while reads queue for most disks. To go round a late one
// would then only add to the others' work. At the start of a surge that kept every read from finishing. The limit is no measure
// then: only cache hits finish, and they keep it ahead of the pile.
func Crowded(ctx context.Context) (crowded bool) {
	if g, ok := ctx.Value(gateKey{}).(*Gate); ok {
		return g.Crowded()
	}
	watched(ctx, func(g *Gate, _ *Watch) { crowded = g.crowded() })
	return crowded
}

// Crowded is the same for work that belongs to no request.
func (g *Gate) Crowded() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.crowded()
}

func (g *Gate) crowded() bool {
	if g.overloaded() || g.places < g.floor() {
		return g.overloaded()
	}
	long := 0
	for _, l := range g.disks {
		if l.waiting >= leastLine {
			long++
		}
	}
	return 2*long > len(g.disks)
}
