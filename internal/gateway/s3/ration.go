package s3

import (
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/time/rate"

	"github.com/regrow-archive/regrow/internal/cluster/placement"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/gateway/admission"
)

// Each change stays in the ledgers' log on the nodes for two checkpoints, even one that adds nothing to a bucket's usage. So where a quota
// keeps a key from filling the disks with objects, a ration keeps it from filling them with that log.

const (
	rationShare = 0.05 // of all the disks, for one key
	changeBytes = 600  // on each node, at most, besides the names
	mostRations = 4096
)

// Rations are those of the keys at one gateway. The zero value is ready for use, but is not saved.
type Rations struct {
	mu    sync.Mutex
	byKey *lru.Cache[string, *rate.Limiter]
	of    *topology.Cluster // for which the rest was worked out
	bytes float64           // of one node's copies
	lasts time.Duration     // in which it is renewed

	file    rationFile
	unsaved float64 // bytes
}

// take says whether a key has room for a change of so many bytes, and if so counts it.
func (r *Rations) take(c *topology.Cluster, key string, bytes int) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.of != c {
		r.fit(c)
	}
	if !r.left(key).AllowN(time.Now(), bytes) {
		return false
	}
	r.unsaved += float64(bytes)
	if r.unsaved >= unsavedShare*r.bytes {
		r.file.saveSoon()
	}
	return true
}

func (r *Rations) left(key string) *rate.Limiter {
	left, known := r.byKey.Get(key)
	if !known {
		left = rate.NewLimiter(rate.Limit(r.bytes/r.lasts.Seconds()), int(r.bytes))
		r.byKey.Add(key, left)
	}
	return left
}

// fit resizes all rations for a new topology. What has been used stays so.
func (r *Rations) fit(c *topology.Cluster) {
	gateways := 0
	for _, site := range c.Sites {
		gateways += len(site.Gateways)
	}
	copies := c.Shape(placement.FullWidth(c)).Copies()
	r.of, r.lasts = c, 2*(c.Timing.AuditEvery+c.Timing.AbandonAfter)
	r.bytes = rationShare * float64(c.DiskBytes()) / float64(gateways) / float64(copies.Sites*copies.Width())
	if r.byKey == nil {
		r.byKey, _ = lru.New[string, *rate.Limiter](mostRations) // fails only for a size below 1
	}
	for _, left := range r.byKey.Values() {
		left.SetLimit(rate.Limit(r.bytes / r.lasts.Seconds()))
		left.SetBurst(int(r.bytes))
	}
}

// ration counts a change of one key, and refuses it once the caller has used up its ration in a bucket with a quota.
func (s *server) ration(r *request, key string) error { return s.rationBytes(r, len(key)) }

// rationBytes is ration for a change that has so many bytes of a client's text.
func (s *server) rationBytes(r *request, bytes int) error {
	if s.Rations == nil || s.Rations.take(s.Cluster(), r.caller.ID, changeBytes+len(r.bucket)+bytes) {
		return nil
	}
	settings, err := s.Catalog.Settings(r.ctx, r.bucket)
	if err == nil && settings.Quota > 0 {
		err = admission.ErrOverloaded
	}
	return err
}
