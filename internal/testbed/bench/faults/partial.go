package faults

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/testbed/lab"
)

// hangMember blocks an etcd member's syncs until it is restarted. It goes on answering.
const hangMember harm = "hang syncs"

const (
	viewOutdated = 6 * time.Second // what a healer last said of its site is then too old to go by
	quiet        = 3 * time.Second // for etcd to write out its database
	burst        = 8               // writes at once, of which none may fail
)

// planPartial draws rounds in which something fails only in part, and so still looks alive. They take turns.
// Each touches only one site.
func planPartial(seed uint64, processes []lab.Process, rounds int) (all []round) {
	p := &planner{rand: rand.New(rand.NewPCG(seed, 5)), processes: processes, sites: sitesOf(processes)}
	for i := range rounds {
		p.round = round{Partial: true}
		if site := oneOf(p.rand, p.sites...); i%2 == 0 {
			p.loseRoles(site, i == 0)
		} else {
			p.hangMembers(site)
		}
		all = append(all, p.round)
	}
	return all
}

// hold adds a fault that lasts for the whole round.
func (p *planner) hold(h harm, victims []lab.Process) {
	p.add(h, names(victims)...)
	p.Faults[len(p.Faults)-1].Lasts = 0
}

// loseRoles takes some of a site's nodes, and its healers or its gateways, and leaves the rest running.
func (p *planner) loseRoles(site string, healers bool) {
	p.Out = []string{site}
	role, nodes := topology.Healer, shuffled(p.rand, in(p.processes, topology.Node, site))
	if !healers {
		role = oneOf(p.rand, topology.Healer, topology.Gateway)
	}
	p.hold(oneOf(p.rand, kill, pause), in(p.processes, role, site))
	p.hold(oneOf(p.rand, kill, pause, jam), nodes[:2+p.rand.IntN(len(nodes)-1)])
	p.Faults[1].At += p.Faults[0].At + viewOutdated
	if p.rand.IntN(3) == 0 {
		p.hold(oneOf(p.rand, kill, pause), in(p.processes, topology.Meta, site))
	}
}

// hangMembers hangs the disks of a site's etcd members. The site must go on serving, and rebuild a disk that fails next.
func (p *planner) hangMembers(site string) {
	p.hold(hangMember, in(p.processes, topology.Meta, site))
	p.hold(failDisk, shuffled(p.rand, in(p.processes, topology.Node, site))[:1])
	p.Faults[1].At += p.Faults[0].At
}

// demandNoticeOfReadOnlyDisks stops the writes of two disks that have taken none yet. Others must take their place.
func (r *run) demandNoticeOfReadOnlyDisks(ctx context.Context) error {
	r.step("making two new disks read-only")
	random := rand.New(rand.NewPCG(r.Seed, 6))
	site := oneOf(random, sitesOf(r.processes)...)
	nodes := names(shuffled(random, in(r.processes, topology.Node, site))[:nodesBesideSite])
	if err := r.awaitHealing(ctx); err != nil {
		return err
	}
	var stuck error
	err := r.play(ctx, []fault{{Harm: jam, Targets: nodes}}, 0, func() {
		_, stuck = r.await(ctx, func(*report.Status) error {
			write, cancel := context.WithTimeout(ctx, requestTimeout)
			defer cancel()
			if e := oneOf(random, r.work.clients...).put(write, put, newKey(r.work.fresh.Add(1)), 1<<20); e.Outcome != succeeded {
				return fmt.Errorf("writes fail while %v are read-only: %s", nodes, e.Text)
			}
			s, err := r.admin.Status(ctx, true)
			for i := 0; err == nil && i < len(s.Sites); i++ {
				if slices.ContainsFunc(s.Sites[i].Nodes, func(n report.Node) bool { return slices.Contains(nodes, n.Name) && n.State == "up" }) {
					return fmt.Errorf("%v are read-only, and the status calls one of them up", nodes)
				}
			}
			return err
		})
	})
	if err != nil || stuck != nil {
		return cmp.Or(err, stuck)
	}
	return r.awaitHealing(ctx)
}

// demandServiceBesideHungMembers hangs members' disks while no client writes, so that no write is there to show it.
func (r *run) demandServiceBesideHungMembers(ctx context.Context) error {
	site := oneOf(rand.New(rand.NewPCG(r.Seed, 7)), sitesOf(r.processes)...)
	r.step("hanging the disks of the etcd members in site %s", site)
	hung := round{Faults: []fault{{Harm: hangMember, Targets: names(in(r.processes, topology.Meta, site)), At: quiet}}}
	if err := r.play(ctx, hung.Faults, 0, func() { r.demandBursts(ctx, hung) }); err != nil {
		return err
	}
	return r.awaitHealing(ctx)
}

// demandBursts wants each site that is not out to take several coded writes at once. One alone may miss the fault by luck.
func (r *run) demandBursts(ctx context.Context, round round) {
	var sites sync.WaitGroup
	served := slices.Clone(round.Out)
	for _, c := range r.work.clients {
		if slices.Contains(served, c.Site) {
			continue
		}
		served = append(served, c.Site)
		sites.Go(func() {
			if e := insist(ctx, succeeded, func(ctx context.Context) event { return r.burst(ctx, c) }); e.Outcome != succeeded {
				r.breach(checkService, fmt.Sprintf("for %v, %s did not take %d writes at once", servePatience, c.Name, burst), e.String())
			}
		})
	}
	sites.Wait()
}

// burst gives a write that failed, if any did.
func (r *run) burst(ctx context.Context, c *client) event {
	writes := make([]event, burst)
	var wg sync.WaitGroup
	for i := range writes {
		wg.Go(func() { writes[i] = c.put(ctx, put, newKey(r.work.fresh.Add(1)), 2*topology.DefaultCopiesUpTo) })
	}
	wg.Wait()
	return writes[max(slices.IndexFunc(writes, func(e event) bool { return e.Outcome != succeeded }), 0)]
}

// merge restores into catalog groups that have lost nothing, while the clients go on. That must change no answer.
func (r *run) merge(ctx context.Context) error {
	var groups []string
	for _, member := range in(r.processes, topology.Meta, "") {
		if groupOf(member) != "map" {
			groups = append(groups, groupOf(member))
		}
	}
	if err := r.restore(ctx, slices.Compact(groups)); err != nil {
		return err
	}
	pace.Sleep(ctx, 2*time.Second) // for the clients to see what it did
	return r.awaitHealing(ctx)
}
