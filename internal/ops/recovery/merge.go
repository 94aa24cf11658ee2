package recovery

import (
	"cmp"
	"crypto/md5"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/meta/catalog"
)

// AsideBucket gets the versions that a restore found whole but did not make current.
const AsideBucket = catalog.AsideBucket

type name = catalog.Name

func nameOf(e catalog.Entry) name { return name{Bucket: e.Bucket, Key: e.Key()} }

// news is what is known of one key apart from its object in the backup.
type news struct {
	versions []catalog.Entry
	disowned []catalog.Entry // deleted without a trace, or lost
	uploads  []catalog.Entry // never completed
	were     []catalog.Entry // its uploads as a group that is behind has them
	remains  []stripe.Extent // of versions that were deleted, and are half freed. Unless released, they look like lost objects
	gone     bool            // the report counts it so
	garbage  []stripe.Extent // of uploads that were aborted, and of completions that were not taken

	wrote  map[*catalog.Object]*write        // the versions that were made of fragments
	unless map[*catalog.Object]catalog.Entry // the open upload that stands if a completion with no verdict does not
}

func about(all map[name]*news, key name) *news {
	if all[key] == nil {
		all[key] = &news{wrote: make(map[*catalog.Object]*write), unless: make(map[*catalog.Object]catalog.Entry)}
	}
	return all[key]
}

// upload collects a multipart upload's parts, from the backup and from fragments.
type upload struct {
	catalog.Upload
	written  map[catalog.TracedPart]catalog.Part
	latest   map[int]catalog.Part
	torn     map[int]bool     // by number: the latest is
	replaced map[writeID]bool // by a verdict, in any upload
	traces   []*write
	ended    bool // its group had committed a part of it, and no longer has it
	aborted  bool // by a verdict
	wasOpen  bool // in the records, or by a verdict
}

// add takes the later of two parts of a number, unless only that one is torn. Had it been acknowledged, a verdict would have
// replaced the other.
func (u *upload) add(as catalog.TracedPart, p catalog.Part, torn bool) {
	u.written[as] = p
	other, taken := u.latest[p.Number]
	loses := taken && (p.Modified.Before(other.Modified) || torn && !u.torn[p.Number])
	if !loses && !u.replaced[writeID{as.Blob, as.Offset}] {
		u.latest[p.Number], u.torn[p.Number] = p, torn
	}
}

