package catalog

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/regrow-archive/regrow/internal/units"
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

// Usage gives each bucket's, as the groups' tallies last saved it.
func (c *Catalog) Usage(ctx context.Context) (map[string]Usage, error) {
	all := make(map[string]Usage)
	var mu sync.Mutex
	return all, c.eachGroup(func(g *group) error {
		return g.walkLatest(ctx, under(usageSpace), func(kv *keyValue) error {
			mu.Lock()
			defer mu.Unlock()
			bucket := string(kv.Key[len(usageSpace):])
			u, err := decode[Usage](kv.Value)
			if u != (Usage{}) {
				all[bucket] = all[bucket].plus(u)
			}
			return err
		})
	})
}

// StaleUsage says why the usage is not to be trusted, or is empty. It asks this site's members.
func (c *Catalog) StaleUsage(ctx context.Context) string {
	err := c.eachGroup(func(g *group) error {
		seen, err := g.read(ctx, local, one(tallyKey))
		if err != nil {
			return err
		}
		switch t, err := decode[tallyRecord](seen.first(0).GetValue()); {
		case err != nil || t.counting():
			return fmt.Errorf("the objects of catalog group %d are being counted", g.id)
		case c.now().Sub(fromMillis(t.Saved)) > tallyStaleAfter:
			return fmt.Errorf("catalog group %d was last counted at %s", g.id, fromMillis(t.Saved).Format(time.RFC3339))
		}
		return nil
	})
	if err != nil {
		return err.Error()
	}
	return ""
}

// gauge is the bytes that one bucket had a moment ago.
type gauge struct {
	mu     sync.Mutex
	groups []usageRecord
	last   cached[survey]
}

// survey is one reading of every group's figure. Both channels are closed when all have answered, or else after their time.
type survey struct{ brief, whole <-chan struct{} }

// Fits gives ErrQuota if so many more bytes would put a bucket over its quota. Without one it costs nothing.
// With one, this site's members are asked once a second, and the callers share the answer. A slow member holds up a write
// only briefly, but a refusal for longer, since clients do not try that again.
func (c *Catalog) Fits(ctx context.Context, bucket string, quota, bytes int64) error {
	return c.fits(ctx, bucket, quota, bytes, true)
}

// FitsCompleted is Fits for an upload's completion. The parts of open uploads do not count, since its own are among them.
func (c *Catalog) FitsCompleted(ctx context.Context, bucket string, quota, bytes int64) error {
	return c.fits(ctx, bucket, quota, bytes, false)
}

func (c *Catalog) fits(ctx context.Context, bucket string, quota, bytes int64, withParts bool) error {
	if quota == 0 {
		return nil
	}
	m, known := c.gauges.Get(bucket)
	if !known {
		m = &gauge{groups: make([]usageRecord, len(c.groups))}
		if first, raced, _ := c.gauges.PeekOrAdd(bucket, m); raced {
			m = first
		}
	}
	s := c.survey(ctx, bucket, m)
	<-s.brief
	if m.fits(quota, bytes, withParts) == nil {
		return nil
	}
	<-s.whole
	return m.fits(quota, bytes, withParts)
}

func (m *gauge) fits(quota, bytes int64, withParts bool) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	var used, parts int64
	for _, u := range m.groups {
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

// survey gives the one that began in the last second, or begins one. A group that does not answer keeps its last word.
func (c *Catalog) survey(ctx context.Context, bucket string, m *gauge) survey {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.last.fresh(c.now()) {
		return m.last.value
	}
	whole, finish := context.WithTimeout(context.WithoutCancel(ctx), cacheFor) // others will go by the result
	brief, release := context.WithTimeout(whole, peekFor)
	m.last = cached[survey]{survey{brief.Done(), whole.Done()}, c.now()}
	go func() {
		defer release()
		defer finish()
		_ = c.eachGroup(func(g *group) error {
			seen, err := g.read(whole, local, one(usageSpace+bucket))
			if err == nil {
				m.mu.Lock()
				defer m.mu.Unlock()
				m.groups[g.id], _ = decode[usageRecord](seen.first(0).GetValue()) // an empty bucket has no record
			}
			return err
		})
	}()
	return m.last.value
}
