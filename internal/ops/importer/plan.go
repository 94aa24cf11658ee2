package importer

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/regrow-archive/regrow/internal/catalog"
)

// imported is what the version's copy will say of it.
func (v version) imported(source uint64) catalog.Imported {
	date := v.LastModified.UnixMilli()
	return catalog.Imported{Date: date, Mark: v.markAt(date), Source: source}
}

func (v version) mark() uint64 { return cmp.Or(v.formerMark, v.markAt(v.LastModified.UnixMilli())) }

func (v version) markAt(date int64) uint64 {
	return hashOf(cmp.Or(v.VersionId, catalog.NullVersion), v.ETag, date)
}

func (s *Source) mark() uint64 { return hashOf(strings.ToLower(s.URL.Host), s.Bucket) }

// hashOf is never zero.
func hashOf(facts ...any) uint64 {
	sum := sha256.Sum256(fmt.Appendln(nil, facts...))
	return binary.BigEndian.Uint64(sum[:]) | 1
}

// keyError is a failure whose cause is in one key, and says nothing of the next.
type keyError string

func (e keyError) Error() string { return string(e) }

const (
	toStartOver = "to take the source's, erase it here with all its versions, and run with --take-source"

	errConflict  keyError = "it was written here, and changed at the source after that; " + toStartOver
	errDeleted   keyError = "it was deleted here, and changed at the source after that; to take the source's, run with --take-source"
	errElsewhere keyError = "it was imported from another bucket or URL; give that --from if it is the same server, or else another --to"
	errWentBack  keyError = "an older version is current at the source than the one that was imported last; " + toStartOver
	errBelow     keyError = "the source has a version that is not here, and belongs under one that is; " + toStartOver
	errAmended   keyError = "its tags or its lock differ from the source's, and may have been set here; to take the source's, run with --take-source"
	errRetagged  keyError = "it was written again at the source, and its tags here may be a client's; to take the source's, run with --take-source"
	errShorter   keyError = "the source retains it in compliance mode, and the archive for longer in governance mode; set the retention that you want here"
)

// outcome is what a report says of a key, beside a failure.
type outcome struct {
	changed   bool // by this run
	newerHere bool // it differs from the source's by a client's change here, and is left so
	gone      bool // it keeps a version or a hold that the source no longer has
	redated   bool // some version shows another date than its original
}

func (o *outcome) add(p outcome) {
	*o = outcome{o.changed || p.changed, o.newerHere || p.newerHere, o.gone || p.gone, o.redated || p.redated}
}

// copyOf is a version here, with the one at the source that it was imported from.
type copyOf struct {
	*catalog.Object
	original version
}

// sides are all that is known of one key.
type sides struct {
	source    []version         // oldest first
	from      uint64            // the source's mark
	versioned bool              // likewise the source
	here      []*catalog.Object // newest first
	replaces  bool              // the bucket here has no versioning
	deletes   catalog.Deletes   // needed only if some version is absent here
}

// plan accounts for each of a key's versions at the source: it is among copies or todo, or else outcome or err says why not.
type plan struct {
	outcome
	copies []copyOf
	todo   []version
	after  uint64 // the mark that the first of todo goes on top of
	err    error
}

// recognise finds the versions whose dates have moved since they were imported, as SeaweedFS moves them for a change of their locks.
// It gives each the mark that its copy has, or had. Only a real id can show that it is still the same version.
func (s *sides) recognise() {
	unclaimed := maps.Clone(s.deletes.Imported) // the dates of marks that no version of the source has
	if unclaimed == nil {
		unclaimed = make(map[uint64]int64)
	}
	for _, o := range s.here {
		if i := o.Headers.Imported; i.Mark != 0 {
			unclaimed[i.Mark] = i.Date
		}
	}
	var strangers []*version
	s.source = slices.Clone(s.source)
	for i := range s.source {
		v := &s.source[i]
		if _, known := unclaimed[v.mark()]; known {
			delete(unclaimed, v.mark())
		} else if v.VersionId != "" && v.VersionId != catalog.NullVersion {
			strangers = append(strangers, v)
		}
	}
	for _, v := range strangers {
		for mark, date := range unclaimed {
			// A copy that is here goes before an earlier one that was removed.
			if v.markAt(date) == mark && (v.formerMark == 0 || s.removed(*v)) {
				v.formerMark = mark
			}
		}
	}
}

