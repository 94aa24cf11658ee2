package admission

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/health"
)

// A link is cut again and again. Each time the requests that waited for it go on at once, and for a second every read is dearer.
func TestStallsThatFollowEachOtherAreNoSignOfOverload(t *testing.T) {
	for _, between := range []time.Duration{3 * time.Second, 4 * time.Second, 7 * time.Second} {
		inWorld(t, func(w *world) {
			var degraded atomic.Bool
			usual := w.send(small, 500, 40*time.Second, func(t *Ticket) {
				if degraded.Load() {
					w.costs(3 * time.Millisecond)(t)
				} else {
					w.costs(time.Millisecond)(t)
				}
			})
			for range 3 {
				time.Sleep(between)
				w.costs(time.Second / 2)(nil)
				w.Stalled()
				degraded.Store(true)
				time.Sleep(time.Second)
				degraded.Store(false)
			}
			if w.running.Wait(); len(usual.refused) > 0 {
				t.Errorf("with %v between the stalls, %d requests were refused", between, len(usual.refused))
			}
		})
	}
}

func TestAPeerThatComesAndGoesHidesNoOverloadForLong(t *testing.T) {
	inWorld(t, func(w *world) {
		const length = 25 * time.Second
		flood := w.send(small, 2000, length, w.costs(time.Millisecond))
		for range length / time.Second {
			time.Sleep(time.Second / 100)
			w.Stalled()
			time.Sleep(time.Second * 99 / 100)
		}
		if w.running.Wait(); len(flood.refused) == 0 {
			t.Error("none was refused")
		}
	})
}

// The host runs the gateway for 100 ms at a time. That is enough for all the work, and fewer requests would be no quicker.
func TestAGatewaysOwnStopsAreNoSignOfOverload(t *testing.T) {
	inWorld(t, func(w *world) {
		const length, stop, period = 20 * time.Second, 400 * time.Millisecond, 500 * time.Millisecond
		began := time.Now()
		awaitRunning := func() { time.Sleep(stop - min(time.Since(began)%period, stop)) }
		w.Stops = new(health.Stops)
		w.running.Go(func() {
			for ; time.Since(began) < length+time.Second; time.Sleep(health.Pulse) {
				awaitRunning()
				w.Stops.Ran(time.Now())
			}
		})
		usual := w.send(small, 300, length, func(*Ticket) {
			awaitRunning()
			time.Sleep(trip)
			awaitRunning()
		})
		if w.running.Wait(); len(usual.refused) > 0 {
			t.Errorf("%d requests were refused", len(usual.refused))
		}
	})
}
