package catalog

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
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
	first          sync.Once
	reading        sync.Mutex
	groups         cached[[]usageRecord]
	objects, parts atomic.Int64
}

// Fits gives ErrQuota if so many more bytes would put a bucket over its quota. Without one it costs nothing.
// With one, a caller asks this site's members once a second, and the others do not wait for that.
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
		m = &gauge{groups: cached[[]usageRecord]{value: make([]usageRecord, len(c.groups))}}
		c.gauges.Add(bucket, m)
	}
	m.first.Do(func() { c.refresh(ctx, bucket, m) })
	c.refresh(ctx, bucket, m)
	used, parts := m.objects.Load(), m.parts.Load()
	switch {
	case bytes > quota-used:
		return fmt.Errorf("%w: it holds %s of %s, and this needs %s", ErrQuota, units.Bytes(used), units.Bytes(quota), units.Bytes(bytes))
	case withParts && bytes > quota-used-parts:
		return fmt.Errorf("%w: it holds %s of %s, its unfinished uploads %s more, and this needs %s",
			ErrQuota, units.Bytes(used), units.Bytes(quota), units.Bytes(parts), units.Bytes(bytes))
	}
	return nil
}

// refresh keeps the last word of a group that is slow.
func (c *Catalog) refresh(ctx context.Context, bucket string, m *gauge) {
	if !m.reading.TryLock() {
		return
	}
	defer m.reading.Unlock()
	if m.groups.fresh(c.now()) {
		return
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), peekFor) // others will go by the result
	defer cancel()
	_ = c.eachGroup(func(g *group) error {
		seen, err := g.read(ctx, local, one(usageSpace+bucket))
		if err == nil {
			u, _ := decode[usageRecord](seen.first(0).GetValue()) // an empty bucket has no record
			m.objects.Add(u.Bytes - m.groups.value[g.id].Bytes)
			m.parts.Add(u.Parts - m.groups.value[g.id].Parts)
			m.groups.value[g.id] = u
		}
		return err
	})
	m.groups.read = c.now()
}
