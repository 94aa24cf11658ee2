package queue

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestSlicesAreLongOnlyWhileTheProcessIsStarved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var stopped atomic.Bool
		q := New(0)
		q.Runs = func() bool { return !stopped.Load() }
		// stream reads slices of 30 ms. The process stands still for so long during every other one.
		stream := func(slices int, stop time.Duration) (stretch int) {
			turn, _ := q.Take(t.Context(), Priority{Class: Repair})
			defer turn.End()
			for i := range slices {
				_ = turn.Slice(SliceBytes, func() error {
					began := time.Now()
					stopped.Store(i%2 == 1 && stop > 0)
					time.Sleep(max(30*time.Millisecond, time.Duration(i%2)*stop))
					stopped.Store(false)
					q.NoteRead(SliceBytes, time.Since(began))
					return nil
				})
			}
			return q.Stretch()
		}
		for _, step := range []struct {
			what        string
			slices      int
			stop        time.Duration
			least, most int
		}{
			{"at first", 40, 0, 1, 1},
			{"after one stop", 3, 120 * time.Millisecond, 1, 1},
			{"with many", 21, 120 * time.Millisecond, 3, 5},
			{"with long ones", 5, time.Second, mostStretch, mostStretch},
			{"two seconds after the last", 70, 0, 1, 1},
		} {
			if got := stream(step.slices, step.stop); got < step.least || got > step.most {
				t.Errorf("%s, slices are %d times as long as usual", step.what, got)
			}
		}
		time.Sleep(time.Second) // for the last pulse
	})
}
