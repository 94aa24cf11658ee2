package simulate

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/healer/schedule"
)

// resource is a node's disk, or else a link.
type resource struct {
	node     topology.NodeID
	from, to topology.SiteID
}

// flow is a job for one step. Its amounts are for each byte of a fragment that it works through.
type flow struct {
	job     schedule.Job
	targets []progress
	left    float64 // until one of the targets is complete
	uses    []use
	cost    code.Cost
	rate    float64
}

type use struct {
	resource
	amount float64
}

// work runs the jobs for one step, and swaps those that finish.
func (w *world) work() {
	var flows []*flow
	for _, key := range slices.SortedFunc(maps.Keys(w.jobs), func(a, b jobKey) int {
		return cmp.Or(cmp.Compare(a.site, b.site), cmp.Compare(a.volume, b.volume))
	}) {
		if f := w.flow(key); f != nil {
			flows = append(flows, f)
		}
	}
	slices.SortStableFunc(flows, func(a, b *flow) int { return a.job.Turn(b.job) })
	accounts := make(map[resource]*account)
	for rest := flows; len(rest) > 0; {
		equals := 1
		for equals < len(rest) && rest[0].job.Turn(rest[equals].job) == 0 {
			equals++
		}
		w.share(rest[:equals], accounts)
		rest = rest[equals:]
	}
	for _, f := range flows {
		n := f.rate * w.Step.Seconds()
		for _, t := range f.targets {
			w.done[t] += n
		}
		w.Rebuilt += n * float64(len(f.targets))
		w.CrossSite += n * f.cost.CrossSite
		w.Disk += n * (f.cost.Disk + float64(len(f.targets)))
	}
	for key := range w.jobs {
		if wanted, _ := w.wanted(key); wanted.Empty() {
			v := w.Volumes[key.volume] // listing it again would take no time here
			w.Volumes[key.volume], _ = v.Swap(key.site, v.Epoch, volume.Findings{})
			delete(w.jobs, key)
			delete(w.deferred, key)
		}
	}
}

// wanted gives the positions that a job has yet to complete.
func (w *world) wanted(key jobKey) (wanted code.Set, targets []progress) {
	v := w.Volumes[key.volume]
	for _, m := range v.HoldOf(key.site).Moves {
		if t := (progress{m.To, v.Slot(m.Position)}); w.done[t] < float64(w.slotBytes)-1 {
			wanted, targets = wanted.With(m.Position), append(targets, t)
		}
	}
	return wanted, targets
}

func (w *world) flow(key jobKey) *flow {
	v := w.Volumes[key.volume]
	wanted, targets := w.wanted(key)
	if wanted.Empty() {
		return nil
	}
	c := v.Code()
	plan, err := c.PlanRepair(wanted, code.Situation{
		Site: v.Index(key.site), Unusable: w.jobs[key].Unusable, Prices: v.Prices(w.Cluster),
	})
	if err != nil {
		return nil
	}
	f := &flow{job: w.jobs[key].Job, targets: targets, left: math.Inf(1), cost: plan.Cost}
	for _, t := range targets {
		f.left = min(f.left, float64(w.slotBytes)-w.done[t])
		f.uses = append(f.uses, use{resource{node: t.node}, 1})
	}
	parts := float64(c.Parts())
	for _, source := range plan.Sources {
		for _, h := range source.Helpers {
			f.uses = append(f.uses, use{resource{node: v.Nodes[h.Position]}, float64(len(h.Parts)) / parts})
		}
		if from := v.Sites[source.Site]; from != key.site {
			f.uses = append(f.uses, use{resource{from: from, to: key.site}, float64(source.Rows()) / parts})
		}
	}
	return f
}

func (w *world) capacity(r resource) float64 {
	if r.node != 0 {
		return w.DiskRate
	}
	if rate := w.Cluster.Links[r.from][r.to].Rate; rate > 0 {
		return w.Cluster.RepairShare * float64(rate)
	}
	return math.Inf(1)
}

type account struct{ spare, demand float64 }

// share raises all flows together, and stops each when it meets a limit: max-min fairness.
func (w *world) share(rising []*flow, accounts map[resource]*account) {
	ledger := make(map[*flow][]*account)
	for _, f := range rising {
		for _, u := range f.uses {
			if accounts[u.resource] == nil {
				accounts[u.resource] = &account{spare: w.capacity(u.resource)}
			}
			accounts[u.resource].demand += u.amount
			ledger[f] = append(ledger[f], accounts[u.resource])
		}
	}
	// The level that a flow could reach if all that are still rising rose with it.
	ceiling := func(f *flow) float64 {
		level := min(w.JobRate, f.left/w.Step.Seconds())
		for _, a := range ledger[f] {
			level = min(level, a.spare/a.demand)
		}
		return level
	}
	for rising = slices.Clone(rising); len(rising) > 0; {
		level := math.Inf(1)
		for _, f := range rising {
			f.rate = ceiling(f)
			level = min(level, f.rate)
		}
		rising = slices.DeleteFunc(rising, func(f *flow) bool {
			if f.rate > level*1.02 { // those within 2% stop together, which saves most rounds
				return false
			}
			for i, a := range ledger[f] {
				a.spare, a.demand = max(0, a.spare-f.rate*f.uses[i].amount), max(1e-12, a.demand-f.uses[i].amount)
			}
			return true
		})
	}
}
