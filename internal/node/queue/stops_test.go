package queue

import (
	"testing"
	"testing/synctest"
	"time"
)

// The disk takes 8 ms for an access, and 30 for a slice. Two in three of its calls end while the process stands still.
func TestAProcesssOwnStopsDoNotMakeItsDiskSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := New(0)
		takes := func(d time.Duration, stopped bool) {
			if time.Sleep(d); stopped {
				const stop = 300 * time.Millisecond
				time.Sleep(stop)
				q.stops.Ran(time.Now().Add(-stop)) // timers cannot be late in virtual time, so the last pulse is made old
			}
		}
		for i := range 60 {
			_ = q.Do(t.Context(), Client, 4096, func() error {
				takes(8*time.Millisecond, i%3 > 0)
				return nil
			})
			time.Sleep(time.Second)
			turn, _ := q.Take(t.Context(), Priority{Class: Repair})
			_ = turn.Slice(SliceBytes, func() error {
				began := time.Now()
				takes(30*time.Millisecond, i%3 > 0)
				q.NoteRead(SliceBytes, time.Since(began))
				return nil
			})
			turn.End()
			time.Sleep(time.Second)
		}
		if s := q.State(); s.Latency != 8*time.Millisecond || s.Latest != 8*time.Millisecond || s.Rate < 200e6 {
			t.Errorf("an access takes %v, lately %v, and the disk streams %.0f bytes a second", s.Latency, s.Latest, s.Rate)
		}
	})
}
