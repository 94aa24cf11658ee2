package backlog

import (
	"reflect"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
)

func TestABacklogIsLateOnlyIfItIsOldAndNotShrinking(t *testing.T) {
	const minutes = 300
	began := time.Unix(1e9, 0)
	now := began.Add(minutes * time.Minute)
	for name, c := range map[string]struct {
		count   func(minute int64) int64
		cleared time.Duration // ago
		want    report.Backlog
	}{
		"idle":                 {func(int64) int64 { return 0 }, 0, report.Backlog{Trend: report.Level}},
		"cleared by each pass": {func(m int64) int64 { return 500 + m%15*1000 }, 14 * time.Minute, report.Backlog{Waiting: 14500, OldestSeconds: 840, Trend: report.Level}},
		"falling behind":       {func(m int64) int64 { return 1 + m }, 24 * time.Hour, report.Backlog{Waiting: 300, OldestSeconds: 18000, Trend: report.Growing, Late: true}},
		"stuck":                {func(int64) int64 { return 7 }, 3 * time.Hour, report.Backlog{Waiting: 7, OldestSeconds: 10800, Trend: report.Level, Late: true}},
		"catching up":          {func(m int64) int64 { return 1000 - m }, 3 * time.Hour, report.Backlog{Waiting: 701, OldestSeconds: 10800, Trend: report.Shrinking}},
		"new":                  {func(m int64) int64 { return max(m-289, 0) }, 24 * time.Hour, report.Backlog{Waiting: 10, OldestSeconds: 600, Trend: report.Growing}},
	} {
		var h history
		for m := range int64(minutes) {
			h = h.with(c.count(m), time.Time{}, began.Add(time.Duration(m)*time.Minute))
		}
		if got := h.judge(now.Add(-c.cleared), now, time.Hour); got != c.want || len(h.Counts) > keptCounts {
			t.Errorf("%s: got %+v from %d counts, want %+v", name, got, len(h.Counts), c.want)
		}
	}
}

func TestTheRecordComesToRest(t *testing.T) {
	for _, count := range []int64{0, 7} {
		h := history{}.with(100, time.Time{}, time.Now())
		for range keptCounts {
			h = h.with(count, time.Time{}, time.Now())
		}
		if next := h.with(count, time.Time{}, time.Now().Add(time.Hour)); !reflect.DeepEqual(next, h) {
			t.Errorf("%+v becomes %+v, which takes a write", h, next)
		}
	}
}
