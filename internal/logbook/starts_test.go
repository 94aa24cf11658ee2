package logbook

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func must(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func TestACrashShowsAlthoughTheFolderTookNoFileAtTheStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, crashed := book(filepath.Join(t.TempDir(), "log"), 1<<30), t.TempDir()
		must(t, os.WriteFile(b.Dir, nil, 0o600))
		defer run(t, b)()
		time.Sleep(time.Minute)
		must(t, os.Remove(b.Dir))
		time.Sleep(time.Minute)
		_ = os.CopyFS(crashed, os.DirFS(b.Dir)) // whatever it has by now
		after := book(crashed, 1<<30)
		if run(t, after)(); !strings.Contains(told(t, after, Query{Limit: 9}), "crashed") {
			t.Error("no gap shows the crash")
		}
	})
}

type witness struct{ number int }

func (w *witness) LastStart(context.Context) (int, error)   { return w.number, nil }
func (w *witness) NoteStart(_ context.Context, n int) error { w.number = n; return nil }

func TestAFolderThatWasErasedOrHasGoneBackShowsAGap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir, old, w := t.TempDir(), t.TempDir(), new(witness)
		serve := func(dir, key string) (b *Book, during Query) {
			b = book(dir, 1<<30)
			b.Witness = w
			defer run(t, b)()
			time.Sleep(time.Minute)
			during.Since = b.now()
			b.Add(Changes, Entry{Key: key})
			time.Sleep(time.Minute)
			during.Before, during.Limit = b.now(), 9
			time.Sleep(time.Minute)
			return b, during
		}
		serve(dir, "first")
		must(t, os.CopyFS(old, os.DirFS(dir)))
		b, second := serve(dir, "second")
		if got := told(t, b, Query{Limit: 9}); got != "first; second" {
			t.Errorf("a clean restart gives %q", got)
		}
		for _, dir := range []string{old, t.TempDir()} {
			serve(dir, "third")
			b, last := serve(dir, "fourth")
			if got := told(t, b, second); strings.Count(got, "may be missing") != 1 {
				t.Errorf("a search for what was lost gives %q", got)
			} else if got := told(t, b, last); got != "fourth" {
				t.Errorf("a search of a later time gives %q", got)
			}
		}
	})
}
