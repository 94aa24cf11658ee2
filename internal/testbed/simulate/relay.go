package simulate

import (
	"slices"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/healer/schedule"
)

// relayOrGather has the batch's relay make its fragments, if it has one, and the worker the rest. After any trouble the
// worker starts over by itself, which is dearer than in a real cluster, where the relay first tries other helpers.
func (b *batch) relayOrGather(done func()) {
	w, home, all := b.w, b.worker.site(), group{stripes: b.Stripes}
	direct := func() { b.gather([]group{all}, done) }
	if b.Via == nil {
		direct()
		return
	}
	relays := b.planner.With(b.SpareNodes.Set()).Relays(b.wanted, b.Unusable.Union(b.Avoid))
	relay := relays[slices.IndexFunc(relays, func(r schedule.Relay) bool { return r.Via == *b.Via })]
	site, bytes := w.sites[b.Volume.Sites[relay.Site]], float64(relay.Carried.Len())*float64(bytesOf(b.Stripes))
	b.note(b.plan(b.Unusable), all)
	b.fetch(relay.Plan, all, site, func(lacks []code.Set, answered bool) {
		if !answered || slices.ContainsFunc(lacks, func(s code.Set) bool { return !s.Empty() }) {
			b.failed = code.Set{}
			direct()
			return
		}
		b.cross(site, home, bytes, b.needed, func() {
			w.totals.download += bytes
			w.after(seconds(bytes/workerRate), func() {
				b.fetch(relay.Rest, all, home, func(lacks []code.Set, answered bool) { b.gather(b.sort(all, lacks, answered), done) })
			})
		})
	})
}

// budgets gives core.MapChanged's.
func (w *world) budgets() map[[2]topology.SiteID]int64 {
	budgets := make(map[[2]topology.SiteID]int64)
	for _, from := range w.sites {
		for _, to := range w.sites {
			budgets[[2]topology.SiteID{from.ID, to.ID}] = int64(w.cluster.RepairShare * float64(w.cluster.Links[from.ID][to.ID].Rate))
		}
	}
	return budgets
}
