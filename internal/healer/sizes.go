package healer

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/healer/core"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
)

// measureEvery is cut to dead_after, if that is less. An answer has about ten bytes for each volume.
const measureEvery = time.Minute

// measurer gives the task that tells the core how large the volumes are in which this site has no share, or has lost all of it.
func (h *leader) measurer() func(context.Context) error {
	var last time.Time
	var lastUnsized int
	sizes := make(map[volume.ID]int64)
	return func(ctx context.Context) error {
		c := h.Cluster()
		mayMove := len(c.LiveSites()) > c.Width()
		h.lock()
		unsized := h.core.Unsized()
		h.mu.Unlock()
		lastUnsized = min(lastUnsized, unsized)
		due := time.Since(last) >= min(measureEvery, c.Timing.DeadAfter) && (mayMove || unsized > 0)
		if !due && unsized == lastUnsized {
			return nil
		}
		said := h.askSizes(ctx)
		if said == nil {
			return nil
		}
		last, lastUnsized, sizes = time.Now(), unsized, maps.Clone(sizes)
		for id, all := range said { // the median, since any one site may have lost its disks, or lie
			slices.Sort(all)
			sizes[id] = max(0, all[len(all)/2])
		}
		h.lock()
		defer h.mu.Unlock()
		h.step(core.SizedElsewhere{SlotBytes: sizes})
		if mayMove {
			h.step(core.Measured{SlotBytes: sizes})
		}
		return nil
	}
}

// askLeaders gives the answers of the other sites' leaders.
func askLeaders[Q, A any](ctx context.Context, h *leader, call wire.Endpoint[Q, A], q *Q) map[topology.SiteID]A {
	ctx, cancel := context.WithTimeout(ctx, siteLimit)
	defer cancel()
	var mu sync.Mutex
	var wg sync.WaitGroup
	answers := make(map[topology.SiteID]A)
	for _, site := range h.Cluster().LiveSites() {
		for i := 0; i < len(site.Healers) && site.ID != h.site; i++ {
			wg.Go(func() {
				if answer, err := call.Call(ctx, h.client, wire.Control, site.Healers[i], q); err == nil {
					mu.Lock()
					defer mu.Unlock()
					answers[site.ID] = *answer
				}
			})
		}
	}
	wg.Wait()
	return answers
}

// askSizes gives nil unless two sites answer.
func (h *leader) askSizes(ctx context.Context) map[volume.ID][]int64 {
	answers := askLeaders(ctx, h, protocol.Sizes, &h.site)
	if len(answers) < 2 {
		return nil
	}
	said := make(map[volume.ID][]int64)
	for id, v := range h.Map.Snapshot().Volumes {
		for _, site := range v.Sites {
			if sizes, answered := answers[site]; answered { // it leaves out what is empty, and what this site measures by itself
				said[id] = append(said[id], sizes[id])
			}
		}
	}
	return said
}

// sizesFor answers protocol.Sizes.
func (h *leader) sizesFor(asker topology.SiteID) *map[volume.ID]int64 {
	h.lock()
	defer h.mu.Unlock()
	sizes := make(map[volume.ID]int64)
	for id, v := range h.snapshot.Volumes {
		if bytes := h.core.Fullest(v).Bytes; (v.Index(asker) < 0 || v.IntentOf(asker) != nil) && bytes > 0 {
			sizes[id] = bytes
		}
	}
	return &sizes
}
