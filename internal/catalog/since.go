package catalog

import (
	"slices"
	"time"
)

// A version keeps its date, as in S3. So a key's date goes back when its newest version is deleted, or when it was written by a
// clock that was far ahead. The record then says until when the key may have shown another version.

// ChangedSince says whether a key whose current version is o may have had another at a date, which is in whole seconds.
// Whoever gives o's own date has it from o.
func (o *Object) ChangedSince(date time.Time) bool {
	own := o.Modified.Truncate(time.Second)
	return own.After(date) || own.Before(date) && !o.otherUntil.Before(date)
}

// succeed notes what a new version, which has been dated, takes the place of. before is nil if the key has nothing.
func (o *Object) succeed(before *Object, seen snapshot) {
	var other time.Time
	if before != nil {
		other = latestOf(before.Modified, before.otherUntil)
	} else if seconds := seen.all(seenSeconds); seen.first(seenCell) != nil && len(seconds) > 0 {
		other = secondOf(seconds[len(seconds)-1].Key).UTC() // no version that was deleted had a later one
	}
	o.otherUntil = time.Time{}
	if other.Unix() > o.Modified.Unix() {
		o.otherUntil = other
	}
}

func latestOf(times ...time.Time) time.Time { return slices.MaxFunc(times, time.Time.Compare) }
