// Package importer copies a bucket of another S3 server into the archive, with its versions, dates, tags, locks and ETags.
//
// It writes through the gateways' S3 ports, and keeps no state: each copy names its original, so every run compares all of a key's
// versions on the two sides. What it reports of a key comes from that comparison, made after its last change. A change applies only on
// top of the version that was imported before it, and only if it undoes nothing that a client did. See journal/import.md.
package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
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
)

// Job is one import.
type Job struct {
	Source         *Source // which is open
	Prefix, Bucket string
	// TakeSource lets it undo clients' deletes here, and their changes of tags and locks.
	TakeSource bool
	// Gateways runs a call on one gateway after another, until it succeeds or gives a failover.Final error.
	Gateways func(context.Context, func(*s3.Client) error) error
	// Unlisted is given the line of each key for which a list of the Report has no room.
	Unlisted func(line string)

	catalog *catalog.Catalog
	bucket  *catalog.Bucket
	seats   *semaphore.Weighted
	sent    atomic.Int64

	mu       sync.Mutex
	report   Report
	failures int // in a row
}

// Run works through the source. After an error it may be called again, and then judges every key anew.
func (j *Job) Run(ctx context.Context, c *catalog.Catalog) error {
	j.catalog, j.seats = c, semaphore.NewWeighted(bytesAtOnce)
	j.note((*Report).anew)
	if err := j.prepareBucket(ctx); err != nil {
		return err
	}
	keys, working := errgroup.WithContext(ctx)
	keys.SetLimit(keysAtOnce)
	cursor := &cursor{catalog: c, bucket: j.Bucket, query: catalog.Query{Prefix: j.Prefix, Limit: perPage}, passed: func(o *catalog.Object) {
		if o.Headers.Imported.Source == j.Source.mark() && !o.DeleteMarker {
			keys.Go(func() error { return j.checkGone(working, o.Key) })
		}
	}}
	err := j.Source.eachKey(working, j.Prefix, func(versions []version) error {
		key := versions[0].Key
		here, err := cursor.seek(working, key)
		if err == nil {
			keys.Go(func() error {
				o, err := j.importKey(working, sides{source: versions, from: j.Source.mark(), versioned: j.Source.versioned, here: here, replaces: j.replaces()})
				return j.settle(working, key, o, err)
			})
		}
		return cmp.Or(err, working.Err())
	})
	if err == nil {
		err = cursor.finish(working)
	}
	return cmp.Or(keys.Wait(), err, ctx.Err())
}

// prepareBucket makes one that can hold what the source has.
func (j *Job) prepareBucket(ctx context.Context) (err error) {
	c := j.catalog
	if err := c.CreateBucketWith(ctx, j.Bucket, catalog.NewBucket{Locked: j.Source.locking}); err != nil && !errors.Is(err, catalog.ErrBucketExists) {
		return err
	}
	switch j.bucket, err = c.Bucket(ctx, j.Bucket); {
	case err != nil:
		return err
	case j.bucket.Versioning == catalog.Suspended:
		return fmt.Errorf("versioning is suspended in %s, so one version could erase another; run `regrow bucket versioning %[1]s on` first", j.Bucket)
	case j.Source.versioned && j.bucket.Versioning == catalog.Unversioned:
		return c.SetVersioning(ctx, j.Bucket, catalog.Enabled)
	}
	return nil
}

// replaces says that the bucket has no versioning, and that prepareBucket has given it none.
func (j *Job) replaces() bool {
	return j.bucket.Versioning == catalog.Unversioned && !j.Source.versioned
}

// importKey copies the versions that are absent, and then amends the others. One's failure does not keep a hold from the rest.
func (j *Job) importKey(ctx context.Context, s sides) (outcome, error) {
	if s.source[0].unlisted {
		return outcome{}, errUnlisted
	}
	p, copied, err := j.copyAbsent(ctx, s)
	o := p.outcome
	o.changed = len(copied) > 0
	for _, c := range p.copies {
		if c.DeleteMarker || copied[c.Headers.Imported.Mark] {
			continue
		}
		amended, failure := j.amend(ctx, c)
		o.add(amended)
		if err = cmp.Or(err, failure); failure != nil && !aboutTheKey(failure) {
			break
		}
	}
	return o, cmp.Or(err, p.err)
}

// copyAbsent gives the last plan that it has made, and the marks of what it has copied. A try may be overtaken by a client, by another
// run, or by its own earlier try whose answer was lost. So it plans again for as long as each plan has less to do.
func (j *Job) copyAbsent(ctx context.Context, s sides) (p plan, copied map[uint64]bool, err error) {
	key, copied := s.source[0].Key, make(map[uint64]bool)
	for left := math.MaxInt; ; left = len(p.todo) {
		if _, below, above := s.match(); len(below)+len(above) > 0 {
			if s.deletes, err = j.catalog.Deletes(ctx, j.bucket, key); err != nil {
				return p, copied, err
			}
		}
		if p = s.compare(j.TakeSource); len(p.todo) == 0 {
			return p, copied, nil
		} else if len(p.todo) >= left {
			return p, copied, errOvertook
		}
		var inDoubt *transfer
		var byETag bool
		after := p.after
		for _, v := range p.todo { // in order, so the first that fails stops the rest
			t := transfer{j, v, catalog.Import{Imported: v.imported(s.from), After: after, Overrides: j.TakeSource}}
			if byETag, err = t.run(ctx); errors.Is(err, errOvertook) {
				inDoubt = &t
				break
			} else if err != nil {
				return p, copied, err
			}
			j.note(func(r *Report) { r.count(v, byETag) })
			after, copied[t.step.Mark] = t.step.Mark, true
		}
		if s.here, err = versionsOf(ctx, j.catalog, j.Bucket, key); err != nil {
			return p, copied, err
		}
		if inDoubt != nil && slices.ContainsFunc(s.here, func(o *catalog.Object) bool { return o.Headers.Imported.Mark == inDoubt.step.Mark }) {
			j.note(func(r *Report) { r.count(inDoubt.version, byETag) })
			copied[inDoubt.step.Mark] = true
		}
	}
}

// checkGone asks, since a source may list its keys in another order than ours.
func (j *Job) checkGone(ctx context.Context, key string) error {
	if there, err := j.Source.has(ctx, key); !there || err != nil {
		return j.settle(ctx, key, outcome{gone: !there}, err)
	}
	return nil
}
