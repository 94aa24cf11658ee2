package recovery

import (
	"cmp"
	"crypto/md5"
	"maps"
	"slices"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

// version is an object of which every byte was found.
type version struct {
	catalog.Found
	id        string   // that its label gives, in a bucket with Object Lock
	last      *write   // the one that was committed with it: its trace, if it has one
	writes    []*write // that hold its bytes, or else its trace
	committed int64    // see catalog.CommittedAt
	reopened  bool     // its upload is open, and may list its parts, but is no record of it
}

// completes says that a record is of this version, and lacks some of its parts.
func (v version) completes(e catalog.Entry) bool {
	return e.LacksParts() && e.Object.Upload == v.Object.Upload && e.Object.MD5 == v.Object.MD5 && slices.Equal(e.Object.Parts, v.Object.Parts)
}

// recordedAs says that a record is of this version, or of its upload, which is open and so was never completed.
func (v version) recordedAs(e catalog.Entry) bool {
	if e.Upload != nil {
		return e.Upload.ID == v.Object.Upload && !v.reopened
	}
	return e.Object.MD5 == v.Object.MD5 && e.Object.Size == v.Object.Size && slices.EqualFunc(dataOf(e), dataOf(v.Entry), func(a, b catalog.Write) bool {
		return slices.Equal(a.Extents, b.Extents)
	})
}

func dataOf(e catalog.Entry) []catalog.Write {
	return slices.DeleteFunc(e.Writes(), func(w catalog.Write) bool { return w.Part == catalog.TracePart })
}

func writesOf(e catalog.Entry, byExtent map[stripe.Extent]*write) (writes []*write) {
	for _, w := range e.Writes() {
		if w.Part != catalog.TracePart || len(writes) == 0 {
			writes = append(writes, byExtent[w.Extents[0]])
		}
	}
	return writes
}

// assemble makes objects of one key's writes, and counts the writes that make no sense.
func assemble(writes []*write) (versions []version, malformed int) {
	found, byExtent := distinct(writes), make(map[stripe.Extent]*write, len(writes))
	for _, w := range writes {
		byExtent[w.extents[0]] = w
	}
	for _, w := range slices.SortedFunc(maps.Values(found), (*write).compare) {
		if w.label.Part > 0 {
			continue
		}
		meta, err := catalog.ParseMeta(w.label.Meta)
		if err != nil {
			malformed++
			continue
		}
		e, whole, err := objectOf(w, meta, found)
		if err != nil {
			malformed++
		}
		if !whole {
			continue
		}
		v := version{Found: catalog.Found{Entry: e, Life: w.label.Life, Began: w.time(), WasLocked: meta.Version != ""}, id: meta.Version, last: w, writes: writesOf(e, byExtent)}
		v.Stored, v.BeforeLedgers = w.extents[0].Stripe.Blob().Time(), w.label.Framing == stripe.Checksummed
		for _, part := range found {
			if w.label.Upload != "" && part.label.Upload == w.label.Upload && part.time().Before(v.Began) {
				v.Began = part.time()
			}
		}
		// An upload has made one object at most. Its other traces are of requests that failed.
		i := slices.IndexFunc(versions, func(other version) bool { return w.label.Upload != "" && other.Object.Upload == w.label.Upload })
		if i < 0 {
			versions = append(versions, v)
		} else if w.flaws() <= versions[i].last.flaws() {
			versions[i] = v
		}
	}
	return versions, malformed
}

// distinct keeps one of each client's write, by its first origin: the write itself, or a copy that packing or recoding made
// of it or of an earlier copy.
func distinct(writes []*write) map[writeID]*write {
	found, firstOrigins := make(map[writeID]*write, len(writes)), make(map[writeID]writeID, len(writes))
	for _, w := range slices.SortedFunc(slices.Values(writes), (*write).compare) {
		own, first := idOf(w.extents[0]), cmp.Or(firstOrigins[idOf(w.origin())], idOf(w.origin()))
		if other := found[first]; other == nil || other.md5 == w.md5 && w.flaws() <= other.flaws() {
			found[first] = w
		} else if other.md5 != w.md5 { // so it is no copy, whatever its label says
			found[own], first = w, own
		}
		firstOrigins[own] = first
	}
	return found
}

// objectOf gives the object that a write is, or is the trace of. It is not whole if a part is missing, as while it is being freed.
func objectOf(w *write, meta catalog.Meta, found map[writeID]*write) (_ catalog.Entry, whole bool, _ error) {
	l := w.label
	o := &catalog.Object{Key: l.Key, Modified: w.time(), Headers: meta.Headers, Tags: meta.Tags, Lock: meta.LockAt(w.time())}
	e := catalog.Entry{Bucket: l.Bucket, Object: o}
	if l.Part != catalog.TracePart {
		o.MD5, o.Checksum, o.Size, o.Extents = w.md5, w.checksum, w.size, w.extents
		return e, true, nil
	}
	trace, err := catalog.ParseTrace(w.trace)
	if err != nil {
		return e, false, err
	}
	o.MD5, o.Checksum, o.Trace = trace.MD5, trace.Checksum, w.extents
	if l.Upload == "" {
		o.MD5 = md5.Sum(nil)
		return e, true, nil
	}
	chosen := make([]catalog.Part, len(trace.Parts))
	for i, traced := range trace.Parts {
		chosen[i] = catalog.Part{Number: traced.Number, MD5: md5.Sum(nil)}
		if p := found[writeID{traced.Blob, traced.Offset}]; p != nil && p.size == traced.Size && p.label.Upload == l.Upload {
			chosen[i] = catalog.Part{Number: traced.Number, Size: p.size, MD5: p.md5, Checksum: p.checksum, Modified: p.time(), Extents: p.extents}
		} else if traced.Size > 0 {
			return e, false, nil
		}
	}
	e, err = catalog.Assemble(&catalog.Upload{Bucket: l.Bucket, Key: l.Key, ID: l.Upload}, chosen, o)
	return e, err == nil, err
}
