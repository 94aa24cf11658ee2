// Package pace shares a disk or a link between clients and repair, and has the ways to wait.
//
// Clients go first and repair takes all that is left, but never less than a share, so neither can
// starve the other.
package pace

import (
	"context"
	"sync"
	"time"
)

// Class says whose traffic this is.
type Class uint8

// The classes.
const (
	Foreground Class = iota
	Repair
	Recode // is paced as repair, but rebuilds nothing, and so stays out of repair's totals
)

// Queue is the class that this one waits with: Foreground or Repair.
func (c Class) Queue() Class { return min(c, Repair) }

const (
	quantum = 2 * time.Millisecond   // repair takes this much at a time, so a client waits no longer
	credit  = 20 * time.Millisecond  // idle time that may be made up for, since timers fire late
	maxDebt = 100 * time.Millisecond // how far traffic that does not wait can push repair back
)

// Gate stands for one device that moves a fixed number of bytes a second.
type Gate struct {
	turn chan struct{} // held by the repair request at the head of the line

	mu        sync.Mutex
	rate      int64
	busyUntil time.Time
	waited    time.Duration
}

// NewGate returns a gate of rate bytes a second. A rate of zero lets everything through.
func NewGate(rate int64) *Gate { return &Gate{turn: make(chan struct{}, 1), rate: rate} }

// SetRate takes effect at once, also for requests that are waiting.
func (g *Gate) SetRate(rate int64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.rate = rate
}

// Waited is the total time for which the gate has held repair back.
func (g *Gate) Waited() time.Duration {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.waited
}

// Note counts foreground bytes that something else paces, such as TCP on a link.
func (g *Gate) Note(n int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if now := time.Now(); g.rate > 0 {
		g.book(now, n)
		if limit := now.Add(maxDebt); g.busyUntil.After(limit) {
			g.busyUntil = limit
		}
	}
}

// Wait returns when the device has had the time to move n more bytes for a client.
func (g *Gate) Wait(ctx context.Context, n int) error {
	g.mu.Lock()
	if g.rate == 0 {
		g.mu.Unlock()
		return nil
	}
	done := g.book(time.Now(), n)
	g.mu.Unlock()
	err := Sleep(ctx, time.Until(done))
	g.mu.Lock()
	if err != nil && g.rate > 0 {
		g.book(time.Now(), -n) // or requests that were given up would keep the device busy
	}
	g.mu.Unlock()
	return err
}

// Fill is Wait for other work. It books a quantum whenever the device is about to fall idle, and at least one in so many.
func (g *Gate) Fill(ctx context.Context, n, oneIn int) error {
	select {
	case g.turn <- struct{}{}:
		defer func() { <-g.turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	for last := time.Now(); n > 0; {
		g.mu.Lock()
		if g.rate == 0 {
			g.mu.Unlock()
			return nil
		}
		now := time.Now()
		wait := min(g.busyUntil.Sub(now)-quantum, last.Add(time.Duration(oneIn)*quantum).Sub(now))
		if wait <= 0 {
			step := min(n, max(1, int(float64(g.rate)*quantum.Seconds())))
			g.book(now, step)
			n, last = n-step, now
		}
		g.mu.Unlock()
		if wait > 0 {
			if err := Sleep(ctx, wait); err != nil {
				return err
			}
			g.mu.Lock()
			g.waited += time.Since(now)
			g.mu.Unlock()
		}
	}
	return nil
}

func (g *Gate) book(now time.Time, n int) (done time.Time) {
	if earliest := now.Add(-credit); g.busyUntil.Before(earliest) {
		g.busyUntil = earliest
	}
	g.busyUntil = g.busyUntil.Add(time.Duration(float64(n) / float64(g.rate) * float64(time.Second)))
	return g.busyUntil
}

// Sleep waits for d, or until ctx ends.
func Sleep(ctx context.Context, d time.Duration) error {
	if d <= 0 {
		return ctx.Err()
	}
	timer := time.NewTimer(d)
	defer timer.Stop()
	select {
	case <-timer.C:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Every calls f, and again d after each return, until ctx ends.
func Every(ctx context.Context, d time.Duration, f func()) {
	for ctx.Err() == nil {
		f()
		Sleep(ctx, d)
	}
}
