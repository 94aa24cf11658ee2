package pace

import (
	"context"
	"slices"
	"sync"
	"time"
)

const (
	windowRound = 8 // probes between adjustments
	shrink      = 0.8
	grow        = 1.15
)

// Window limits how much repair is under way in a site, so that it fills processors and networks
// without queueing in them, where a Gate cannot put clients first. It follows the delay of small
// probes, which meet the queues that a client's read would.
type Window struct {
	mu      sync.Mutex
	size    float64
	used    float64
	waiting []*waiter
	probes  []time.Duration
	pinched bool
}

type waiter struct {
	weight   float64
	admitted chan struct{}
}

// NewWindow returns a window that starts at the given size.
func NewWindow(size float64) *Window { return &Window{size: size} }

// Enter waits for room, in order of arrival.
func (w *Window) Enter(ctx context.Context, weight float64) (leave func(), err error) {
	me := &waiter{weight, make(chan struct{})}
	leave = func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		if i := slices.Index(w.waiting, me); i >= 0 {
			w.waiting = slices.Delete(w.waiting, i, i+1)
		} else {
			w.used -= weight
		}
		w.admit()
	}
	w.mu.Lock()
	w.waiting = append(w.waiting, me)
	w.admit()
	w.mu.Unlock()
	select {
	case <-me.admitted:
		return leave, nil
	case <-ctx.Done():
		leave()
		return nil, ctx.Err()
	}
}

func (w *Window) admit() {
	for len(w.waiting) > 0 && w.used < w.size {
		w.used += w.waiting[0].weight
		close(w.waiting[0].admitted)
		w.waiting = w.waiting[1:]
	}
}

// Probe records a probe's delay. The window shrinks when more than a quarter of them are over the
// target, and otherwise grows if work is waiting for it, always between least and most.
func (w *Window) Probe(delay, target time.Duration, least, most float64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.probes = append(w.probes, delay); len(w.probes) < windowRound {
		return
	}
	slices.Sort(w.probes)
	w.pinched = w.probes[windowRound*3/4-1] > target
	switch {
	case w.pinched:
		w.size *= shrink
	case len(w.waiting) > 0:
		w.size *= grow
	}
	w.size, w.probes = min(max(w.size, least), most), w.probes[:0]
	w.admit()
}

// Size is the window's present size.
func (w *Window) Size() float64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.size
}
