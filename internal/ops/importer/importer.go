// Package importer copies a bucket of another S3 server into the archive, with its versions, dates, tags and ETags.
//
// It writes through the gateways' S3 ports, and keeps no state: each copy names its original, so a second run finds what is left to do.
// A change applies only on top of the version that was imported before it. See journal/import.md.
package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/regrow-archive/regrow/internal/catalog"
)

const (
	keysAtOnce = 128 // since a small write waits for other sites
	perPage    = 1000
	mostListed = 1000 // in each list of a Report
	// After so many keys in a row have failed, the cause is not in them.
	mostFailures = 200
)

// Problem names a key. The JSON names are a public interface.
type Problem struct {
	Key   string `json:"key"`
	Error string `json:"error"`
}

// Report counts what a run has done. The JSON names are a public interface.
type Report struct {
	Versions int64 `json:"copied_versions"`
	Markers  int64 `json:"copied_delete_markers"`
	Bytes    int64 `json:"copied_bytes"`
	// ReadTwice counts the versions that the source's ETag could not prove. Their copies have other ETags.
	ReadTwice int64 `json:"read_twice"`

	// These count keys.
	Unchanged int64 `json:"unchanged"`
	NewerHere int64 `json:"newer_here"`
	Gone      int64 `json:"gone_from_source"` // which an earlier run imported. They stay
	Failed    int64 `json:"failed"`

	// These have the first mostListed.
	NewerKeys []string  `json:"newer_here_keys"`
	GoneKeys  []string  `json:"gone_from_source_keys"`
	Failures  []Problem `json:"failures"`
}

// Job is one import.
type Job struct {
	Source         *Source // which is open
	Prefix, Bucket string
	// Gateways runs a call on one gateway after another, until it succeeds or gives a failover.Final error.
	Gateways func(context.Context, func(*s3.Client) error) error

	seats *semaphore.Weighted
	sent  atomic.Int64

	mu       sync.Mutex
	report   Report
	failures int // in a row
}

// Report may be called during a run. sent also counts the parts of versions that are not complete.
func (j *Job) Report() (_ Report, sent int64) {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.report, j.sent.Load()
}

func (j *Job) note(edit func(*Report)) {
	j.mu.Lock()
	defer j.mu.Unlock()
	edit(&j.report)
}

func listed[T any](list []T, one T) []T {
	if len(list) < mostListed {
		return append(list, one)
	}
	return list
}

// Run works through the source. After an error it may be called again, and then judges every key anew.
func (j *Job) Run(ctx context.Context, c *catalog.Catalog) error {
	j.seats = semaphore.NewWeighted(bytesAtOnce)
	j.note(func(r *Report) {
		*r = Report{Versions: r.Versions, Markers: r.Markers, Bytes: r.Bytes, ReadTwice: r.ReadTwice, NewerKeys: []string{}, GoneKeys: []string{}, Failures: []Problem{}}
	})
	if err := j.prepareBucket(ctx, c); err != nil {
		return err
	}
	keys, working := errgroup.WithContext(ctx)
	keys.SetLimit(keysAtOnce)
	here := &cursor{catalog: c, bucket: j.Bucket, prefix: j.Prefix, passed: func(o *catalog.Object) {
		if o.Headers.Imported.Source == j.Source.mark() && !o.DeleteMarker {
			keys.Go(func() error { return j.checkGone(working, o.Key) })
		}
	}}
	err := j.Source.eachKey(working, j.Prefix, func(versions []version) error {
		newest, err := here.seek(working, versions[0].Key)
		if err == nil {
			keys.Go(func() error { return j.settle(working, versions[0].Key, j.importKey(working, c, versions, newest)) })
		}
		return cmp.Or(err, working.Err())
	})
	if err == nil {
		err = here.finish(working)
	}
	return cmp.Or(keys.Wait(), err, ctx.Err())
}

// prepareBucket makes one that can hold what the source has.
func (j *Job) prepareBucket(ctx context.Context, c *catalog.Catalog) error {
	if err := c.CreateBucketWith(ctx, j.Bucket, catalog.NewBucket{Locked: j.Source.locking}); err != nil && !errors.Is(err, catalog.ErrBucketExists) {
		return err
	}
	switch b, err := c.Bucket(ctx, j.Bucket); {
	case err != nil:
		return err
	case b.Versioning == catalog.Suspended:
		return fmt.Errorf("versioning is suspended in %s, so one version could erase another; run `regrow bucket versioning %[1]s on` first", j.Bucket)
	case j.Source.versioned && b.Versioning == catalog.Unversioned:
		return c.SetVersioning(ctx, j.Bucket, catalog.Enabled)
	}
	return nil
}

// importKey copies the versions that are missing, and stops at the first that fails, since their order must hold.
func (j *Job) importKey(ctx context.Context, c *catalog.Catalog, source []version, newest *catalog.Object) error {
	todo, err := missing(source, j.Source.mark(), newest)
	if err == nil && len(todo) == 0 {
		j.note(func(r *Report) { r.Unchanged++ })
	}
	var after uint64
	if newest != nil {
		after = newest.Headers.Imported.Mark
	}
	for err == nil && len(todo) > 0 {
		t := transfer{j, todo[0], catalog.Import{Imported: todo[0].imported(j.Source.mark()), After: after}}
		var byETag bool
		byETag, err = t.run(ctx)
		if errors.Is(err, errOvertook) { // by a client, another run, or our own try whose answer was lost
			newest, err = newestOf(ctx, c, j.Bucket, t.Key)
			if err == nil && newest == nil || err == nil && newest.Headers.Imported.Mark == after && after != 0 {
				return errOvertook
			} else if err == nil && newest.Headers.Imported.Mark != t.step.Mark {
				return j.importKey(ctx, c, source, newest)
			}
		}
		if err == nil {
			j.note(func(r *Report) { r.count(t.version, byETag) })
			todo, after = todo[1:], t.step.Mark
		}
	}
	return err
}

func (r *Report) count(v version, byETag bool) {
	if v.isMarker() {
		r.Markers++
		return
	}
	r.Versions, r.Bytes = r.Versions+1, r.Bytes+v.Size
	if !byETag {
		r.ReadTwice++
	}
}

// settle records a key's outcome, and gives an error only if the run is to end.
func (j *Job) settle(ctx context.Context, key string, outcome error) error {
	j.mu.Lock()
	defer j.mu.Unlock()
	switch r := &j.report; {
	case ctx.Err() != nil:
		return ctx.Err()
	case outcome == nil:
		j.failures = 0
	case outcome == errNewerHere:
		r.NewerHere, r.NewerKeys = r.NewerHere+1, listed(r.NewerKeys, key)
	default:
		r.Failed, r.Failures = r.Failed+1, listed(r.Failures, Problem{key, outcome.Error()})
		if !slices.Contains([]error{errConflict, errElsewhere, errWentBack, errSpoilt}, outcome) {
			j.failures++
		}
	}
	if j.failures >= mostFailures {
		return fmt.Errorf("%d keys in a row have failed, such as %q: %v", j.failures, key, outcome)
	}
	return nil
}

// checkGone asks, since a source may list its keys in another order than ours.
func (j *Job) checkGone(ctx context.Context, key string) error {
	answer, err := j.Source.send(ctx, http.MethodHead, key, nil, nil)
	if err == nil {
		answer.Body.Close()
	} else if hasStatus(err, http.StatusNotFound) {
		j.note(func(r *Report) { r.Gone, r.GoneKeys = r.Gone+1, listed(r.GoneKeys, key) })
	} else {
		return j.settle(ctx, key, err)
	}
	return nil
}
