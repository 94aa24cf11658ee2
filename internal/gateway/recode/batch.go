package recode

import (
	"cmp"
	"slices"
	"time"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

// This file decides what is packed, with no I/O.

const (
	// A coded stripe is merged only into a pack so many times its size. So a bucket that fills slowly moves no byte more than a few times.
	leastGrowth = 4
	// A stripe is packed again once a quarter of its bytes have been given up.
	liveToVacant = 3
	// A thin pack that keeps losing objects may be about to lose all, as when they expire. It waits for so many times pack_after.
	longestThinning = 24
	// mostOverhead is more than the label and padding of nearly any run.
	mostOverhead = 2 << 10
)

// source is a stripe whose objects may go into a pack.
type source struct {
	*catalog.Queued
	copies bool // whole ones
}

func (s source) bytes() int64 { return sizeOf(s.Objects) }

func sizeOf(objects []*catalog.Object) (n int64) {
	for _, o := range objects {
		n += o.Size
	}
	return n
}

// thin is true of any source from the queue of thinned packs, since only the ripe ones are read.
func (s source) thin() bool {
	return !s.copies && (s.Thinned != nil || s.bytes() < liveToVacant*s.Vacant)
}

// verdict is what becomes of a pack in the queue of thinned ones.
type verdict int

const (
	sound    verdict = iota // it needs nothing until it loses another object
	thinning                // it is thin, but waits to see whether the rest goes too
	ripe                    // it is packed again
)

// judgeThinned goes by the vacancies in a stripe of some size, which so many objects have shared.
func judgeThinned(vacancies []catalog.Vacancy, size int64, sharers int, now time.Time, packAfter time.Duration) verdict {
	thin := func(vacancies []catalog.Vacancy) bool {
		var bytes int64
		for _, v := range vacancies {
			bytes += v.Length
		}
		runs := int64(len(vacancies))
		room := max(bytes, min(runs*size/int64(sharers), bytes+runs*mostOverhead)) // with their labels
		return size-room < liveToVacant*room
	}
	within := func(d time.Duration) func(catalog.Vacancy) bool {
		return func(v catalog.Vacancy) bool { return now.Sub(v.Since) < d }
	}
	switch {
	case len(vacancies) >= sharers || !thin(vacancies):
		return sound
	case slices.ContainsFunc(vacancies, within(packAfter)) && !thin(slices.DeleteFunc(slices.Clone(vacancies), within(longestThinning*packAfter))):
		return thinning
	}
	return ripe
}

// settled says that packing has nothing to gain from the stripe until it changes.
func (s source) settled(packSize int64) bool {
	large := halfFull(len(s.Objects), s.bytes(), packSize)
	return len(s.Objects) == 0 || large && !s.copies && !s.thin()
}

func halfFull(objects int, bytes, packSize int64) bool {
	return bytes >= packSize/2 || objects >= stripe.MaxSharers/2
}

// batch is the makings of one pack, from one bucket.
type batch struct {
	size    int64 // of a full pack
	sources []source
	bytes   int64
	objects int
	full    bool // its last source had more objects than it has kept
}

// add takes part of a source only if the pack would else be small, since the rest keeps all that stripe's space.
func (b *batch) add(s source) {
	kept := *s.Queued
	fits := b.bytes+s.bytes() <= b.size && b.objects+len(s.Objects) <= stripe.MaxSharers
	if !fits && halfFull(b.objects, b.bytes, b.size) {
		kept.Objects, b.full = nil, true
	}
	for i, o := range kept.Objects {
		if b.bytes+o.Size > b.size || b.objects == stripe.MaxSharers {
			kept.Objects, b.full = s.Objects[:i], true
			break
		}
		b.bytes, b.objects = b.bytes+o.Size, b.objects+1
	}
	b.sources = append(b.sources, source{&kept, s.copies})
}

func (b *batch) last() source { return b.sources[len(b.sources)-1] }

// chosen gives the objects that are worth moving now. The others wait for more of their bucket.
func (b *batch) chosen() (objects []*catalog.Object) {
	sources := slices.Clone(b.sources)
	if !b.full {
		sources = b.worthMerging()
	}
	for _, s := range sources {
		objects = append(objects, s.Objects...)
	}
	return objects
}

func (b *batch) worthMerging() []source {
	sources, bytes, objects := slices.Clone(b.sources), b.bytes, b.objects
	slices.SortStableFunc(sources, func(x, y source) int { return cmp.Compare(y.bytes(), x.bytes()) })
	sources = slices.DeleteFunc(sources, func(s source) bool {
		stays := !s.copies && !s.thin() && leastGrowth*s.bytes() > bytes
		if stays {
			bytes, objects = bytes-s.bytes(), objects-len(s.Objects)
		}
		return stays
	})
	if objects >= stripe.Crowd || bytes >= b.size/2 {
		return sources
	}
	return slices.DeleteFunc(sources, func(s source) bool { return !s.thin() })
}
