package undelete

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/rpc/failover"
)

// listed gives a job that has planned the key k, and has yet to change it.
func (f fixture) listed(j *Job) *Job {
	page, err := f.ListVersions(f.Context(), bucket, catalog.Query{Limit: versionsPerPage})
	f.must(err)
	h := &history{key: "k"}
	for _, o := range page.Entries {
		h.add(o, then)
	}
	j.Bucket = bucket
	j.plan(h)
	return j
}

func TestANewObjectIsNotErasedOnceVersioningIsSuspended(t *testing.T) {
	f := start(t)
	f.put("k", "new", time.Now())
	f.must(f.SetVersioning(t.Context(), bucket, catalog.Enabled))
	j := f.listed(&Job{DeleteNew: true})
	f.must(f.SetVersioning(t.Context(), bucket, catalog.Suspended))
	if err := j.doPending(t.Context(), f.Catalog); !errors.Is(err, ErrSuspended) {
		t.Errorf("got %v", err)
	}
	f.has("k")
}

func TestAMarkerStaysIfTheVersionUnderItHasBeenErased(t *testing.T) {
	f := start(t)
	f.must(f.SetVersioning(t.Context(), bucket, catalog.Enabled))
	f.put("k", "older", then.Add(-time.Hour))
	f.put("k", "wanted", then)
	f.delete("k")
	j := f.listed(new(Job))
	_, err := f.DeleteVersion(t.Context(), bucket, "k", j.pending[0].wanted.VersionID, catalog.Condition{})
	f.must(errors.Join(err, j.doPending(t.Context(), f.Catalog)))
	if f.has(""); j.Report.Failed != 1 {
		t.Errorf("got %+v", j.Report)
	}
}

func TestACopyStatesWhatItWasPlannedBy(t *testing.T) {
	f := start(t)
	f.must(f.SetVersioning(t.Context(), bucket, catalog.Enabled))
	f.put("k", "wanted", then)
	f.put("k", "mistake", time.Now())
	f.delete("k")
	stated := make(chan catalog.Basis, 1)
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		stated <- catalog.Basis{Newest: r.Header.Get(catalog.NewestHeader), Kept: r.Header.Get(catalog.KeptHeader)}
		http.Error(w, "<Error><Code>InvalidBucketState</Code></Error>", http.StatusConflict)
	}))
	defer gateway.Close()
	j := f.listed(&Job{Gateways: func(ctx context.Context, call func(*s3.Client) error) error {
		_, err := failover.InTurn(ctx, slices.Values([]*topology.Process{{}}), func(context.Context, *topology.Process) (any, error) {
			return nil, call(s3.New(s3.Options{BaseEndpoint: &gateway.URL, UsePathStyle: true, Region: "any"}))
		})
		return err
	}})
	want := catalog.Basis{Newest: j.pending[0].markers[0].Stamp(), Kept: j.pending[0].wanted.Stamp()}
	if err := j.doPending(t.Context(), f.Catalog); !errors.Is(err, ErrSuspended) {
		t.Errorf("got %v", err)
	}
	if got := <-stated; got != want {
		t.Errorf("it stated %+v, want %+v", got, want)
	}
}

func TestACopyAsksForTheLockThatIsInForce(t *testing.T) {
	now := time.Now().UTC().Truncate(time.Hour).Add(-time.Hour) // by the gateway's clock, which alone counts
	taken := make(chan string, 1)
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		lock := func(name string) string { return r.Header.Get("X-Amz-Object-Lock-" + name) }
		if until, err := time.Parse(time.RFC3339, lock("Retain-Until-Date")); err == nil && !until.After(now) {
			http.Error(w, "<Error><Code>InvalidArgument</Code><Message>"+catalog.ErrPastDate.Error()+"</Message></Error>", http.StatusBadRequest)
			return
		}
		taken <- lock("Legal-Hold") + " " + lock("Mode") + " " + lock("Retain-Until-Date")
		http.Error(w, "<Error><Code>AccessDenied</Code></Error>", http.StatusForbidden)
	}))
	defer gateway.Close()
	c := newCopier(func(_ context.Context, call func(*s3.Client) error) error {
		return call(s3.New(s3.Options{BaseEndpoint: &gateway.URL, UsePathStyle: true, Region: "any"}))
	}, bucket)
	for _, until := range []time.Time{now.AddDate(900, 0, 0), now.Add(time.Second), now, now.AddDate(-20, 0, 0)} {
		want := "ON  "
		if until.After(now) {
			want = "ON COMPLIANCE " + until.Format(time.RFC3339)
		}
		for _, parts := range [][]catalog.PartSize{nil, {{Number: 1}}} {
			retention := catalog.Retention{Mode: catalog.Compliance, Until: until.UnixMilli()}
			o := &catalog.Object{Key: "k", Parts: parts, Lock: catalog.Lock{Hold: catalog.HoldOn, Retention: retention}}
			if err := c.copy(t.Context(), o, o); err == nil || len(taken) == 0 {
				t.Errorf("until %v: got %v", until, err)
			} else if got := <-taken; got != want {
				t.Errorf("it asks for %q, want %q", got, want)
			}
		}
	}
}
