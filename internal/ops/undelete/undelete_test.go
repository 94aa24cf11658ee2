package undelete

import (
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/ledger/ledgertest"
)

// A history is written oldest first. A letter is some content, - a delete marker, 0 a null one, and | the time to go back to.
func TestWhatEachHistoryNeeds(t *testing.T) {
	for text, want := range map[string]string{
		"a|": "unchanged", "ab|": "unchanged", "a|ba": "unchanged", "a|-a": "unchanged",
		"a|-": "undelete", "a|--": "undelete", "-a|ba-": "undelete",
		"a|b-": "undelete by a copy", "a|0": "undelete by a copy", "a|" + strings.Repeat("-", mostMarkers+1): "undelete by a copy",
		"a|b": "revert by a copy", "ab|a": "revert by a copy", "a|-b": "revert by a copy",
		"|a": "keep", "a-|b": "keep", "a-|": "", "|a-": "", "a-|-": "",
	} {
		var h history
		latest := true
		for i, c := range slices.Backward([]byte(text)) {
			if c == '|' {
				continue
			}
			o := &catalog.Object{MD5: [16]byte{c}, Modified: time.Unix(int64(i), 0), Latest: latest, DeleteMarker: c < 'a'}
			if c == '0' {
				o.VersionID = catalog.NullVersion
			}
			h.add(o, time.Unix(int64(strings.Index(text, "|")), 0))
			latest = false
		}
		got := string(h.action(false))
		if h.needsCopy() {
			got += " by a copy"
		}
		if got != want {
			t.Errorf("%s: got %q, want %q", text, got, want)
		}
	}
}

const bucket = "images"

var then = time.Unix(1e9, 0)

type fixture struct {
	*testing.T
	*catalog.Catalog
}

const patience = 5 * time.Minute // a busy machine must fail no change

func start(t *testing.T) fixture { return startOn(t, ledgertest.Start(t)) }

func startOn(t *testing.T, ledger *clientv3.Client) fixture {
	f := fixture{t, catalog.New([]*clientv3.Client{ledger})}
	f.SetPatience(patience)
	f.must(f.Format(t.Context()))
	f.must(f.CreateBucket(t.Context(), bucket, false))
	return f
}

func (f fixture) must(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

func (f fixture) put(key, text string, at time.Time) {
	f.must(f.Commit(f.Context(), bucket, &catalog.Object{Key: key, MD5: md5.Sum([]byte(text)), Modified: at}, catalog.Condition{}))
}

func (f fixture) delete(key string) { f.must(f.Delete(f.Context(), bucket, key, catalog.Condition{})) }

func (f fixture) has(want string) {
	f.Helper()
	page, err := f.List(f.Context(), bucket, catalog.Query{Limit: 1000})
	f.must(err)
	var keys []string
	for _, o := range page.Entries {
		keys = append(keys, o.Key)
	}
	if got := strings.Join(keys, " "); got != want {
		f.Fatalf("the bucket has %q, want %q", got, want)
	}
}

func TestAJobThatIsBrokenOffGoesOnAtEveryPageSize(t *testing.T) {
	f := start(t)
	f.must(f.SetVersioning(t.Context(), bucket, catalog.Enabled))
	for _, key := range strings.Fields("in/0 in/1 in/2 in/3 in/same out") {
		f.put(key, key, then)
	}
	f.delete("out")
	for size := 1; size <= 5; size++ {
		for i := range 4 {
			for range 1 + i {
				f.delete(fmt.Sprint("in/", i))
			}
		}
		f.put("in/new", "", time.Now())
		job := func() *Job { return &Job{Bucket: bucket, Prefix: "in/", AsOf: then, DeleteNew: true, pageSize: size} }
		dry, j, again := job(), job(), job()
		dry.DryRun = true
		f.must(dry.Run(t.Context(), f.Catalog))
		f.has("in/new in/same")

		ctx, cancel := context.WithCancel(t.Context())
		j.Told = func(Change) { cancel() }
		if j.Run(ctx, f.Catalog) != nil {
			f.must(j.Run(t.Context(), f.Catalog))
		}
		f.has("in/0 in/1 in/2 in/3 in/same")
		for _, r := range []Report{dry.Report, j.Report} {
			if r.Undeleted != 4 || r.Unchanged != 1 || r.NewDeleted != 1 || r.Failed != 0 {
				t.Errorf("pages of %d: %+v", size, r)
			}
		}
		if f.must(again.Run(t.Context(), f.Catalog)); len(again.Report.Changes) > 0 {
			t.Errorf("a second run changed %v", again.Report.Changes)
		}
	}
}

func TestAFailedCopyIsReportedAndStopsNoOtherKey(t *testing.T) {
	f := start(t)
	f.put("a", "old", then)
	f.put("b", "old", then)
	f.must(f.SetVersioning(t.Context(), bucket, catalog.Enabled))
	f.put("a", "new", time.Now())
	f.delete("b")
	j := &Job{Bucket: bucket, AsOf: then, Gateways: func(context.Context, func(*s3.Client) error) error { return errors.New("down") }}
	f.must(j.Run(t.Context(), f.Catalog))
	f.has("a b")
	if want := []Change{{"a", Revert, catalog.NullVersion, "down"}}; !slices.Equal(j.Report.Failures, want) || j.Report.Reverted != 0 {
		t.Errorf("got %+v", j.Report)
	}
}

func TestATimeThatMissesAnObjectsLifeIsReported(t *testing.T) {
	f := start(t)
	f.must(f.SetVersioning(t.Context(), bucket, catalog.Enabled))
	f.put("k", "", then)
	f.delete("k")
	early, late := &Job{Bucket: bucket, AsOf: then.Add(-time.Hour)}, &Job{Bucket: bucket, AsOf: time.Now().Add(time.Hour)}
	f.must(errors.Join(early.Run(t.Context(), f.Catalog), late.Run(t.Context(), f.Catalog)))
	f.has("")
	if early.Report.NewAndGone != 1 || late.Report.DeletedBefore != 1 || late.Report.Keys() != 1 || !late.Report.LastDeleted.After(then) {
		t.Errorf("got %+v and %+v", early.Report, late.Report)
	}
}

func TestItNeedsVersioningEnabled(t *testing.T) {
	f := start(t)
	f.put("new", "", time.Now())
	for _, want := range []error{ErrUnversioned, ErrSuspended} {
		if err := (&Job{Bucket: bucket, AsOf: then, DeleteNew: true}).Run(t.Context(), f.Catalog); !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
		f.has("new")
		f.must(f.SetVersioning(t.Context(), bucket, catalog.Suspended))
	}
}
