package catalog

import (
	"slices"
	"testing"
)

func TestARestampUndoesNoChange(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(*world){
		"an overwrite": func(w *world) { w.put(key, "newer") },
		"a delete":     func(w *world) { w.must(w.Delete(ctx, bucket, key, Condition{})) },
		"new tags":     func(w *world) { w.must(failure(w.SetTags(ctx, Name{Bucket: bucket, Key: key}, Tags{{Key: "k"}}))) },
		"versioning":   func(w *world) { w.with(Enabled) },
	} {
		t.Run(name, func(t *testing.T) {
			w := start(t, 1)
			a, err := w.overtaken(func() { change(w) }).Admit(ctx, bucket, key, Condition{})
			w.must(err)
			a.Condition.Still = w.put(key, "old")
			w.want(failure(a.Restamp(ctx, Properties{Headers: Headers{ContentType: "a/b"}})), ErrReplaced)
		})
	}
}

func TestARestampKeepsTheStripesThatItsVersionHasByThen(t *testing.T) {
	t.Parallel()
	w := start(t, 1)
	o, packed := w.put(key, "old"), w.written(key, 1)
	a, err := w.overtaken(func() { w.must(w.Relocate(ctx, bucket, o, Write{0, o.Extents}, packed)) }).Admit(ctx, bucket, key, Condition{Still: o})
	w.must(err)
	w.must(failure(a.Restamp(ctx, Properties{Headers: Headers{ContentType: "a/b"}})))
	now, err := w.Lookup(ctx, bucket, key)
	if err != nil || !slices.Equal(now.Extents, packed) || !slices.Equal(w.released(), ids(o.Extents)) {
		t.Errorf("the key has %+v, and %v are released: %v", now, w.released(), err)
	}
}

func TestALostObjectDoesNotReturnToItsKeyWithItsFormerHeadersOrTags(t *testing.T) {
	t.Parallel()
	for _, changed := range []string{"nothing", "headers", "tags"} {
		w := start(t, 1)
		o := w.put(key, "old")
		switch changed {
		case "headers":
			a, err := w.Admit(ctx, bucket, key, Condition{Still: o})
			w.must(err)
			w.must(failure(a.Restamp(ctx, Properties{Headers: Headers{ContentType: "a/b"}})))
		case "tags":
			w.must(failure(w.SetTags(ctx, named(o), Tags{{Key: "k"}})))
			w.want(w.Relocate(ctx, bucket, o, Write{0, o.Extents}, w.written(key, 1)), ErrPrecondition) // whose label is later than the mark
		}
		w.must(w.home().writeAll(ctx, w.home().deleteListed(objectKey(bucket, key))))
		written := o.Extents[0].Stripe.Blob().Time()
		vacant, err := w.Vacant(ctx, Found{Entry: Entry{Bucket: bucket, Object: o}, Began: written, Stored: written})
		if err != nil || vacant != (changed == "nothing") {
			t.Errorf("after a change of %s, vacant is %v: %v", changed, vacant, err)
		}
	}
}
