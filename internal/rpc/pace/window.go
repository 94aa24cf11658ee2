package pace

import (
	"slices"
	"time"
)

const (
	windowRound = 8 // probes between adjustments
	shrink      = 0.8
	grow        = 1.15
)

// Window says how much repair may be under way in a site, so that it fills processors and networks
// without queueing in them, where a Gate cannot put clients first. It follows the delay of small
// probes, which meet the queues that a client's read would.
type Window struct {
	Size, Least, Most float64
	Target            time.Duration

	probes []time.Duration
}

// Probe records a probe's delay. The window shrinks when more than a quarter of them are over the
// target, and otherwise grows if it is full.
func (w *Window) Probe(delay time.Duration, full bool) {
	if w.probes = append(w.probes, delay); len(w.probes) < windowRound {
		return
	}
	slices.Sort(w.probes)
	switch {
	case w.probes[windowRound*3/4-1] > w.Target:
		w.Size *= shrink
	case full:
		w.Size *= grow
	}
	w.Size, w.probes = max(min(w.Size, w.Most), w.Least), w.probes[:0]
}
