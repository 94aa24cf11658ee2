// Package undelete puts the objects under a prefix back as they were at some time, from their versions.
//
// It erases no data. It removes the delete markers over a version if that is enough, and otherwise copies the version onto its key.
// It keeps no state: a second run finds what is left to do. See journal/versions-in-s3.md.
package undelete

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/regrow-archive/regrow/internal/catalog"
)

const (
	versionsPerPage = 1000
	keysAtOnce      = 64
	mostListed      = 1000 // in each list of a Report
	// After so many copies in a row have failed, the cause is not in their objects, and no more are tried.
	mostFailedCopies = 100
)

// Without versioning enabled there is nothing to go back to, or else a copy could erase a null version.
var (
	ErrUnversioned = errors.New("the bucket has never had versioning")
	ErrSuspended   = errors.New("the bucket's versioning is suspended")
)

var (
	errChanged  = errors.New("a client changed it meanwhile")
	errNotTried = fmt.Errorf("not tried, since %d copies in a row had failed", mostFailedCopies)
)

// Change is what is done to one key. The JSON names are a public interface.
type Change struct {
	Key       string `json:"key"`
	Action    Action `json:"action"`
	VersionID string `json:"version_id,omitempty"` // that comes back
	Error     string `json:"error,omitempty"`
}

// Report counts keys. The JSON names are a public interface.
type Report struct {
	Undeleted   int64    `json:"undeleted"`
	Reverted    int64    `json:"reverted"`
	Unchanged   int64    `json:"unchanged"`
	NewKept     int64    `json:"new_kept"`
	NewDeleted  int64    `json:"new_deleted"`
	Failed      int64    `json:"failed"`
	CopiedBytes int64    `json:"copied_bytes"`
	Changes     []Change `json:"changes"` // the first mostListed
	Failures    []Change `json:"failures"`

	// These keys stay deleted. Many of the first suggest that the time is too late, and of the second that it is too early.
	DeletedBefore int64     `json:"deleted_before"`
	LastDeleted   time.Time `json:"last_deleted_before,omitzero"`
	NewAndGone    int64     `json:"new_and_gone"`
}

// Keys is how many were found.
func (r *Report) Keys() int64 {
	return r.Undeleted + r.Reverted + r.Unchanged + r.NewKept + r.NewDeleted + r.Failed + r.DeletedBefore + r.NewAndGone
}

// Job is one undelete.
type Job struct {
	Bucket, Prefix string
	AsOf           time.Time
	DeleteNew      bool
	DryRun         bool
	Gateways       Gateways
	Told           func(Change) // of each, one at a time; may be nil

	Report Report

	pageSize int        // for tests
	after    string     // the last key that has been planned
	pending  []*history // planned, and not done

	mu           sync.Mutex   // for record
	failedCopies atomic.Int64 // in a row
}

// Run works through the prefix. After an error it may be called again, and goes on where it was.
func (j *Job) Run(ctx context.Context, c *catalog.Catalog) error {
	if j.Report.Changes == nil {
		j.Report.Changes, j.Report.Failures = []Change{}, []Change{}
	}
	if err := j.checkBucket(ctx, c); err != nil {
		return err
	}
	if !j.DryRun { // or a change that was given up earlier could still land on a key that is reported as unchanged
		if err := c.ReaffirmBucket(ctx, j.Bucket); err != nil {
			return err
		}
	}
	q, h := catalog.Query{Prefix: j.Prefix, After: j.after, Limit: cmp.Or(j.pageSize, versionsPerPage)}, new(history)
	for {
		page, err := c.ListVersions(ctx, j.Bucket, q)
		if err != nil {
			return err
		}
		for _, o := range page.Entries {
			if o.Key != h.key {
				j.plan(h)
				h = &history{key: o.Key}
			}
			h.add(o, j.AsOf)
		}
		q.After, q.AfterVersion = page.Next, page.NextVersion
		if h.known && h.key == q.After {
			q.AfterVersion = ""
		}
		if !page.Truncated {
			j.plan(h)
		}
		if err := j.doPending(ctx, c); err != nil || !page.Truncated {
			return err
		}
	}
}

func (j *Job) plan(h *history) {
	j.after = max(j.after, h.key)
	switch r, action := &j.Report, h.action(j.DeleteNew); {
	case h.key == "": // before the first
	case action == "" && h.deleted.IsZero():
		r.NewAndGone++
	case action == "":
		r.DeletedBefore++
		if h.deleted.After(r.LastDeleted) {
			r.LastDeleted = h.deleted.UTC()
		}
	case action == Unchanged:
		r.Unchanged++
	case action == KeepNew:
		r.NewKept++
	default:
		j.pending = append(j.pending, h)
	}
}

