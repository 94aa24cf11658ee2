package access

import (
	"maps"
	"sync"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

// A site that replaces a shared record without pause wins every race for it, if it is nearer to etcd's leader than the others. So its requests
// are held for a while. Each names the revision that it replaces, and cannot be sent ahead. The record thus rests for that long.
const (
	holdBack = time.Second // is enough for another site to hear of a revision and replace it

	freeWrites     = 64 // of one key, by one site, at one member. A repair takes two
	freeWriteEvery = 2 * time.Second
)

// Haste counts how often each site has written each key. The zero value is ready for use.
type Haste struct {
	mu     sync.Mutex
	rested map[siteKey]time.Time // when it has all its free writes back
	swept  time.Time
}

type siteKey struct {
	site topology.SiteID
	key  string
}

// Of gives a site's Rule.Hasty.
func (h *Haste) Of(site topology.SiteID) func(key string) bool {
	return func(key string) bool { return h.note(siteKey{site, key}, time.Now()) }
}

func (h *Haste) note(k siteKey, now time.Time) (hasty bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.rested == nil {
		h.rested = make(map[siteKey]time.Time)
	}
	const all = freeWrites * freeWriteEvery
	if now.Sub(h.swept) > all {
		maps.DeleteFunc(h.rested, func(_ siteKey, at time.Time) bool { return at.Before(now) })
		h.swept = now
	}
	spent := max(h.rested[k].Sub(now), 0) + freeWriteEvery
	h.rested[k] = now.Add(min(spent, all))
	return spent > all
}
