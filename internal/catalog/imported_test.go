package catalog

import (
	"testing"
	"time"
)

var longAgo = time.Date(2011, 3, 4, 5, 6, 7, 0, time.UTC)

// imports gives the date that the key then shows.
func (w *world) imports(date time.Time, mark, after uint64) time.Time {
	w.t.Helper()
	o, step := w.object(key, "imported", 1), Import{Imported{Date: date.UnixMilli(), Mark: mark}, after}
	o.Headers.Imported = step.Imported
	w.must(w.Commit(ctx, bucket, o, Condition{Import: step}))
	o, err := w.Lookup(ctx, bucket, key)
	w.must(err)
	return o.Date()
}

func TestAnImportAfterADeleteSetsNoDateBack(t *testing.T) {
	for name, afterwards := range map[string]func(*world){
		"at once":                 func(*world) {},
		"with versioning":         func(w *world) { w.must(w.SetVersioning(ctx, bucket, Enabled)) },
		"when its mark has gone":  func(w *world) { w.account(undisturbed) },
		"when its marks are lost": func(w *world) { w.dropRows(cellOf(bucket, key), markOf(bucket, key)); w.must(w.DistrustMarks(ctx)) },
	} {
		w := start(t, 1)
		shown := w.put(key, "a client's").Date()
		w.must(w.Delete(ctx, bucket, key, Condition{}))
		afterwards(w)
		if got := w.imports(longAgo, 1, 0); got.Before(shown) {
			t.Errorf("%s: the date went from %v to %v", name, shown, got)
		}
	}
}

func TestAnImportKeepsItsDateWhateverElseWasDeleted(t *testing.T) {
	w := start(t, 1)
	w.deleteNeighbour()
	if got := w.imports(longAgo, 1, 0); !got.Equal(longAgo) {
		t.Errorf("it is of %v", got)
	}
}

// S3 dates a multipart object by its upload's start, so a later version may have an earlier date.
func TestAnImportOfVersionsSetsNoDateBack(t *testing.T) {
	w := start(t, 1)
	w.must(w.SetVersioning(ctx, bucket, Enabled))
	w.imports(longAgo, 1, 0)
	if got := w.imports(longAgo.Add(-time.Hour), 2, 1); !got.Equal(longAgo) {
		t.Errorf("it is of %v", got)
	}
}

// A later run goes on from that date if the original is gone from the source.
func TestAnImportThatShowsALaterDateKeepsTheOriginals(t *testing.T) {
	w := start(t, 1)
	w.put(key, "a client's")
	w.must(w.Delete(ctx, bucket, key, Condition{}))
	shown := w.imports(longAgo, 1, 0)
	o, err := w.Lookup(ctx, bucket, key)
	if w.must(err); !shown.After(longAgo) || o.Headers.Imported.Date != longAgo.UnixMilli() {
		t.Errorf("it shows %v, and has %+v", shown, o.Headers.Imported)
	}
}
