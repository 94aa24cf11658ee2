package catalog

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// A change that removed a version without releasing its stripes would fail the model's test. So each must go through remove.
func TestOnlyTheRemovalOfAVersionReleasesIt(t *testing.T) {
	t.Parallel()
	files, _ := filepath.Glob("*.go")
	var callers []string
	for _, file := range files {
		if text, _ := os.ReadFile(file); !strings.HasSuffix(file, "_test.go") && strings.Contains(string(text), ".releaseVersion(") {
			callers = append(callers, file)
		}
	}
	if len(callers) != 1 || callers[0] != "removal.go" {
		t.Errorf("versions are released in %v", callers)
	}
}

func (w *world) amendType(c *Catalog, o *Object, suffix string) error {
	return c.apply(ctx, c.amendment(bucket, o, nil, func(now *Object, _ snapshot) ([]clientv3.Op, error) {
		now.Headers.ContentType += suffix
		return nil, nil
	}))
}

func TestAnAmendmentChangesOneVersionAndLosesNoOtherAmendment(t *testing.T) {
	t.Parallel()
	w := startVersioned(t, 1)
	old, current := w.put(key, "old"), w.put(key, "current")
	for _, o := range []*Object{old, current} {
		racing := w.before(versionSpace, func() { w.must(w.amendType(w.Catalog, o, o.VersionID)) })
		w.must(w.amendType(racing, o, "+"))
	}
	for id, want := range map[string]*Object{"": current, current.VersionID: current, old.VersionID: old} {
		got, err := w.LookupVersion(ctx, bucket, key, id)
		if err != nil || got.Headers.ContentType != want.VersionID+"+" || got.Stamp() != want.Stamp() {
			t.Errorf("version %q is %+v: %v", id, got, err)
		}
	}
	if released := w.released(); len(released) > 0 {
		t.Errorf("%v are released", released)
	}
}

func TestAnAmendmentLeavesTheVersionThatHasTakenItsRow(t *testing.T) {
	t.Parallel()
	for _, versioning := range []Versioning{Unversioned, Suspended} {
		w := start(t, 1).with(versioning)
		o := w.put(key, "amended")
		racing := w.before(o.recordKey(bucket), func() { w.put(key, "another") })
		w.want(w.amendType(racing, o, "+"), ErrPrecondition)
		if got, err := w.Lookup(ctx, bucket, key); err != nil || got.Headers.ContentType != "" {
			t.Errorf("the key has %+v: %v", got, err)
		}
	}
}
