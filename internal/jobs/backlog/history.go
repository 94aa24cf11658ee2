package backlog

import (
	"slices"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
)

// This file judges a backlog by its counts, with no I/O.

const (
	keptCounts = 60
	// lateAfter is several of any job's rests. What is usual for the job comes on top.
	lateAfter = time.Hour
)

// history is one backlog's part of the record.
type history struct {
	Name   string  `cbor:"1,keyasint"`
	Counts []int64 `cbor:"2,keyasint,omitempty"` // the latest last
	Since  int64   `cbor:"3,keyasint,omitempty"` // Unix milliseconds, from which it has not been empty
}

func historyOf(all []history, name string) history {
	if i := slices.IndexFunc(all, func(h history) bool { return h.Name == name }); i >= 0 {
		return all[i]
	}
	return history{Name: name}
}

// with adds a count. since is zero if the rows do not show for how long they have been due.
func (h history) with(count int64, since, now time.Time) history {
	if len(h.Counts) == 0 && count > 0 {
		h.Counts = []int64{0}
	}
	h.Counts = append(slices.Clone(h.Counts[max(len(h.Counts)-keptCounts+1, 0):]), count)
	switch {
	case slices.Max(h.Counts) == 0:
		return history{Name: h.Name}
	case count == 0:
		h.Since = 0
	case !since.IsZero():
		h.Since = since.UnixMilli()
	case h.Since == 0:
		h.Since = now.UnixMilli()
	}
	return h
}

// judge takes the time at which the backlog's job last came to the end of it, and how long that may usually take.
func (h history) judge(cleared, now time.Time, usual time.Duration) report.Backlog {
	b := report.Backlog{Name: h.Name, Trend: h.trend()}
	if h.Since != 0 {
		oldest := max(now.Sub(time.UnixMilli(max(h.Since, cleared.UnixMilli()))), 0)
		b.Waiting, b.OldestSeconds = h.Counts[len(h.Counts)-1], oldest.Round(time.Second).Seconds()
		b.Late = oldest > lateAfter+usual && b.Trend != report.Shrinking
	}
	return b
}

// trend compares the least counts of the earlier and the later half, since work piles up between a job's passes.
func (h history) trend() report.Trend {
	if len(h.Counts) < 2 {
		return report.Level
	}
	half := len(h.Counts) / 2
	earlier, later := slices.Min(h.Counts[:half]), slices.Min(h.Counts[half:])
	switch margin := earlier / 50; { // for the estimates' noise
	case later > earlier+margin:
		return report.Growing
	case later < earlier-margin:
		return report.Shrinking
	}
	return report.Level
}
