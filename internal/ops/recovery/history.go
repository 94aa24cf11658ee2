package recovery

import (
	"slices"

	"github.com/regrow-archive/regrow/internal/meta/catalog"
)

// history orders the verdicts of one group.
type history struct {
	forkedAt map[uint64]int64 // by era: the first revision of which the group is known to have lost what it then was, if it went on afterwards
	before   map[link]catalog.Link
}

type link struct {
	era uint64
	catalog.Link
}

func historyOf(all []verdict, live bool) history {
	h := history{make(map[uint64]int64), make(map[link]catalog.Link)}
	for _, v := range all {
		if !v.Placed() {
			continue
		}
		era, lost := v.At.Era, v.At.Revision
		if v.Follows != nil && v.Follows.Revision < lost {
			h.before[link{era, v.Link()}], lost = *v.Follows, v.Follows.Revision+1
		}
		if fork, known := h.forkedAt[era]; live && v.lacked && (!known || lost < fork) {
			h.forkedAt[era] = lost
		}
	}
	return h
}

// apart says whether two changes of one era are of different histories. That is not known if a verdict between them is missing.
func (h history) apart(a, b verdict) (apart, known bool) {
	if a.At.Revision < b.At.Revision {
		a, b = b, a
	}
	at, known := a.Link(), b.Follows != nil
	for known && at.Revision > b.At.Revision {
		at, known = h.before[link{a.At.Era, at}]
	}
	return known && at != b.Link(), known
}

// after says that a was decided later than b.
func (h history) after(a, b verdict) bool {
	if a.At.Era != b.At.Era {
		return a.At.Era > b.At.Era
	}
	fork, forked := h.forkedAt[a.At.Era]
	switch gap := a.Time().Sub(b.Time()); {
	case forked && a.lacked && !b.lacked:
		return !h.after(b, a)
	case forked && b.lacked && !a.lacked: // the group made a before it lost b, or else after it had gone back
		return a.At.Revision >= fork && gap > -timesBlur || gap > timesBlur
	case (gap > 0) != (a.At.Revision > b.At.Revision):
		if apart, known := h.apart(a, b); apart || !known && gap.Abs() > timesBlur {
			return gap > 0
		}
	}
	return a.At.Revision > b.At.Revision
}

// withoutOvertakenEnds leaves out the delete of a bucket if another history has written to that bucket since.
func (h history) withoutOvertakenEnds(all []verdict) []verdict {
	written := make(map[string]verdict) // by bucket: the latest
	for _, v := range all {
		adds := v.Placed() && (v.Kind == catalog.Committed || v.Kind == catalog.UploadBegun)
		if adds && v.Time().After(written[v.Bucket].Time()) {
			written[v.Bucket] = v
		}
	}
	return slices.DeleteFunc(slices.Clone(all), func(v verdict) bool {
		w, used := written[v.Bucket]
		if v.Kind != catalog.BucketDeleted || !used || w.At.Era != v.At.Era {
			return false
		}
		apart, _ := h.apart(w, v)
		return apart && h.after(w, v)
	})
}

// sawAfter is after for a key that was seen absent, which has no receipt and no link to place it in a history. It must be
// later by every measure, or else so much later by the clock that the other is of a history which the group had lost.
func (v verdict) sawAfter(other verdict) bool {
	gap := v.Time().Sub(other.Time())
	return v.lacked && gap > 0 && v.At.Compare(other.At) > 0 || other.lacked && gap > timesBlur && v.At.Era == other.At.Era
}
