package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/rpc/census"
	"github.com/regrow-archive/regrow/internal/rpc/listing"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
)

const callLimit = 2 * time.Minute

// stock is what the nodes have of one volume.
type stock struct {
	*volume.Volume
	held      code.Set
	settled   code.Set           // the positions whose nodes, by the map, have been given every stripe
	summaries []protocol.Summary // by position, at the census
	contents
}

// contents are a volume's stripes of the group that is being restored.
type contents struct {
	stripes []listed // those that can be decoded, in id order

	partial   int // stripes that cannot be decoded: failed writes, or half freed
	malformed int // stripes of another group, or of an impossible length

	// The partial stripes that silent nodes might complete, in id order, and how many of those may have been acknowledged.
	short    []stripe.ID
	doubtful int
}

type listed struct {
	stripe.Entry
	claimed  bool // the backup names an owner
	complete bool // and that is an object, not an open upload
	// Most of the nodes that answer lack it. One whole copy decodes, and a failed write or a missed delete leaves some.
	leftover bool
	released bool // its log says that an owner had let go
}

type inventory map[volume.ID]*stock

// find returns nil for a stripe that is not there.
func (in inventory) find(id stripe.ID, v volume.ID) *listed {
	s := in[v]
	if s == nil {
		return nil
	}
	if i, ok := slices.BinarySearchFunc(s.stripes, id, func(l listed, id stripe.ID) int { return l.ID.Compare(id) }); ok {
		return &s.stripes[i]
	}
	return nil
}

// awaits says whether an extent's stripe cannot be decoded, but might be with the silent nodes.
func (in inventory) awaits(x stripe.Extent) (found bool) {
	if s := in[x.Volume]; s != nil {
		_, found = slices.BinarySearchFunc(s.short, x.Stripe, stripe.ID.Compare)
	}
	return found
}

func (in inventory) has(extents []stripe.Extent) bool {
	return !slices.ContainsFunc(extents, func(e stripe.Extent) bool { return in.find(e.Stripe, e.Volume) == nil })
}

// inParallel runs f on each of the items, and reports progress.
func inParallel[T any](
	ctx context.Context, step string, progress Progress, atOnce int, items []T, f func(context.Context, T) error,
) error {
	var mu sync.Mutex
	var done int
	outer := ctx
	all, ctx := errgroup.WithContext(ctx)
	all.SetLimit(atOnce)
	for _, item := range items {
		if ctx.Err() != nil {
			break
		}
		all.Go(func() error {
			err := f(ctx, item)
			mu.Lock()
			defer mu.Unlock()
			done++
			progress(step, done, len(items))
			return err
		})
	}
	return cmp.Or(all.Wait(), outer.Err())
}

// findVolumes takes a census, and lays out every volume that holds anything.
func (r *restore) findVolumes(ctx context.Context) error {
	nodes, was := census.Take(ctx, r.File.Sites, r.Via), r.header.Map.Volumes
	if err := nodes.Fits(r.File); err != nil {
		return err
	}
	r.header.Map.Stamp, r.nodes, r.stock, r.report.Malformed = r.File.Stamp(), &roster{census: nodes}, make(inventory), 0
	holdings := make(map[volume.ID][]census.Holding)
	var ids []volume.ID
	for _, h := range nodes.Holdings {
		if id := h.Slot.Volume; holdings[id] == nil {
			ids, r.stock[id] = append(ids, id), &stock{}
		}
		holdings[h.Slot.Volume] = append(holdings[h.Slot.Volume], h)
	}
	// A node can have its neighbours store anything, but not another site's.
	ids = slices.DeleteFunc(ids, func(id volume.ID) bool {
		elsewhere := func(h census.Holding) bool { return h.Node.Site != holdings[id][0].Node.Site }
		if was[id] != nil || slices.ContainsFunc(holdings[id], elsewhere) {
			return false
		}
		r.report.Malformed++
		delete(r.stock, id)
		return true
	})
	r.report.Volumes = len(ids)
	return inParallel(ctx, "finding the volumes", r.Progress, volumesAtOnce, ids, func(ctx context.Context, id volume.ID) error {
		shape, err := r.shapeOf(ctx, holdings[id], was[id])
		s := r.stock[id]
		if err == nil {
			s.Volume, s.held, err = layOut(r.File, shape, holdings[id], was[id])
		}
		if err != nil {
			return fmt.Errorf("volume %d: %w", id, err)
		}
		s.settled, s.summaries = settled(s.Volume, was[id]), make([]protocol.Summary, len(s.Nodes))
		for _, h := range holdings[id] {
			if p := int(h.Slot.Position); p < len(s.Nodes) && s.Nodes[p] == h.Node.ID {
				s.summaries[p] = protocol.Summary{Stripes: h.Stripes, Bytes: h.Bytes, Digest: h.Digest}
			}
		}
		return nil
	})
}

// shapeOf gives the shape that most slots' first manifests have, unless the volume is known.
func (r *restore) shapeOf(ctx context.Context, holdings []census.Holding, was *volume.Volume) (best code.Shape, failure error) {
	if was != nil {
		return was.Shape, nil
	}
	votes := make(map[code.Shape]int)
	for _, h := range holdings {
		m, err := r.firstManifest(ctx, h)
		if err == nil {
			_, err = code.New(m.Shape)
		}
		if err != nil {
			failure = err
			continue
		}
		votes[m.Shape]++
		if votes[m.Shape] > votes[best] {
			best = m.Shape
		}
		if 2*votes[best] > len(holdings) {
			break
		}
	}
	if len(votes) == 0 {
		return best, fmt.Errorf("no manifest can be read: %w", failure)
	}
	return best, nil
}

func (r *restore) firstManifest(ctx context.Context, h census.Holding) (*stripe.Manifest, error) {
	ctx, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	listing, err := r.listSlot(ctx, h.Node.ID, &protocol.ListRequest{Slot: h.Slot, Limit: 1})
	if err != nil {
		return nil, err
	} else if len(listing.Entries) == 0 {
		return nil, errors.New("the slot has been emptied")
	}
	q := &protocol.ManifestRequest{Slot: h.Slot, Stripe: listing.Entries[0].ID}
	manifest, err := protocol.Manifest.Call(ctx, r.Via(h.Node.Site), wire.Control, h.Node, q)
	if err != nil {
		return nil, err
	}
	return stripe.ParseManifest(*manifest)
}

func (r *restore) listSlot(ctx context.Context, id topology.NodeID, q *protocol.ListRequest) (*protocol.Listing, error) {
	n := r.File.Node(id)
	return protocol.List.Call(ctx, r.Via(n.Site), wire.Control, n, q)
}

// note takes in the next stripe. silent counts each site's nodes that did not answer, and witnesses are the settled slots
// that did. An acknowledged write reached every node, so if those are enough to decode, a partial stripe was not one.
func (s *stock) note(found listing.Stripe, silent []int, witnesses code.Set) {
	c := s.Code()
	missing := s.Everywhere().Minus(found.Has)
	hidden := 0
	for _, site := range s.Sites {
		hidden += min(silent[site], missing.Intersect(s.Positions(site)).Len())
	}
	if c.Decodable(missing) {
		s.stripes = append(s.stripes, listed{Entry: found.Entry, leftover: 2*found.Has.Len() < c.Fragments()-hidden})
		return
	}
	s.partial++
	if hidden == 0 || (found.Has.Len()+hidden)*c.Parts() < c.DataParts() {
		return
	}
	s.short = append(s.short, found.ID)
	if !c.Decodable(s.Everywhere().Minus(witnesses)) {
		s.doubtful++
	}
}
