package gateway

import (
	"github.com/regrow-archive/regrow/internal/cluster/bill"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/gateway/recode"
	"github.com/regrow-archive/regrow/internal/jobs"
)

// packJob waits while no pack can be written. It also gives the recoder its packer.
func (g *Gateway) packJob(archive recode.Packs) jobs.Job {
	p := &recode.Packer{
		Catalog: g.S3.Catalog, Archive: archive, Timing: g.recoder.Timing, Now: g.clock.Now, Log: g.Log,
		Size: g.stripeSize, Stranded: g.stranded, Recoder: g.recoder,
		HasRoom: func() bool { return g.relay.Health().Refusal() == nil },
		Copies: func(id volume.ID) bool {
			v := g.Map.Snapshot().Volumes[id]
			return v != nil && v.Shape.Whole()
		},
	}
	g.recoder.MovePacksWith(p)
	shards := func() []jobs.Shard {
		if c := g.Cluster(); c.PackUpTo > 0 {
			return p.Shards(len(c.Groups)-1, jobs.Gateways(c.ActiveSites()...))
		}
		return nil
	}
	ready := func() bool { return g.settled() && g.relay.Health().ForPacks().Refusal() == nil }
	return jobs.Job{Name: "pack", Cause: bill.Packing, Shards: shards, Rate: p.Rate, Ready: ready}
}

// stripeSize gives the data bytes of an extent's stripe, or zero if its volume is not known.
func (g *Gateway) stripeSize(e stripe.Extent) int64 {
	if v := g.Map.Snapshot().Volumes[e.Volume]; v != nil {
		return int64(e.PartSize) * int64(v.Code().DataParts())
	}
	return 0
}

func (g *Gateway) stranded(extents []stripe.Extent) map[stripe.ID]bool {
	return recode.Stranded(extents, g.stripeSize, g.Cluster().CopiesUpTo)
}
