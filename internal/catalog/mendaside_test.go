package catalog

import "testing"

// A search mends an object that was set aside, if it meets a copy that recoding is just making of one of its parts.
func TestMendingWhatWasSetAsideTakesNoReference(t *testing.T) {
	t.Parallel()
	w := start(t, 1)
	live, h := w.put(key, "twice"), w.hold()
	w.must(h.SetAside(ctx, Entry{Bucket: bucket, Object: &Object{Key: key, Size: live.Size, Extents: attempt(live.Extents)}}))
	page, err := w.List(ctx, AsideBucket, Query{Limit: 1})
	w.must(err)
	owners, err := w.Owners(ctx, Name{Bucket: AsideBucket, Key: page.Entries[0].Key}, nil)
	w.must(err)
	_, err = h.Mend(ctx, owners[0])
	w.must(err)
	w.wantDead(w.Catalog, ids(live.Extents), nil)
}
