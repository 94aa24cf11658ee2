package check

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

const donorsAtOnce = 16

// askDonors completes the sightings of objects that seem lost. A share moves to another site without the stripes that cannot
// be rebuilt, so the site that it left may have their last fragments. Or spare parities may make up for them.
func (c *Checker) askDonors(ctx context.Context, found []Finding) {
	found = slices.DeleteFunc(slices.Clone(found), func(f Finding) bool { return f.Seen.proven(f.Stored, f.Seen.silent) != Unreadable })
	type sighted struct {
		in     *Sighting
		volume *volume.Volume
	}
	doubtful := make(map[sighted][]stripe.ID)
	for _, f := range found {
		for _, r := range stripe.RefsOf(f.Extents) {
			if v := f.Seen.Volumes[r.Volume]; v != nil && !v.Code().Decodable(f.Seen.Lacking[r.ID].Union(f.Seen.silent(v))) {
				doubtful[sighted{f.Seen, v}] = append(doubtful[sighted{f.Seen, v}], r.ID)
			}
		}
	}
	for s, stripes := range doubtful {
		for some := range slices.Chunk(stripes, protocol.MaxInspected) {
			for i, positions := range c.onDonors(ctx, s.volume, some) {
				s.in.onDonors[some[i]] = positions
			}
			c.askSpares(ctx, s.in, s.volume, some)
		}
	}
}

// onDonors gives, for each stripe, the positions that nodes have, or may have, which a share of v may have left.
func (c *Checker) onDonors(ctx context.Context, v *volume.Volume, stripes []stripe.ID) []code.Set {
	var silence atomic.Bool
	has := make([]code.Set, len(stripes))
	var mu sync.Mutex
	var all errgroup.Group
	all.SetLimit(donorsAtOnce)
	for _, n := range c.Cluster().Processes() {
		if !v.MayHaveLeft(n) || silence.Load() {
			continue
		}
		all.Go(func() error {
			everyPosition := protocol.VolumeStripes{Volume: v.ID, Nodes: slices.Repeat([]topology.NodeID{n.ID}, len(v.Nodes)), Stripes: stripes}
			answer, err := c.Inspect(ctx, n.Site, &protocol.InspectRequest{Depth: protocol.InIndex, Volumes: []protocol.VolumeStripes{everyPosition}})
			if err != nil || answer.Silent[v.ID] == v.Everywhere() {
				silence.Store(true)
				return nil
			}
			mu.Lock()
			defer mu.Unlock()
			for i, id := range stripes {
				has[i] = has[i].Union(v.Everywhere().Minus(answer.Lacking[id]))
			}
			return nil
		})
	}
	all.Wait()
	if silence.Load() { // a node that is silent may have anything
		return slices.Repeat([]code.Set{v.Everywhere()}, len(stripes))
	}
	return has
}
