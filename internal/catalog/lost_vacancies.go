package catalog

import (
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
)

// A run with no record, reference or vacancy is of a lost object, unless its vacancy was among changes that were given up.
// Those concern only the stripes from around that loss. Each loss leaves a row with the dates of the first and the last of them.
// One that has left none, as does the load of a backup from before format 3, concerns all stripes up to marksSinceKey.

// lostVacancies are those rows, and that one.
type lostVacancies struct {
	periods    []*keyValue
	marksSince *keyValue
}

var lostPeriods = under(lostSpace)

// concern says that a stripe from this time may lack vacancies.
func (l lostVacancies) concern(t time.Time) bool {
	return slices.ContainsFunc(l.all(), func(period *keyValue) bool {
		return string(period.Key) <= timeKey(lostSpace, t) && markedSince(period, t)
	})
}

func (l lostVacancies) all() []*keyValue {
	explains := func(period *keyValue) bool { return string(period.Value) >= string(l.marksSince.Value) }
	if l.marksSince == nil || slices.ContainsFunc(l.periods, explains) {
		return l.periods
	}
	return append(slices.Clip(l.periods), firstRow(timeKey(lostSpace, time.UnixMilli(0)), string(l.marksSince.Value)))
}

// andNow gives the rows to put for another loss, of the changes after those that are dated in seconds.
func (l lostVacancies) andNow(seconds []*keyValue, now time.Time) []*mvccpb.KeyValue {
	first := time.UnixMilli(0)
	if len(seconds) > 0 { // a pack is committed for some time after its date
		first = slices.MinFunc([]time.Time{secondOf(seconds[len(seconds)-1].Key), now}, time.Time.Compare).Add(-keepMarks)
	}
	period := firstRow(timeKey(lostSpace, first), timeKey("", now))
	implied := slices.Clone(l.all()[len(l.periods):])
	return append(slices.DeleteFunc(implied, func(row *keyValue) bool { return string(row.Key) == string(period.Key) }), period)
}
