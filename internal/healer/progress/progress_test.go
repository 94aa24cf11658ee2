package progress

import (
	"math"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

func TestTheTimeLeftFollowsTheSlowerOfDisksAndLinks(t *testing.T) {
	var e Estimate
	var now time.Time
	for _, step := range []struct {
		what  string
		after time.Duration
		jobs  map[volume.ID]Work
		want  float64
	}{
		{"nothing is known at first", 0, map[volume.ID]Work{1: {100, 40}, 2: {500, 0}}, 0},
		{"the links are slower", 10 * time.Second, map[volume.ID]Work{1: {50, 39}, 2: {400, 0}}, 390},
		{"a job that is gone was done", 10 * time.Second, map[volume.ID]Work{2: {300, 0}}, 20},
		{"a new job undoes nothing", 10 * time.Second, map[volume.ID]Work{2: {150, 0}, 3: {750, 0}}, 60},
		{"clients have come, and the old rate is forgotten", window, map[volume.ID]Work{2: {50, 0}, 3: {750, 0}}, 240},
		{"a stall has no end", window, map[volume.ID]Work{2: {50, 0}, 3: {750, 0}}, 0},
		{"it is over", time.Second, nil, 0},
		{"the next repair starts afresh", time.Second, map[volume.ID]Work{4: {10, 0}}, 0},
	} {
		now = now.Add(step.after)
		e.Note(now, step.jobs, 0)
		if e.SecondsLeft() != step.want {
			t.Errorf("%s: %v s left, want %v", step.what, e.SecondsLeft(), step.want)
		}
	}
}

func TestWhatTheDisksHaveDoneCountsBeforeItsBatchEndsUnlessItNeedsALink(t *testing.T) {
	for job, want := range map[Work]float64{{Disks: 1000}: 3, {Disks: 1000, Links: 1}: 0} {
		var e Estimate
		var start time.Time
		e.Note(start, map[volume.ID]Work{1: job}, 0)
		e.Note(start.Add(time.Second), map[volume.ID]Work{1: job}, 250)
		if math.Abs(e.SecondsLeft()-want) > 0.1 {
			t.Errorf("%v s left of %+v, when a quarter is read after 1 s", e.SecondsLeft(), job)
		}
	}
}

func TestRoomLastsByTheLatestHoursGrowth(t *testing.T) {
	var g Growth
	start := time.Unix(1e9, 0)
	for hour, step := range []struct{ holds, want int64 }{{500, 0}, {600, 10}, {650, 20}, {650, 0}} {
		g.Note(start.Add(time.Duration(hour)*time.Hour), step.holds)
		if got := g.Lasts(1000) / 3600; got != float64(step.want) {
			t.Errorf("after %d hours the room lasts %v more, want %d", hour, got, step.want)
		}
	}
}
