package healer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/check"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/gateway/dispute"
	"github.com/regrow-archive/regrow/internal/healer/core"
	"github.com/regrow-archive/regrow/internal/meta/access"
	"github.com/regrow-archive/regrow/internal/release"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
	"github.com/regrow-archive/regrow/internal/stripeio/listing"
)

// A repair takes no node's word for what is on another node's disk. This file has the healer's part in that. gather/confirm.go has the nodes'.

const (
	attestedAtOnce = 128 // stripes, which a disk reads well within siteLimit
	vettedAtOnce   = 4
)

// attest asks a holder in another site for the hashes of a batch's manifests, if the whole batch is to be copied from this site's last
// holder. Like a listing it fetches no piece. Those cross a link only if the hashes differ.
func (h *leader) attest(ctx context.Context, q core.Rebuild) protocol.Attested {
	v := q.Volume
	if !v.Shape.Whole() || v.Positions(h.site).Minus(q.Unusable).Len() != 1 || h.Cluster().Edition.ClusterFormat() < release.SecondFormat {
		return nil
	}
	h.lock()
	sites := h.core.OtherSites(v)
	h.mu.Unlock()
	attested, open := make(protocol.Attested), idsBut(q.Stripes, nil)
	for p := range v.Everywhere().Minus(q.Unusable).All() {
		if !slices.Contains(sites, v.SiteOf(p)) {
			continue
		}
		for some := range slices.Chunk(open, attestedAtOnce) {
			asked := []protocol.VolumeStripes{{Volume: v.ID, First: p, Nodes: v.Nodes[p : p+1], Stripes: some}}
			answer := askGateway(ctx, h, v.SiteOf(p), protocol.Inspect, &protocol.InspectRequest{Depth: protocol.WithHashes, Volumes: asked})
			if answer == nil {
				sites = slices.DeleteFunc(sites, func(s topology.SiteID) bool { return s == v.SiteOf(p) })
			}
			if answer == nil || answer.Silent[v.ID].Has(p) {
				break
			}
			for _, id := range some {
				if holders := answer.Holders[id]; len(holders) > 0 {
					attested[id] = holders[0].Hash
				}
			}
		}
		open = slices.DeleteFunc(open, func(id stripe.ID) bool { _, known := attested[id]; return known })
	}
	return attested
}

// checkDelivery asks a batch's holders for the stripes that its worker calls done. A holder that does not answer is left to the polls.
func (h *leader) checkDelivery(ctx context.Context, q core.Rebuild, undone []stripe.ID) error {
	done := idsBut(q.Stripes, undone)
	var holders errgroup.Group
	for _, to := range q.Wanted {
		holders.Go(func() error {
			limited, cancel := context.WithTimeout(ctx, siteLimit)
			defer cancel()
			asked := &protocol.HaveRequest{Slots: []protocol.SlotStripes{{Slot: q.Volume.Slot(to.Position), Stripes: done}}}
			absent, err := h.have(limited, to.Node, asked)
			if err != nil || len(absent.Stripes) == 0 || len(absent.Stripes[0]) == 0 {
				return nil
			}
			lacking := idsBut(q.Stripes, slices.Concat(undone, idsBut(q.Stripes, absent.Stripes[0]))) // none that it has made up
			freed, _, err := h.Catalog.Appraise(access.Unarchived(ctx), lacking)
			if err == nil && len(freed) < len(lacking) {
				err = fmt.Errorf("%s lacks stripes that the worker calls done", h.Cluster().NodeName(to.Node))
			}
			return err
		})
	}
	return holders.Wait()
}

func (h *leader) have(ctx context.Context, node topology.NodeID, q *protocol.HaveRequest) (*protocol.Absent, error) {
	return protocol.Have.CallNode(ctx, h.client, wire.Control, node, q)
}

func idsBut(entries []stripe.Entry, leftOut []stripe.ID) (ids []stripe.ID) {
	out := make(map[stripe.ID]bool, len(leftOut))
	for _, id := range leftOut {
		out[id] = true
	}
	for _, e := range entries {
		if !out[e.ID] {
			ids = append(ids, e.ID)
		}
	}
	return ids
}

// vetted says how far this leader has gone through what a slot's target had of itself.
type vetted struct {
	from, to topology.NodeID
	through  stripe.ID
}

// vetTargets compares the manifests that the targets of a volume's moves already have with a neighbour's, since those stripes will not be
// copied. If they differ all holders vote, and a loser discards its fragment. It says whether there was a vote.
func (h *leader) vetTargets(ctx context.Context, v *volume.Volume, page []listing.Stripe, reached code.Set, through stripe.ID) bool {
	moved := *v
	moved.Nodes = v.Destined(h.site)
	here := v.Positions(h.site).Intersect(reached)
	staying := here.Intersect(moved.Where(func(n topology.NodeID) bool { return slices.Contains(v.Nodes, n) }))
	var voted atomic.Bool
	for p := range here.Minus(staying).All() {
		now := vetted{v.Nodes[p], moved.Nodes[p], through}
		stored, _ := h.vetted.Load(v.Slot(p))
		last, _ := stored.(vetted)
		if last.from != now.from || last.to != now.to {
			last = vetted{}
		}
		checks, asking := errgroup.WithContext(ctx)
		checks.SetLimit(vettedAtOnce)
		for _, s := range page {
			if !s.Has.Has(p) || s.ID.Compare(last.through) <= 0 || asking.Err() != nil {
				continue
			}
			checks.Go(func() error {
				differs, err := h.differs(asking, &moved, s.ID, p, s.Has.Intersect(staying))
				if differs {
					h.Log.Warn("a slot's target has another manifest than its neighbour", "stripe", s.ID, "node", h.Cluster().NodeName(now.to))
					dispute.Settle(ctx, h.askToInspect, &moved, s.ID, code.SetOf(p))
					voted.Store(true)
				}
				return err
			})
		}
		if checks.Wait() == nil && ctx.Err() == nil && through.Compare(last.through) > 0 {
			h.vetted.Store(v.Slot(p), now)
		}
	}
	return voted.Load()
}

// differs compares a position's manifest with the first neighbour's.
func (h *leader) differs(ctx context.Context, v *volume.Volume, id stripe.ID, p code.Position, neighbours code.Set) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, siteLimit)
	defer cancel()
	manifestAt := func(p code.Position) (*[]byte, error) {
		return protocol.Manifest.CallNode(ctx, h.client, wire.Control, v.Nodes[p], &protocol.ManifestRequest{Slot: v.Slot(p), Stripe: id})
	}
	if neighbours.Empty() {
		return false, nil
	}
	own, err := manifestAt(p)
	other, otherErr := manifestAt(slices.Collect(neighbours.All())[0])
	return err == nil && otherErr == nil && !bytes.Equal(*own, *other), ctx.Err() // the stripe may have been freed
}

// askToInspect can have fragments discarded only in this site. A gateway would not pass that on for a healer.
func (h *leader) askToInspect(ctx context.Context, site topology.SiteID, q *protocol.InspectRequest) (*protocol.Inspection, error) {
	if site == h.site {
		return check.Site{Have: h.have, Down: func(topology.NodeID) bool { return false }}.Inspect(ctx, q)
	}
	if answer := askGateway(ctx, h, site, protocol.Inspect, q); answer != nil {
		return answer, nil
	}
	return nil, errors.New("no gateway of the site answers")
}