// digest makes objects and uploads of the writes that were found, and of the uploads that were open.
// It leaves out those that make no sense, and names one of them in its error.
func digest(writes []*write, open []catalog.Entry, replaced map[writeID]bool) (all map[name]*news, senseless error) {
	all = make(map[name]*news)
	uploads := make(map[string]*upload)
	uploadOf := func(u catalog.Upload) *upload {
		if uploads[u.ID] == nil {
			uploads[u.ID] = &upload{
				Upload: u, replaced: replaced,
				written: make(map[catalog.TracedPart]catalog.Part), latest: make(map[int]catalog.Part), torn: make(map[int]bool),
			}
		}
		return uploads[u.ID]
	}
	wasOpen := make(map[string]bool)
	for _, e := range open {
		u := uploadOf(*e.Upload)
		wasOpen[u.ID], u.wasOpen = true, true
		for _, p := range e.Parts {
			u.add(p.Traced(), p, false)
		}
	}
	for _, w := range slices.SortedFunc(slices.Values(writes), (*write).compare) {
		l := w.label
		headers, err := catalog.ParseHeaders(l.Meta)
		switch {
		case err != nil:
			senseless = fmt.Errorf("the label of %s/%s: %w", l.Bucket, l.Key, err)
		case w.released && !wasOpen[l.Upload]: // or else it may be a sibling that was released
		case l.Upload == "":
			n, e := about(all, w.name()), objectOf(w, headers)
			n.add(e, w.disowned || w.leftover)
			n.wrote[e.Object] = w
		case (w.released || w.leftover) && l.Part == catalog.TracePart: // without it the upload stays open, and keeps its parts
		default:
			uploadOf(catalog.Upload{Bucket: l.Bucket, Key: l.Key, ID: l.Upload, Started: w.time(), Headers: headers, Life: l.Life}).take(w)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(uploads)) {
		u := uploads[id]
		u.ended = u.ended && !wasOpen[id] || u.aborted
		if err := u.conclude(about(all, name{Bucket: u.Bucket, Key: u.Key})); err != nil {
			senseless = fmt.Errorf("an upload to %s/%s: %w", u.Bucket, u.Key, err)
		}
	}
	return all, senseless
}

func (n *news) add(e catalog.Entry, disowned bool) {
	if disowned {
		n.disowned = append(n.disowned, e)
	} else {
		n.versions = append(n.versions, e)
	}
}

func objectOf(w *write, headers catalog.Headers) catalog.Entry {
	o := &catalog.Object{Key: w.label.Key, Modified: w.time(), Headers: headers}
	if w.label.Part == catalog.TracePart {
		trace, _ := catalog.ParseTrace(w.trace) // an empty object needs nothing else of it
		o.MD5, o.Checksum, o.Trace = md5.Sum(nil), trace.Checksum, w.extents
	} else {
		o.MD5, o.Checksum, o.Size, o.Extents = w.md5, w.checksum, w.size, w.extents
	}
	return catalog.Entry{Bucket: w.label.Bucket, Object: o}
}

func (u *upload) take(w *write) {
	u.aborted = u.aborted || w.aborted
	if w.label.Part == catalog.TracePart {
		u.traces = append(u.traces, w)
		return
	}
	u.ended = u.ended || w.disowned
	origin := catalog.Part{Number: w.label.Part, Size: w.size, Extents: []stripe.Extent{w.origin()}}
	received := w.time()
	if w.label.Received != 0 {
		received = time.UnixMilli(w.label.Received).UTC()
	}
	u.add(origin.Traced(), catalog.Part{
		Number: w.label.Part, Size: w.size, MD5: w.md5, Checksum: w.checksum, Modified: received, Extents: w.extents,
	}, w.torn)
}

// conclude makes an object of an upload whose trace and chosen parts are all there. An upload with
// no trace stays open. With a trace and a part missing, the object was deleted and is half freed.
func (u *upload) conclude(n *news) error {
	parts := slices.SortedFunc(maps.Values(u.latest), func(a, b catalog.Part) int { return a.Number - b.Number })
	if slices.ContainsFunc(parts, func(p catalog.Part) bool { return p.Checksum.Algorithm != u.Checksum.Algorithm }) {
		u.Checksum = catalog.Checksum{} // a part of 0.1.0 has none to contribute
	}
	open := catalog.Entry{Bucket: u.Bucket, Upload: &u.Upload, Parts: parts}
	if len(u.traces) == 0 {
		if u.aborted {
			for _, p := range u.written {
				n.garbage = append(n.garbage, p.Extents...)
			}
		} else if !u.ended {
			n.uploads = append(n.uploads, open)
		}
		return nil
	}
	w := u.traces[len(u.traces)-1] // an earlier one is of a request that failed, or of the same one
	if i := slices.IndexFunc(u.traces, func(w *write) bool { return w.committed }); i >= 0 {
		w = u.traces[i]
	}
	undecided := !w.committed && w.label.Saw != nil && !w.disowned && !u.ended
	trace, err := catalog.ParseTrace(w.trace)
	if err != nil {
		return err
	}
	chosen := make([]catalog.Part, len(trace.Parts))
	for i, traced := range trace.Parts {
		p, found := u.written[traced]
		if !found && traced.Size > 0 {
			n.remains = append(n.remains, w.extents...)
			if undecided && u.wasOpen { // a part was replaced meanwhile
				n.uploads = append(n.uploads, open)
			}
			return nil
		}
		chosen[i], chosen[i].Number = p, traced.Number
	}
	e, err := catalog.Assemble(&u.Upload, chosen, &catalog.Object{
		MD5: trace.MD5, Checksum: trace.Checksum, Modified: w.time(), Headers: u.Headers, Trace: w.extents,
	})
	n.add(e, w.disowned || u.ended)
	n.wrote[e.Object] = w
	if undecided {
		n.unless[e.Object] = open
	}
	return err
}

// same says that e is the object again. An upload that was completed while the backup ran can be in it twice,
// and an object that was recoded since is found again.
func same(object, e catalog.Entry) bool {
	return object.Object.Upload == e.UploadID() && (e.UploadID() != "" || slices.Equal(object.Extents(), e.Extents()))
}

// offer adds a version whose record is known, in the place of whatever was made of its fragments.
func (n *news) offer(object catalog.Entry, disowned bool) {
	for _, list := range []*[]catalog.Entry{&n.versions, &n.disowned, &n.uploads} {
		*list = slices.DeleteFunc(*list, func(e catalog.Entry) bool { return same(object, e) })
	}
	n.add(object, disowned)
}

// mend gives a record that lacks parts those that its trace names.
func (n *news) mend(saved *catalog.Entry) {
	for _, e := range slices.Concat(n.versions, n.disowned) {
		if saved.LacksParts() && same(*saved, e) && e.Object.MD5 == saved.Object.MD5 && slices.Equal(e.Object.Parts, saved.Object.Parts) {
			saved.Parts = e.Parts
		}
	}
}

// resolve picks a key's version: the latest, or in a write-once bucket the first. saved is the
// backup's, or nil. It returns the entries to restore under the key, and those to set aside.
func (n *news) resolve(saved *catalog.Entry, writeOnce bool) (keep, aside []catalog.Entry) {
	again := func(e catalog.Entry) bool { return saved != nil && same(*saved, e) }
	versions := slices.DeleteFunc(slices.Clone(n.versions), again)
	if saved != nil {
		versions = slices.Insert(versions, 0, *saved)
	}
	unordered := versions
	if writeOnce && saved != nil {
		unordered = versions[1:]
	}
	slices.SortStableFunc(unordered, func(a, b catalog.Entry) int { return a.Object.Modified.Compare(b.Object.Modified) })
	if !writeOnce {
		slices.Reverse(versions)
	}
	current := min(1, len(versions))
	keep = slices.Concat(versions[:current], slices.DeleteFunc(slices.Clone(n.uploads), again))
	aside = slices.Concat(versions[current:], slices.DeleteFunc(slices.Clone(n.disowned), again))
	// Even an empty version has a trace, which without an owner would look like a lost object.
	return keep, slices.DeleteFunc(aside, func(e catalog.Entry) bool { return len(e.Extents()) == 0 })
}

// setAside renames an object into AsideBucket. Its stripes belong to one group, so the last number
// of the new key is whichever puts it in that group.
func setAside(e catalog.Entry, groupOf func(bucket, key string) stripe.Group) catalog.Entry {
	const maxOldName = 900 // S3 allows 1,024 bytes
	o, first := *e.Object, e.Extents()[0]
	old := []rune(e.Bucket + "/" + o.Key)
	for len(string(old)) > maxOldName {
		old = old[:len(old)-1]
	}
	stem := fmt.Sprintf("%s.%s.%v-%d-", string(old), o.Modified.Format("20060102T150405Z"), first.Stripe, first.Offset)
	for n := 0; ; n++ {
		o.Key = fmt.Sprint(stem, n)
		if groupOf(AsideBucket, o.Key) == first.Stripe.Blob().Group() {
			return catalog.Entry{Bucket: AsideBucket, Object: &o, Parts: e.Parts}
		}
	}
}

func compareNames(a, b name) int {
	return cmp.Or(cmp.Compare(a.Bucket, b.Bucket), cmp.Compare(a.Key, b.Key))
}
