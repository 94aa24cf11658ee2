package s3

import (
	"bytes"
	"net/http"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/catalog"
)

var longAgo = time.Date(2011, 3, 4, 5, 6, 7, 0, time.UTC)

// imports sends a step whose mark is also its number of hours after longAgo.
func (f *fixture) imports(status int, method, path string, mark, after uint64) {
	f.Helper()
	step := catalog.Import{Imported: catalog.Imported{Date: longAgo.Add(time.Duration(mark) * time.Hour).UnixMilli(), Mark: mark}, After: after}
	f.want(status, method, path, nil, catalog.ImportHeader, step.String())
}

func TestAnImportGoesOnlyOnTopOfItsLastStep(t *testing.T) {
	for _, versioned := range []bool{false, true} {
		f := start(t)
		if versioned {
			f.must(f.catalog.SetVersioning(t.Context(), bucket, catalog.Enabled))
			f.want(204, "DELETE", "/deleted", nil)
			f.imports(412, "PUT", "/deleted", 1, 0)
		}
		f.imports(412, "PUT", "/k", 2, 1)
		f.imports(200, "PUT", "/k", 1, 0)
		f.imports(412, "PUT", "/k", 1, 0) // as if its answer was lost
		f.archive.onWrite.Store(new(func() error {
			f.archive.onWrite.Store(nil)
			f.want(200, "PUT", "/k", nil) // the same bytes, so no ETag would tell
			return nil
		}))
		f.imports(412, "PUT", "/k", 2, 1)
		f.imports(412, "PUT", "/k", 2, 0)
		f.imports(412, "DELETE", "/k", 2, 1)

		step := catalog.Import{Imported: catalog.Imported{Mark: 1}}.String()
		writer := f.key(map[string]catalog.Access{catalog.AnyBucket: write})
		if got := f.send(f.sign(f.request("PUT", "/other", nil, catalog.ImportHeader, step), writer, time.Now())); got.StatusCode != 403 {
			t.Errorf("another key than the first has backdated an object: %s", got.Status)
		}
		tags := f.request("PUT", "/k?tagging", []byte("<Tagging><TagSet/></Tagging>"), catalog.ImportHeader, step)
		if got := f.send(f.sign(tags, writer, time.Now())); got.StatusCode != 403 {
			t.Errorf("another key than the first has amended as an import: %s", got.Status)
		}
	}
}

func TestAnImportedDateIsShownAndOrdersNothing(t *testing.T) {
	f := start(t)
	f.must(f.catalog.SetVersioning(t.Context(), bucket, catalog.Enabled))
	began := time.Now().Add(-time.Second)
	f.imports(200, "PUT", "/k", 1, 0)
	f.imports(204, "DELETE", "/k", 2, 1)
	f.imports(200, "PUT", "/k", 3, 2)
	hours := func(n time.Duration) string { return longAgo.Add(n * time.Hour).Format(http.TimeFormat) }
	if got := f.want(200, "HEAD", "/k", nil).Header.Get("Last-Modified"); got != hours(3) {
		t.Errorf("it is of %s", got)
	}
	f.want(200, "GET", "/k", nil, "If-Modified-Since", hours(2))
	f.want(304, "GET", "/k", nil, "If-Modified-Since", hours(3))
	f.want(412, "GET", "/k", nil, "If-Unmodified-Since", hours(2))
	f.want(200, "GET", "/k", nil, "If-Unmodified-Since", hours(4))
	if versions, plain := f.want(200, "GET", "?versions", nil).body, f.want(200, "GET", "", nil).body; bytes.Count(versions, []byte("2011-03-04T")) != 3 ||
		!bytes.Contains(plain, []byte("2011-03-04T08:06:07")) {
		t.Errorf("the listings are\n%s\n%s", versions, plain)
	}
	page, err := f.catalog.ListVersions(t.Context(), bucket, catalog.Query{Limit: 9})
	f.must(err)
	for _, o := range page.Entries {
		if o.Modified.Before(began) {
			t.Errorf("restores, locks and lifecycle rules would take a version to be of %v", o.Modified)
		}
	}
	f.want(200, "PUT", "/copy", nil, "X-Amz-Copy-Source", bucket+"/k")
	if date, err := http.ParseTime(f.want(200, "HEAD", "/copy", nil).Header.Get("Last-Modified")); err != nil || date.Before(began.Truncate(time.Second)) {
		t.Errorf("a copy is of %v", date)
	}
}

func TestAnImportedDateGivesNoFalse304(t *testing.T) {
	f := start(t)
	f.want(200, "PUT", "/k", []byte("a client's"))
	cached := f.want(200, "HEAD", "/k", nil).Header.Get("Last-Modified")
	f.want(204, "DELETE", "/k", nil)
	step := catalog.Import{Imported: catalog.Imported{Date: longAgo.UnixMilli(), Mark: 1}, Overrides: true}
	f.want(200, "PUT", "/k", nil, catalog.ImportHeader, step.String())
	f.want(200, "GET", "/k", nil, "If-Modified-Since", cached)
}
