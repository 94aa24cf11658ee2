package wire

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"
)

const (
	// dialsAtOnce is how many lines to one process of this site may be in the making. A handshake costs as
	// much as dozens of calls, so if every call that found no idle line dialled, a short delay would feed itself.
	dialsAtOnce = 2
	linesToOne  = 512
	idleToOne   = 64
	idleInAll   = 4096
)

// pool keeps a client's lines. A call takes whichever comes first: a line that another call has
// finished with, or the one that is dialled for it.
type pool struct {
	dial        func(name string) (*line, error)
	dialsAtOnce int
	idleLimit   time.Duration
	mostIdle    int // if that is less than idleInAll

	mu       sync.Mutex
	peers    map[string]*peer // that have a line or a call
	idle     int
	sweeping bool
}

type peer struct {
	name           string
	idle           []*line // the longest unused first
	waiting        []*waiter
	open, dialling int // the second are among the first
}

type waiter struct {
	dialled bool
	served  chan struct{}
	line    *line
	err     error
}

func (p *pool) take(ctx context.Context, name string) (*line, error) {
	p.mu.Lock()
	to := p.peers[name]
	if to == nil {
		to = &peer{name: name}
		p.peers[name] = to
	}
	if last := len(to.idle) - 1; last >= 0 {
		defer p.mu.Unlock()
		l := to.idle[last]
		to.idle, p.idle = slices.Delete(to.idle, last, last+1), p.idle-1
		return l, nil
	}
	w := &waiter{served: make(chan struct{})}
	to.waiting = append(to.waiting, w)
	p.tend(to)
	p.mu.Unlock()

	select {
	case <-w.served:
	case <-ctx.Done():
		p.mu.Lock()
		defer p.mu.Unlock()
		to.serve(w, nil, context.Cause(ctx))
	}
	return w.line, w.err
}

// serve ends a wait, unless that has ended already.
func (to *peer) serve(w *waiter, l *line, err error) bool {
	i := slices.Index(to.waiting, w)
	if i >= 0 {
		to.waiting, w.line, w.err = slices.Delete(to.waiting, i, i+1), l, err
		close(w.served)
	}
	return i >= 0
}

// tend dials for those who wait, and forgets a peer that has nothing left.
func (p *pool) tend(to *peer) {
	for _, w := range to.waiting {
		if to.dialling >= p.dialsAtOnce || to.open >= linesToOne {
			break
		}
		if !w.dialled {
			w.dialled, to.dialling, to.open = true, to.dialling+1, to.open+1
			go p.dialFor(to, w)
		}
	}
	if to.open == 0 {
		delete(p.peers, to.name)
	}
}

func (p *pool) dialFor(to *peer, w *waiter) {
	l, err := p.dial(to.name)
	p.mu.Lock()
	defer p.mu.Unlock()
	to.dialling--
	switch served := to.serve(w, l, err); {
	case err != nil:
		to.open--
	case !served:
		p.offer(to, l)
	}
	p.tend(to)
}

// give takes back a line that is ready for another call.
func (p *pool) give(name string, l *line) {
	p.mu.Lock()
	defer p.mu.Unlock()
	to := p.peers[name]
	p.offer(to, l)
	p.tend(to)
}

func (p *pool) offer(to *peer, l *line) {
	l.idleAt = time.Now()
	switch {
	case len(to.waiting) > 0:
		to.serve(to.waiting[0], l, nil)
	case len(to.idle) >= idleToOne:
		l.hangUp()
		to.open--
	default:
		to.idle, p.idle = append(to.idle, l), p.idle+1
		if !p.sweeping {
			p.sweeping = true
			time.AfterFunc(p.idleLimit/4, p.sweep)
		}
		if p.idle > cmp.Or(p.mostIdle, idleInAll) {
			p.evict(to)
		}
	}
}

// evict ends the longest unused line, or what a burst left behind would make all other calls dial.
func (p *pool) evict(oldest *peer) {
	for _, to := range p.peers {
		if len(to.idle) > 0 && to.idle[0].idleAt.Before(oldest.idle[0].idleAt) {
			oldest = to
		}
	}
	p.expire(oldest, oldest.idle[0].idleAt)
	p.tend(oldest)
}

// discard ends a line. If it was stale, the peer has restarted, and so are its idle ones.
func (p *pool) discard(name string, l *line, stale bool) {
	l.hangUp()
	p.mu.Lock()
	defer p.mu.Unlock()
	to := p.peers[name]
	to.open--
	if stale {
		p.expire(to, time.Now())
	}
	p.tend(to)
}

func (p *pool) expire(to *peer, idleBy time.Time) {
	n := 0
	for ; n < len(to.idle) && !to.idle[n].idleAt.After(idleBy); n++ {
		to.idle[n].hangUp()
	}
	to.idle, to.open, p.idle = slices.Delete(to.idle, 0, n), to.open-n, p.idle-n
}

// closeIdle ends the lines that have lain unused for so long.
func (p *pool) closeIdle(unused time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, to := range p.peers {
		p.expire(to, time.Now().Add(-unused))
		p.tend(to)
	}
}

func (p *pool) sweep() {
	p.closeIdle(p.idleLimit)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.sweeping = p.idle > 0
	if p.sweeping {
		time.AfterFunc(p.idleLimit/4, p.sweep)
	}
}