func (s sides) removed(v version) bool {
	_, is := s.deletes.Imported[v.mark()]
	return is
}

// match also parts the versions that are absent here into those below the last that is present, and those above it.
func (s sides) match() (copies []copyOf, below, above []version) {
	byMark, seen := make(map[uint64]*catalog.Object), make(map[uint64]bool)
	for _, o := range slices.Backward(s.here) {
		byMark[o.Headers.Imported.Mark] = o
	}
	for _, v := range s.source {
		switch mark := v.mark(); {
		case seen[mark]: // the listing has repeated it
		case byMark[mark] == nil:
			seen[mark], above = true, append(above, v)
		default:
			seen[mark], copies, below, above = true, append(copies, copyOf{byMark[mark], v}), append(below, above...), nil
		}
	}
	return copies, below, above
}

// compare decides what to copy. A version can only go on top, and never on top of what a client has written. Nor does it go
// where a client has deleted, unless takeSource says so.
func (s sides) compare(takeSource bool) (p plan) {
	s.recognise()
	copies, below, above := s.match()
	p.copies = copies
	current := make(map[uint64]bool)
	for _, c := range copies {
		current[c.Headers.Imported.Mark] = true
		p.redated = p.redated || c.Date().UnixMilli() != c.original.LastModified.UnixMilli()
	}
	p.gone = s.versioned && slices.ContainsFunc(s.here, func(o *catalog.Object) bool {
		return o.Headers.Imported.Source == s.from && !current[o.Headers.Imported.Mark]
	})
	if slices.ContainsFunc(below, func(v version) bool { return !s.removed(v) }) {
		p.err = errBelow
	} else if len(below) > 0 {
		p.newerHere = true
	}

	var newest catalog.Object
	if len(s.here) > 0 {
		newest = *s.here[0]
	}
	last := newest.Headers.Imported
	leave := func(since int64, conflict error) {
		if slices.ContainsFunc(above, func(v version) bool { return !s.removed(v) && v.LastModified.UnixMilli() > since }) {
			p.err = conflict
		} else {
			p.newerHere = true
		}
	}
	switch {
	case len(s.here) > 0 && last.Mark == 0:
		leave(newest.Modified.UnixMilli(), errConflict)
	case len(s.here) > 0 && last.Source != s.from && !current[last.Mark]:
		p.err = errElsewhere
	case !takeSource && (len(s.here) == 0 && !s.deletes.Last.IsZero() || slices.ContainsFunc(above, s.removed)):
		leave(s.deletes.Last.UnixMilli(), errDeleted)
	case len(above) == 0 && copies[len(copies)-1].Object != s.here[0]:
		p.err = errWentBack
	case !takeSource && len(above) > 0 && s.replaces && newest.Retagged():
		p.err = errRetagged
	default:
		p.todo, p.after = above, last.Mark
	}
	return p
}

// amendment says which of the source's properties a version is to be given.
type amendment struct {
	outcome
	tags, retention, hold bool
	err                   error
}

// compareProperties takes over what has changed at the source since the import, unless a client has changed it here too.
// It never weakens a lock.
func compareProperties(there properties, here *catalog.Object, takeSource bool) (a amendment) {
	source, now, given := catalog.DigestsOf(there.tags, there.lock), catalog.DigestsOf(here.Tags, here.Lock), here.AsImported
	shared := given.Shared()
	mayTake := func(source, now, given, shared uint32) bool {
		switch {
		case now == given || takeSource:
			return true
		case source == shared:
			a.newerHere = true
		default:
			a.err = errAmended
		}
		return false
	}
	a.tags = !slices.Equal(there.tags, here.Tags) && mayTake(source.Tags, now.Tags, given.Tags, shared.Tags)

	switch stricter := there.lock.Mode == catalog.Compliance && here.Lock.Mode != catalog.Compliance; {
	case !stricter && there.lock.Until <= here.Lock.Until, !mayTake(source.Retention, now.Retention, given.Retention, shared.Retention):
	case there.lock.Until < here.Lock.Until:
		a.err = errShorter
	default:
		a.retention = true
	}

	switch {
	case source.Hold == now.Hold:
	case there.lock.Hold == catalog.HoldOn:
		a.hold = mayTake(source.Hold, now.Hold, given.Hold, shared.Hold)
	case source.Hold == shared.Hold:
		a.newerHere = true
	default:
		a.gone = true
	}
	return a
}
