package faults

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/regrow-archive/regrow/internal/base/pace"
)

const (
	hotKeys        = 24
	inFlight       = 12 // for each gateway
	requestTimeout = 12 * time.Second
)

// workload is the clients' traffic. Keys are of five kinds:
//
//	old/   large, written before the faults, and only read
//	hot/   few, and overwritten and deleted from all sites at once
//	new/   written once, and then read or deleted
//	once/  created by several clients at the same moment, of which one may win
//	final/ the same, in a write-once bucket, whose reads need no quorum
type workload struct {
	clients []*client
	history *history
	copies  bool
	old     int
	fresh   atomic.Int64
}

func oldKey(n int) string   { return fmt.Sprintf("old/%02d", n) }
func newKey(n int64) string { return fmt.Sprintf("new/%05d", n) }

func isFinal(key string) bool { return strings.HasPrefix(key, "final/") }

// start sends the traffic, and a fifth as much again to the write-once bucket. Copies, if any, come on top.
func (w *workload) start(ctx context.Context, seed uint64, rate float64) (stop func()) {
	stopUsual, stopFinal := w.send(ctx, seed, 100, rate, w.act), w.send(ctx, seed, 200, rate/5, w.actOnFinal)
	stopCopies := func() {}
	if w.copies {
		stopCopies = w.send(ctx, seed, 300, rate/10, w.actOnCopies)
	}
	return func() { stopCopies(); stopFinal(); stopUsual() }
}

// send makes requests at a steady rate, however slow the answers, up to a limit for each gateway.
func (w *workload) send(
	ctx context.Context, seed uint64, stream int, rate float64, act func(context.Context, *client, *rand.Rand),
) (stop func()) {
	running, cancel := context.WithCancel(ctx)
	var wg sync.WaitGroup
	for i, c := range w.clients {
		r, busy := rand.New(rand.NewPCG(seed, uint64(stream+i))), make(chan struct{}, inFlight)
		gap := float64(len(w.clients)) / rate * float64(time.Second)
		wg.Go(func() {
			for pace.Sleep(running, time.Duration(r.ExpFloat64()*gap)) == nil {
				own := rand.New(rand.NewPCG(r.Uint64(), 0))
				select {
				case busy <- struct{}{}:
					wg.Go(func() {
						ctx, cancel := context.WithTimeout(ctx, requestTimeout)
						defer func() { cancel(); <-busy }()
						act(ctx, c, own)
					})
				default:
				}
			}
		})
	}
	return func() { cancel(); wg.Wait() }
}

// between draws evenly on a log scale.
func between(r *rand.Rand, low, high float64) int64 {
	return int64(low * math.Pow(high/low, r.Float64()))
}

func (w *workload) act(ctx context.Context, c *client, r *rand.Rand) {
	skewed := func(n int) int { return int(rand.NewZipf(r, 1.1, 1, uint64(max(n, 1)-1)).Uint64()) }
	hot, size := fmt.Sprintf("hot/%02d", skewed(hotKeys)), between(r, 16, 2<<20)
	written := w.fresh.Load()
	recent := newKey(written - int64(skewed(int(written))))
	key := oneOf(r, hot, hot, recent, oldKey(skewed(w.old)))
	var e event
	switch n := r.IntN(200); {
	case n < 30:
		e = c.put(ctx, put, hot, size)
	case n < 54:
		e = c.put(ctx, put, newKey(w.fresh.Add(1)), oneOf(r, size, size, size, size, size, size, 1, 0))
	case n < 64:
		e = c.put(ctx, create, fmt.Sprintf("once/%04d", w.history.now()/time.Second), between(r, 16, 64<<10))
	case n < 66:
		key, size, finish := oneOf(r, hot, hot, newKey(w.fresh.Add(1))), oneOf(r, 0, int64(partSize))+size, r.IntN(4) > 0
		e = c.upload(ctx, key, size, r.IntN(4), finish)
	case n < 72:
		e = c.tear(ctx, hot, size, oneOf(r, size, size-1, r.Int64N(size)))
	case n < 84:
		e = c.remove(ctx, oneOf(r, hot, hot, recent))
	case n < 90:
		c.list(ctx, "hot/", oneOf(r, 7, 1000))
	case n < 104:
		c.read(ctx, head, key, 0, 0)
	case n < 140:
		c.read(ctx, get, oneOf(r, hot, hot, recent), 0, 0)
	default:
		var offset int64
		if versions := c.ledger.of(key); len(versions) > 0 {
			offset = r.Int64N(max(versions[len(versions)-1].Size, 1))
		}
		c.read(ctx, get, key, offset, between(r, 1, 1<<20))
	}
	// The moment after an acknowledgement is when another site is likeliest to be behind.
	if e.Outcome == succeeded && r.IntN(2) == 0 {
		oneOf(r, w.clients...).read(ctx, oneOf(r, get, head), e.Key, 0, 0)
	}
}

// actOnFinal reads keys before, while and after they are created, also long after, when they may have been recoded.
func (w *workload) actOnFinal(ctx context.Context, c *client, r *rand.Rand) {
	now := int(w.history.now() / (time.Second / 2))
	key := func(n int) string { return fmt.Sprintf("final/%04d", n) }
	if r.IntN(3) > 0 {
		c.read(ctx, oneOf(r, get, get, head), key(oneOf(r, now, max(now-1, 0), r.IntN(now+1))), 0, 0)
	} else if e := c.put(ctx, create, key(now), between(r, 16, 2<<20)); e.Outcome == succeeded {
		oneOf(r, w.clients...).read(ctx, oneOf(r, get, head), e.Key, 0, 0)
	}
}
