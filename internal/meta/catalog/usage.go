package catalog

import (
	"cmp"
	"context"
	"fmt"
	"sync"

	"github.com/regrow-archive/regrow/internal/base/units"
)

// Usage is what a bucket holds, in the sizes that clients see. Uploads count once they are completed.
type Usage struct {
	Objects int64 `cbor:"1,keyasint"`
	Bytes   int64 `cbor:"2,keyasint"`
}

// usageRecord is a bucket's in one group.
type usageRecord struct {
	Objects int64 `cbor:"1,keyasint"`
	Bytes   int64 `cbor:"2,keyasint"`
	Parts   int64 `cbor:"3,keyasint,omitempty"` // the bytes of its open uploads, if it has a quota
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
}

// survey is one reading of every group's figure, which all callers within a second share.
type survey struct {
	done   chan struct{}
	groups []usageRecord
	err    error // of a group that did not answer
}

// Fits gives ErrQuota if so many more bytes would put a bucket over its quota. Without one it costs nothing.
// With one, this site's members are asked once a second. As with Admit, they can say yes, but only quorums say no.
func (c *Catalog) Fits(ctx context.Context, bucket string, quota, bytes int64) error {
	return c.fits(ctx, bucket, quota, bytes, true)
}

// FitsCompleted is Fits for an upload's completion. The parts of open uploads do not count, since its own are among them.
func (c *Catalog) FitsCompleted(ctx context.Context, bucket string, quota, bytes int64) error {
	return c.fits(ctx, bucket, quota, bytes, false)
}

func (c *Catalog) fits(ctx context.Context, bucket string, quota, bytes int64, withParts bool) error {
	if quota == 0 || c.survey(ctx, local, bucket).fits(quota, bytes, withParts) == nil {
		return nil
	}
	s := c.survey(ctx, linearizable, bucket)
	return cmp.Or(s.fits(quota, bytes, withParts), s.err)
}

func (s *survey) fits(quota, bytes int64, withParts bool) error {
	var used, parts int64
	for _, u := range s.groups {
		used, parts = used+u.Bytes, parts+u.Parts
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

// survey waits for the one that began in the last second, or makes one. In a local one a group that is slow keeps its
// last word. Otherwise it counts for nothing.
func (c *Catalog) survey(ctx context.Context, how consistency, bucket string) *survey {
	m := new(gauge)
	if known, found := c.gauges.Get(bucket); found {
		m = known
	} else if first, raced, _ := c.gauges.PeekOrAdd(bucket, m); raced {
		m = first
	}
	last, limit := &m.quorum, c.home().patience
	if how == local {
		last, limit = &m.guess, peekFor
	}
	m.mu.Lock()
	before, shared := last.value, last.fresh(c.now())
	if !shared {
		*last = cached[*survey]{&survey{done: make(chan struct{}), groups: make([]usageRecord, len(c.groups))}, c.now()}
	}
	s := last.value
	m.mu.Unlock()
	if shared {
		<-s.done
		return s
	}
	defer close(s.done)
	if before != nil && how == local {
		<-before.done
		copy(s.groups, before.groups)
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), limit) // others will go by the result
	defer cancel()
	s.err = c.eachGroup(func(g *group) error { return g.measure(ctx, how, bucket, &s.groups[g.id]) })
	return s
}
