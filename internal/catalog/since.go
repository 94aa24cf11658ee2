package catalog

import (
	"slices"
	"time"
)

// A version keeps its date, as in S3. So a key's date goes back when its newest version is deleted, or when it was written by a
// clock that was far ahead. The record then says until when the key may have shown another version.

// ChangedSince says whether a key whose current version is o may have had another at a date, which is in whole seconds.
// It takes o's own date to be from o: see SharesDate.
func (o *Object) ChangedSince(date time.Time) bool {
	own := o.Date().Truncate(time.Second)
	return own.After(date) || own.Before(date) && !o.otherUntil.Before(date)
}

// SharesDate says that a date is o's own, and that another version of its key may have had it too.
func (o *Object) SharesDate(date time.Time) bool {
	return o.secondShared && date.Unix() == o.Date().Unix()
}

// sharesSecond says whether the key may have had another version with a date in the second of a new one. It errs towards yes,
// which costs only a 304: a cell or a round may be another key's.
func (s *replacement) sharesSecond(o, before *Object, seen snapshot) bool {
	second := o.Date().Truncate(time.Second)
	switch {
	case seen.first(seenRound) != nil: // it may overtake versions that it has not seen
		return true
	case before != nil:
		return before.Date().Unix() == second.Unix() || before.otherUntil.Unix() == second.Unix()
	}
	return string(seen.first(seenCell).GetValue()) >= timeKey("", second)
}

// succeed notes what a new version, which has been dated, takes the place of. before is nil if the key has nothing.
func (o *Object) succeed(before *Object, seen snapshot) {
	var other time.Time
	if before != nil {
		other = latestOf(before.Date(), before.otherUntil)
	} else if seconds := seen.all(seenSeconds); seen.first(seenCell) != nil && len(seconds) > 0 {
		other = secondOf(seconds[len(seconds)-1].Key).UTC() // no version that was deleted had a later one
	}
	o.otherUntil = time.Time{}
	if other.Unix() > o.Date().Unix() {
		o.otherUntil = other
	}
}

func latestOf(times ...time.Time) time.Time { return slices.MaxFunc(times, time.Time.Compare) }
