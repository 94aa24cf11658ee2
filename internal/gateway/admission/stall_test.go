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

// The host runs the gateway for 100 ms at a time, between ever longer stops. That is enough for all the work, and fewer requests would be no quicker.
func TestAGatewaysOwnStopsAreNoSignOfOverload(t *testing.T) {
	inWorld(t, func(w *world) {
		const length = 10 * time.Second
		var resumes atomic.Int64
		awaitRunning := func() { time.Sleep(time.Until(time.Unix(0, resumes.Load()))) }
		w.Stops = new(health.Stops)
		w.running.Go(func() {
			for began, stop := time.Now(), 200*time.Millisecond; time.Since(began) < length; stop += 100 * time.Millisecond {
				for range 5 {
					w.Stops.Ran(time.Now())
					time.Sleep(health.Pulse)
				}
				resumes.Store(time.Now().Add(stop).UnixNano())
				time.Sleep(stop)
			}
			w.Stops.Ran(time.Now())
			w.Stops.Rest()
		})
		usual := w.send(small, 300, length, func(*Ticket) {
			for range 2 {
				awaitRunning()
				time.Sleep(trip)
			}
			awaitRunning()
		})
		if w.running.Wait(); len(usual.refused) > 0 {
			t.Errorf("%d requests were refused", len(usual.refused))
		}
	})
}
