package catalog

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/regrow-archive/regrow/internal/base/units"
	"github.com/regrow-archive/regrow/internal/etcd/access"
)

// Usage is what a bucket holds, in the sizes that clients see. Uploads count once they are completed.
// As in S3, each version and each delete marker counts as an object.
type Usage struct {
	Objects int64
	Bytes   int64
}

// usageRecord is a bucket's in one group.
type usageRecord struct {
	Objects int64
	Bytes   int64
	Uploads int   // that are open
	Parts   Usage // of those
}

func (u Usage) plus(v Usage) Usage { return Usage{u.Objects + v.Objects, u.Bytes + v.Bytes} }

// Usage gives each bucket's.
func (c *Catalog) Usage(ctx context.Context) (map[string]Usage, error) {
	all := make(map[string]Usage)
	var mu sync.Mutex
	return all, c.eachGroup(func(g *group) error {
		latest, err := g.read(ctx, linearizable, one(stampKey))
		if err != nil {
			return err
		}
		return g.eachUsage(ctx, latest.revision, func(bucket string, u Usage) {
			mu.Lock()
			defer mu.Unlock()
			all[bucket] = all[bucket].plus(u)
		})
	})
}

// gauge has the last surveys of one bucket.
type gauge struct {
	mu            sync.Mutex
	guess, quorum cached[*survey]
	guessed       cached[*survey] // the last guess that has ended
}

// survey is one reading of every group's figure, which all callers within a second share.
type survey struct {
	done   chan struct{}
	groups []usageRecord
	err    error // of a group that did not answer
}

// Fits gives ErrQuota if so many more bytes would put a bucket over its quota. Without one it costs nothing.
// With one, this site's ledger is asked once a second. As with Admit, they can say yes, but only quorums say no.
func (c *Catalog) Fits(ctx context.Context, bucket string, quota, bytes int64) error {
	return c.fits(ctx, bucket, quota, func(s *survey) error { return s.fits(quota, bytes, true) })
}

// FitsCompleted is Fits for an upload's completion. The parts of open uploads do not count, since its own are among them.
func (c *Catalog) FitsCompleted(ctx context.Context, bucket string, quota, bytes int64) error {
	return c.fits(ctx, bucket, quota, func(s *survey) error { return s.fits(quota, bytes, false) })
}

// mostSurveyedUploads keeps a survey, which goes through them all, well within the patience of the writes that wait for it.
const mostSurveyedUploads = 50_000

// FitsUpload is Fits for some more open uploads.
func (c *Catalog) FitsUpload(ctx context.Context, bucket string, quota, more int64) error {
	return c.fits(ctx, bucket, quota, func(s *survey) error {
		var open int
		for _, u := range s.groups {
			open += u.Uploads
		}
		if int64(open)+more > mostSurveyedUploads {
			return fmt.Errorf("%w: it has %d unfinished uploads; complete or abort some", ErrQuota, open)
		}
		return nil
	})
}

// FitsRecords is Fits for some more records. Objects, versions, markers, uploads and parts have
// one each, however small they are. That sum is apart from the sum of sizes, so large objects never meet it.
func (c *Catalog) FitsRecords(ctx context.Context, bucket string, quota, more int64) error {
	return c.fits(ctx, bucket, quota, func(s *survey) error {
		var records int64
		for _, u := range s.groups {
			records += u.Objects + int64(u.Uploads) + u.Parts.Objects
		}
		if each := c.recordCost(); records+more > 1+quota/each {
			return fmt.Errorf("%w: it has %d objects, versions, uploads and parts, and may have one for each %s of %s",
				ErrQuota, records, units.Bytes(each), units.Bytes(quota))
		}
		return nil
	})
}

func (c *Catalog) fits(ctx context.Context, bucket string, quota int64, judge func(*survey) error) error {
	if quota == 0 {
		return nil
	}
	if guess := c.survey(ctx, local, bucket); judge(guess) == nil && guess.err == nil {
		return nil
	}
	s := c.survey(ctx, linearizable, bucket)
	return cmp.Or(judge(s), s.err)
}

func (s *survey) fits(quota, bytes int64, withParts bool) error {
	var used, parts int64
	for _, u := range s.groups {
		used, parts = used+u.Bytes, parts+u.Parts.Bytes
	}
	switch {
	case bytes > quota-used:
		return fmt.Errorf("%w: it holds %s of %s, and this needs %s", ErrQuota, units.Bytes(used), units.Bytes(quota), units.Bytes(bytes))
	case withParts && bytes > quota-used-parts:
		return fmt.Errorf("%w: it holds %s of %s, its unfinished uploads %s more, and this needs %s",
			ErrQuota, units.Bytes(used), units.Bytes(quota), units.Bytes(parts), units.Bytes(bytes))
	}
	return nil
}

// survey gives the one that is under way or began in the last second, or makes one. A local one that takes long, as with
// many open uploads, goes on while callers use the one before. In that, a group that fails keeps its last word. Otherwise it
// counts for nothing.
func (c *Catalog) survey(ctx context.Context, how consistency, bucket string) *survey {
	m := new(gauge)
	if known, found := c.gauges.Get(bucket); found {
		m = known
	} else if first, raced, _ := c.gauges.PeekOrAdd(bucket, m); raced {
		m = first
	}
	last, limit, now := &m.quorum, c.home().patience, c.now()
	if how == local {
		last = &m.guess
	}
	m.mu.Lock()
	if last.value == nil || last.value.ended() && !last.fresh(now) {
		s := &survey{done: make(chan struct{}), groups: make([]usageRecord, len(c.groups))}
		if how == local && last.value != nil {
			m.guessed = *last
			copy(s.groups, last.value.groups)
		}
		*last = cached[*survey]{s, now}
		go c.take(context.WithoutCancel(ctx), s, how, bucket, limit) // others will go by the result
	}
	s, began, before := last.value, last.read, m.guessed
	m.mu.Unlock()
	if how == local && !s.ended() && before.value != nil && now.Sub(before.read).Abs() < 2*limit {
		select {
		case <-s.done:
		case <-time.After(min(peekFor, peekFor-now.Sub(began))):
			return before.value
		}
	}
	<-s.done
	return s
}

func (c *Catalog) take(ctx context.Context, s *survey, how consistency, bucket string, limit time.Duration) {
	defer close(s.done)
	if how == local {
		ctx = access.Unarchived(ctx)
	}
	ctx, cancel := c.home().within(ctx, limit)
	defer cancel()
	s.err = c.eachGroup(func(g *group) error { return g.measure(ctx, how, bucket, &s.groups[g.id]) })
}

func (s *survey) ended() bool {
	select {
	case <-s.done:
		return true
	default:
		return false
	}
}
