package catalog

import (
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

var longAgo = time.Date(2011, 3, 4, 5, 6, 7, 0, time.UTC)

// tryImport commits a step of an import.
func (w *world) tryImport(step Import) error {
	o := w.object(key, "imported", 1)
	o.Headers.Imported = step.Imported
	return w.Commit(ctx, bucket, o, Condition{Import: step})
}

func stepOf(mark, after uint64) Import {
	return Import{Imported: Imported{Date: longAgo.UnixMilli(), Mark: mark}, After: after}
}

// imports gives the date that the key then shows. It overrides any delete.
func (w *world) imports(date time.Time, mark, after uint64) time.Time {
	w.t.Helper()
	w.must(w.tryImport(Import{Imported{Date: date.UnixMilli(), Mark: mark}, after, true}))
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

func TestARemovedImportIsRecalledForAsLongAsItsBucketLives(t *testing.T) {
	for _, versioned := range []bool{false, true} {
		w := start(t, 1)
		if versioned {
			w.must(w.SetVersioning(ctx, bucket, Enabled))
		}
		removeNewest := func() {
			o, err := w.Lookup(ctx, bucket, key)
			w.must(err)
			_, err = w.DeleteVersion(ctx, bucket, key, o.VersionID, Condition{})
			w.must(err)
		}
		w.must(w.tryImport(stepOf(1, 0)))
		w.must(w.tryImport(stepOf(2, 1)))
		removeNewest()
		w.dropRows(markOf(bucket, key))
		w.must(w.Prune(ctx))
		w.want(w.tryImport(stepOf(2, 1)), ErrPrecondition)
		if versioned {
			removeNewest()
			w.dropRows(markOf(bucket, key))
		}
		w.want(w.tryImport(stepOf(3, 0)), ErrPrecondition)
		b, err := w.Bucket(ctx, bucket)
		w.must(err)
		if d, err := w.Deletes(ctx, b, key); err != nil || d.Last.IsZero() || d.Imported[2] != longAgo.UnixMilli() || (d.Imported[1] != 0) != versioned {
			t.Errorf("it recalls %+v, %v", d, err)
		}
		w.must(w.DeleteBucket(ctx, bucket))
		if w.must(w.Prune(ctx)); w.count(removalSpace) != 0 {
			t.Error("the rows outlive their bucket")
		}
	}
}

func TestAnImportsOwnAbortsAndRefusalsAreNoDeletesAndHideNone(t *testing.T) {
	for _, deleted := range []bool{false, true} {
		w := start(t, 1)
		w.must(w.home().writeAll(ctx, []clientv3.Op{clientv3.OpPut(exactSinceKey, timeKey("", longAgo))}))
		later := w.later(time.Minute) // than the bucket's making
		b, err := w.Bucket(ctx, bucket)
		w.must(err)
		w.must(later.Delete(ctx, bucket, w.deleteNeighbour(), Condition{}))
		headers := Headers{Imported: stepOf(1, 0).Imported}
		u := &Upload{Bucket: bucket, Key: key, Headers: headers}
		w.must(w.CreateUpload(ctx, u))
		w.must(later.Abort(ctx, u))
		if deleted {
			w.must(later.Delete(ctx, bucket, key, Condition{}))
		}
		w.must(later.Refuse(ctx, stripe.Label{Bucket: bucket, Key: key, Life: b.Created.UnixMilli(), Meta: Meta{Properties: Properties{Headers: headers}}.Encode()}))
		if err := w.tryImport(stepOf(1, 0)); deleted {
			w.want(err, ErrPrecondition)
		} else if o, _ := w.Lookup(ctx, bucket, key); err != nil || !o.Date().Equal(longAgo) {
			t.Errorf("got %+v, %v", o, err)
		}
	}
}

func TestAnImportsAmendmentUndoesNoClients(t *testing.T) {
	w := start(t, 1)
	w.must(w.tryImport(stepOf(1, 0)))
	tag := func(step Import, value string) error {
		_, err := w.SetTags(AsImport(ctx, step), Name{Bucket: bucket, Key: key}, Tags{{Key: "class", Value: value}})
		return err
	}
	w.must(tag(stepOf(1, 0), "first"))
	w.must(tag(stepOf(1, 0), "second"))
	w.want(tag(stepOf(2, 0), "of another version"), ErrPrecondition)
	w.must(tag(Import{}, "a client's"))
	w.want(tag(stepOf(1, 0), "third"), ErrPrecondition)
	w.must(tag(Import{Imported: Imported{Mark: 1}, Overrides: true}, "third"))
	w.must(tag(stepOf(1, 0), "fourth"))
}
