package test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/labtest"
)

// No disk is lost, every machine is back within five seconds of the first, and no acknowledged stripe lacks a fragment.
// So whatever repair does with the writes that were cut short, it has no reason to pass its bound.
func TestRepairKeepsToItsPlanAfterAPowerCutOfEverySite(t *testing.T) {
	bug.Known(t, "power_cut_pays_for_links")
	const flags = "--in-memory --disk hdd --nodes-per-site 12 --racks-per-site 6 --gateways-per-site 1 --dead-after 30s --scrub-rate 0"
	labtest.Simulate(t, flags, func(t *testing.T, c *labtest.Cluster) {
		c.Fill(20e6, load.Sizes{Large: 1e6})
		random := rand.New(rand.NewPCG(1, 1))
		var r report.Repair
		for cut := range uint64(3) {
			traffic := c.Clients.Start(t.Context(), load.Mix{Seed: 7 + cut, Prefix: "live", WriteRate: 40, Sizes: load.Sizes{Large: 500e3}})
			time.Sleep(time.Second)
			var machines []string
			for _, site := range c.Sites {
				c.Must(c.Sim.PowerCut(random, c.Nodes(site)...))
				c.Must(c.Sim.Kill(labtest.Names(slices.DeleteFunc(c.Processes("", site), func(p labtest.Process) bool { return p.Role == "node" }))...))
				machines = append(machines, labtest.Names(c.Processes("", site))...)
				time.Sleep(300 * time.Millisecond)
			}
			c.Stored = append(c.Stored, traffic.Stop().Acknowledged()...)
			random.Shuffle(len(machines), func(i, j int) { machines[i], machines[j] = machines[j], machines[i] })
			for _, name := range machines {
				c.Must(c.Sim.Start(name))
				time.Sleep(5 * time.Second / time.Duration(len(machines)))
			}
			r = c.Healed().Repair
			c.Note("%+v", r.Totals)
			time.Sleep(2 * time.Second)
		}
		if limit := 1.05*float64(r.PlannedCrossSiteBytes) + 0.02*float64(r.RebuiltBytes); float64(r.CrossSiteBytes) > limit {
			t.Errorf("repair sent %d bytes between sites to rebuild %d, where the plan is %d and the optimum %d",
				r.CrossSiteBytes, r.RebuiltBytes, r.PlannedCrossSiteBytes, r.OptimumCrossSiteBytes)
		}
		c.Verify(c.Clients)
	})
}
