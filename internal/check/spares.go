package check

import (
	"context"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

const spareNodesAtOnce = 64

// askSpares notes the positions of some stripes that repair can bring back from spare parities, so that nobody is told to give
// their objects up. The map does not say where spares are, so all nodes of a site are asked, but only if spares could be enough there.
func (c *Checker) askSpares(ctx context.Context, seen *Sighting, v *volume.Volume, stripes []stripe.ID) {
	scheme := v.Code()
	for i, site := range v.Sites {
		there := v.Positions(site)
		whole := func(id stripe.ID, spares int) bool {
			lost := seen.Lacking[id].Union(v.Where(seen.removed)).Intersect(there)
			return scheme.BeyondSpares(lost, spares).Empty()
		}
		open := slices.DeleteFunc(slices.Clone(stripes), func(id stripe.ID) bool { return whole(id, 0) || !whole(id, c.Cluster().Spares) })
		if len(open) == 0 {
			continue
		}
		first := i * v.Width()
		q := &protocol.InspectRequest{Volumes: []protocol.VolumeStripes{{Volume: v.ID, First: code.Position(first), Nodes: v.Nodes[first:][:v.Width()], Stripes: open}}}
		for _, n := range c.Cluster().Sites[site].Nodes {
			q.SparesOn = append(q.SparesOn, n.ID)
		}
		answer, err := c.Inspect(ctx, site, q)
		for _, id := range open {
			if err != nil || answer.SparesUnknown || whole(id, answer.Spares[id].Len()) { // a site or a node that is silent may have any
				seen.bySpares[id] = seen.bySpares[id].Union(there)
			}
		}
	}
}

// inspectSpares is the site's part in that.
func (s Site) inspectSpares(ctx context.Context, q *protocol.InspectRequest) (*protocol.Inspection, error) {
	if len(q.Volumes) != 1 || len(q.Volumes[0].Nodes) == 0 || len(q.Volumes[0].Stripes) > protocol.MaxInspected {
		return nil, errors.New("an inspection of spares is out of bounds")
	}
	v, asked := q.Volumes[0], new(protocol.HaveRequest)
	for spare := range volume.MostSpares {
		asked.Slots = append(asked.Slots, protocol.SlotStripes{Slot: v.Volume.SpareSlot(int(v.First)/len(v.Nodes), spare), Stripes: v.Stripes})
	}
	all := &protocol.Inspection{Spares: make(map[stripe.ID]code.SpareSet)}
	var mu sync.Mutex
	var nodes errgroup.Group
	nodes.SetLimit(spareNodesAtOnce)
	ctx, cancel := pace.WithRunningLimit(ctx, nodeLimit)
	defer cancel()
	for _, node := range q.SparesOn {
		nodes.Go(func() error {
			absent, err := new(protocol.Absent), error(nil)
			if !s.Down(node) {
				absent, err = s.Have(ctx, node, asked)
			}
			mu.Lock()
			defer mu.Unlock()
			if err != nil || len(absent.Stripes) != len(asked.Slots) {
				all.SparesUnknown = all.SparesUnknown || !slices.Contains(v.Nodes, node)
				return nil
			}
			for spare, lacking := range absent.Stripes {
				lacks := make(map[stripe.ID]bool, len(lacking))
				for _, id := range lacking {
					lacks[id] = true
				}
				for _, id := range v.Stripes {
					if !lacks[id] {
						all.Spares[id] = all.Spares[id].With(spare)
					}
				}
			}
			return nil
		})
	}
	return all, nodes.Wait()
}