// checkBucket only ends a hopeless run early. Each change is judged again as it commits.
func (j *Job) checkBucket(ctx context.Context, c *catalog.Catalog) error {
	switch status, err := c.Versioning(ctx, j.Bucket); {
	case err != nil:
		return err
	case status == catalog.Unversioned:
		return ErrUnversioned
	case status == catalog.Suspended && !j.DryRun:
		return ErrSuspended
	}
	return nil
}

func (j *Job) doPending(ctx context.Context, c *catalog.Catalog) error {
	keys, ctx := errgroup.WithContext(ctx)
	keys.SetLimit(keysAtOnce)
	copier := newCopier(j.Gateways, j.Bucket)
	for i, h := range j.pending {
		if j.DryRun {
			j.record(i, nil)
			continue
		}
		keys.Go(func() error {
			err := j.change(ctx, c, copier, h)
			if err != nil && (ctx.Err() != nil || endsRun(err)) {
				return err
			}
			j.record(i, err)
			return nil
		})
	}
	err := keys.Wait()
	j.pending = slices.DeleteFunc(j.pending, func(h *history) bool { return h == nil })
	return err
}

// endsRun says that an error is not about one key.
func endsRun(err error) bool {
	return errors.Is(err, catalog.ErrUnavailable) || errors.Is(err, catalog.ErrUnknown) || errors.Is(err, ErrSuspended)
}

// change may be repeated. It commits only while the key and the bucket are as they were listed.
func (j *Job) change(ctx context.Context, c *catalog.Catalog, copier copier, h *history) error {
	switch {
	case ctx.Err() != nil:
		return ctx.Err()
	case h.needsCopy():
		return j.copy(ctx, c, copier, h)
	case h.wanted == nil:
		return j.explain(ctx, c, h, c.Delete(ctx, j.Bucket, h.key, catalog.Condition{Basis: catalog.Basis{Newest: h.latest.Stamp()}}))
	}
	for _, marker := range h.markers {
		basis := catalog.Basis{Newest: marker.Stamp(), Kept: h.newest.Stamp()}
		if _, err := c.DeleteVersion(ctx, j.Bucket, h.key, marker.VersionID, catalog.Condition{Basis: basis}); err != nil {
			return j.explain(ctx, c, h, err)
		}
	}
	return j.expect(ctx, c, h)
}

func (j *Job) copy(ctx context.Context, c *catalog.Catalog, copier copier, h *history) error {
	if j.failedCopies.Load() >= mostFailedCopies {
		return errNotTried
	}
	switch err := copier.copy(ctx, h.wanted, h.latest); {
	case errors.Is(err, catalog.ErrPrecondition), errors.Is(err, catalog.ErrNotEnabled):
		return j.explain(ctx, c, h, err)
	case err != nil:
		j.failedCopies.Add(1)
		return err
	}
	j.failedCopies.Store(0)
	return nil
}

// explain gives what the outcome of a change means for its key.
func (j *Job) explain(ctx context.Context, c *catalog.Catalog, h *history, outcome error) error {
	switch {
	case errors.Is(outcome, catalog.ErrNotEnabled):
		return ErrSuspended
	case errors.Is(outcome, catalog.ErrPrecondition): // perhaps for a change of ours whose answer was lost
		return j.expect(ctx, c, h)
	}
	return outcome
}

// expect gives errChanged unless the key now is as wanted.
func (j *Job) expect(ctx context.Context, c *catalog.Catalog, h *history) error {
	now, err := c.Lookup(ctx, j.Bucket, h.key)
	switch {
	case err != nil && !errors.Is(err, catalog.ErrNoSuchKey):
		return err
	case now == nil && h.wanted == nil, now != nil && h.wanted != nil && alike(now, h.wanted):
		return nil
	}
	return errChanged
}

// record reports a pending key, which then is pending no more.
func (j *Job) record(i int, err error) {
	j.mu.Lock()
	defer j.mu.Unlock()
	h, r := j.pending[i], &j.Report
	j.pending[i] = nil
	change, list := Change{Key: h.key, Action: h.action(j.DeleteNew)}, &r.Changes
	if h.wanted != nil {
		change.VersionID = h.wanted.VersionID
	}
	switch {
	case err != nil:
		change.Error, list = err.Error(), &r.Failures
		r.Failed++
	case change.Action == Undelete:
		r.Undeleted++
	case change.Action == Revert:
		r.Reverted++
	default:
		r.NewDeleted++
	}
	if err == nil && h.needsCopy() {
		r.CopiedBytes += h.wanted.Size
	}
	if len(*list) < mostListed {
		*list = append(*list, change)
	}
	if j.Told != nil {
		j.Told(change)
	}
}
