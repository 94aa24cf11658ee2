package healer

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/etcd/access"
	"github.com/regrow-archive/regrow/internal/healer/core"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
)

// A repair takes no node's word for what is on another node's disk. This file has the healer's part in that. gather/confirm.go has the nodes'.

const attestedAtOnce = 128 // stripes, which a disk reads well within siteLimit

// unwitnessed gives those of a batch's stripes that may be copied within the site from the only holder that has them there.
func unwitnessed(q core.Rebuild, site topology.SiteID) (ids []stripe.ID) {
	usable := q.Volume.Positions(site).Minus(q.Unusable)
	copied := q.Volume.Shape.Whole() || slices.ContainsFunc(q.Wanted, func(to core.Holder) bool { return usable.Has(to.Position) })
	if !copied || usable.Empty() {
		return nil
	}
	for _, s := range q.Stripes {
		if usable.Minus(q.Lacks[s.ID]).Len() <= 1 {
			ids = append(ids, s.ID)
		}
	}
	return ids
}

// attest asks a holder in another site for the hashes of the unwitnessed stripes' manifests.
// Like a listing it fetches no piece. Those cross a link only if the hashes differ.
func (h *leader) attest(ctx context.Context, q core.Rebuild) protocol.Attested {
	v, open := q.Volume, unwitnessed(q, h.site)
	if len(open) == 0 {
		return nil
	}
	h.lock()
	sites := h.core.OtherSites(v)
	h.mu.Unlock()
	attested := make(protocol.Attested)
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
