package catalog

import (
	"slices"
	"testing"
)

// A small object has no part keys, but its references still lead to them if they exist.
func TestALargeAttemptAtAnUploadIsSetAsideWithoutHarmToTheSmallObjectThatItMade(t *testing.T) {
	t.Parallel()
	w := start(t, 1)
	u := w.upload(key)
	failed := w.large(u)
	for _, p := range failed.Parts {
		w.must(w.PutPart(ctx, u, &p))
	}
	o := &Object{Trace: w.written(key, 1)}
	w.must(w.Complete(ctx, u, []Part{w.part(u, 1, 1)}, o, Condition{}))
	w.must(w.hold().SetAside(ctx, failed))
	w.wantDead(w.Catalog, ids(o.Extents), nil)
}

// The log names the upload, as after an abort or a forged delete, and is trimmed between two of the calls.
func TestALargeObjectKeepsThePartsThatWerePrunedWhileItWasRecorded(t *testing.T) {
	t.Parallel()
	w := start(t, 1)
	u := w.upload(key)
	e, h := w.large(u), w.hold()
	w.must(w.home().writeAll(ctx, append(w.log(w.home(), logRecord{Upload: u.ID}), w.home().deleteListed(u.key())...)))
	h.c = w.before(objectSpace, func() { w.must(w.later(2 * keepLog).Prune(ctx)) })
	if revived, err := h.Revive(ctx, Found{Entry: e, Began: w.now()}); !revived {
		t.Fatalf("it was not revived: %v", err)
	}
	o, err := w.Lookup(ctx, bucket, key)
	w.must(err)
	if extents, _, err := w.Extents(ctx, bucket, o, 0, o.Size); err != nil || !slices.Equal(ids(extents, o.Trace), ids(e.Extents())) {
		t.Errorf("the object has other extents: %v", err)
	}
	w.wantDead(w.Catalog, ids(e.Extents()), nil)
}
