package schedule

import (
	"github.com/regrow-archive/regrow/internal/cluster/health"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

// Detour is the way round a weak disk that would end repair last. A stripe that has lost all that its site can spare
// needs every survivor there, or else pieces from other sites. Only so many go round that the disk ends with the others.
type Detour struct {
	Node           topology.NodeID // zero if no disk delays repair
	Seconds, Price float64         // by which repair would end sooner, and the dollars that the links would cost at most
	Taken          bool            // that is no more than the cluster file says the time is worth
}

func (d *decision) detour() (best Detour) {
	for _, n := range d.Nodes {
		if n.State != health.Weak || n.Rate <= 0 {
			continue
		}
		if around := d.around(n); around.Seconds > best.Seconds {
			best = around
		}
	}
	return best
}

func (d *decision) around(weak Node) Detour {
	var all, needed, crossing float64 // bytes: on all disks, on this one, and on the links to do without it
	for _, job := range d.Queue {
		v, lost := job.from, job.wanted.Intersect(job.Unusable)
		planner := d.Plans.For(d.Cluster, d.ID, v.Volume)
		if lost.Empty() || planner.Plan(lost, job.Unusable) == nil {
			continue
		}
		plan, slot := planner.Plan(lost, job.Unusable), float64(job.Bytes)/float64(job.wanted.Len())
		all += slot * float64(len(plan.Reads)+lost.Len())
		at := v.Where(func(id topology.NodeID) bool { return id == weak.ID })
		if other := planner.Plan(lost, job.Unusable.Union(at)); cheaper(plan, other) {
			needed, crossing = needed+slot, crossing+slot*(other.CrossSite-plan.CrossSite)
		}
	}
	var rate, price float64
	for _, n := range d.Nodes {
		if n.State.Present() {
			rate += n.Rate
		}
	}
	for _, from := range d.Cluster.Links {
		price = max(price, from[d.ID].PricePerGB/1e9)
	}
	alone := needed / weak.Rate
	saved := alone - all/rate
	if saved <= 0 {
		return Detour{}
	}
	price *= crossing * saved / alone
	worth := d.Cluster.HourWorth * saved / 3600 // at zero no byte is sent, even over a link that is free
	return Detour{Node: weak.ID, Seconds: saved, Price: price, Taken: worth > 0 && price <= worth}
}
