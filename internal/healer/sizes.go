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

// measurer gives the task that tells the core how large the volumes are in which this site has no share.
func (h *leader) measurer() func(context.Context) error {
	var last time.Time
	sizes := make(map[volume.ID]int64)
	return func(ctx context.Context) error {
		c := h.Cluster()
		mayMove := len(c.LiveSites()) > c.Width()
		if time.Since(last) < min(measureEvery, c.Timing.DeadAfter) || !mayMove {
			return nil
		}
		said := h.askSizes(ctx, c)
		if said == nil {
			return nil
		}
		last, sizes = time.Now(), maps.Clone(sizes)
		for id, all := range said { // the median, since any one site may have lost its disks, or lie
			slices.Sort(all)
			sizes[id] = max(0, all[len(all)/2])
		}
		h.lock()
		defer h.mu.Unlock()
		h.step(core.Measured{SlotBytes: sizes})
		return nil
	}
}

// askSizes gives nil unless two sites answer.
func (h *leader) askSizes(ctx context.Context, c *topology.Cluster) map[volume.ID][]int64 {
	ctx, cancel := context.WithTimeout(ctx, siteLimit)
	defer cancel()
	var mu sync.Mutex
	var wg sync.WaitGroup
	answers := make(map[topology.SiteID]map[volume.ID]int64)
	for _, site := range c.LiveSites() {
		for i := 0; i < len(site.Healers) && site.ID != h.site; i++ {
			wg.Go(func() {
				if sizes, err := protocol.Sizes.Call(ctx, h.client, wire.Control, site.Healers[i], &h.site); err == nil {
					mu.Lock()
					defer mu.Unlock()
					answers[site.ID] = *sizes
				}
			})
		}
	}
	wg.Wait()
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
		if bytes := h.core.Fullest(v).Bytes; v.Index(asker) < 0 && bytes > 0 {
			sizes[id] = bytes
		}
	}
	return &sizes
}
