package repair_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// Every slot here has several pages and batches, and every fragment several slices. Nothing but repair puts a fragment back.
const tinySteps = "--tiny-steps --nodes-per-site 8 --fragments-per-site 4 --gateways-per-site 1 --dead-after 10s --scrub-rate 0 --audit-every 24h"

// readFragments reads every fragment from its disk, and gives the objects that lack one.
func readFragments(t *testing.T, c *labtest.Cluster) []string {
	operator, err := c.Admin()
	c.Must(err)
	defer operator.Close()
	found, err := operator.Check(t.Context(), "", "", protocol.OnDisk, func(int64) {})
	c.Must(err)
	return append(found.Degraded, found.Unreadable...)
}

func wantEveryFragment(t *testing.T, c *labtest.Cluster) {
	t.Helper()
	if lacking := readFragments(t, c); len(lacking) > 0 {
		t.Fatalf("fragments are missing from %d objects", len(lacking))
	}
}

// awaitMoreRebuilt asks the site's leader itself, since a short repair can begin and end during one status of the cluster.
func awaitMoreRebuilt(t *testing.T, c *labtest.Cluster, site string, before int64) report.Repair {
	t.Helper()
	gateway := c.Processes("gateway", site)[0].Name
	identity, file := fixture.Stolen(c, gateway)
	home := file.Process(gateway).Site
	client := wire.NewClient(func() *topology.Cluster { return file }, home, identity)
	defer client.Close()
	for began := time.Now(); time.Since(began) < time.Minute; time.Sleep(10 * time.Millisecond) {
		for _, healer := range file.Sites[home].Healers {
			r, err := protocol.SiteStatus.Call(t.Context(), client, wire.Control, healer, new(protocol.StatusRequest))
			if err == nil && r.Repair.RebuiltBytes > before {
				c.Note("%d bytes are rebuilt, and %d remain", r.Repair.RebuiltBytes, r.Repair.RemainingBytes)
				return r.Repair
			}
		}
	}
	t.Fatal("nothing more was rebuilt")
	return report.Repair{}
}

func TestRepairInTinyStepsThroughPowerCuts(t *testing.T) {
	labtest.Simulate(t, tinySteps+" --in-memory --disk hdd", func(t *testing.T, c *labtest.Cluster) {
		c.Fill(40e6, load.Sizes{Large: 200e3})
		site, random := c.Sites[1], rand.New(rand.NewPCG(1, 1))
		lost, others := c.Nodes(site)[0], c.Nodes(site)[1:]
		cutPower := func() {
			c.Must(c.Sim.PowerCut(random, others...))
			c.Lab("start", others...)
		}
		reconnect := func() { // or the check would meet dead connections, and count their nodes' fragments as missing
			c.Lab("restart", labtest.Names(c.Processes("gateway", site))...)
			time.Sleep(3 * time.Second)
		}
		c.Healed()
		c.Lab("destroy", lost)
		var before int64
		resumed := make(chan error, 1)
		for cut := range 2 {
			if awaitMoreRebuilt(t, c, site, before).RemainingBytes == 0 {
				reconnect()
				wantEveryFragment(t, c) // which may be why
				t.Fatal("the repair was over before the power could be cut")
			}
			cutPower()
			if cut == 0 { // the next status may take as long as the rest of the repair, so that waits for it
				c.Run("repair", "pause")
				time.Sleep(2 * time.Second)
				before = c.Status().Repair.RebuiltBytes
				go func() { // which may return seconds after the repair has gone on
					_, err := c.Try("repair", "resume")
					resumed <- err
				}()
			}
		}
		c.Must(<-resumed)
		c.Await("replaced", func(s *report.Status) bool { return fixture.Replaced(s, lost) })
		reconnect()
		wantEveryFragment(t, c)

		// With the healers stopped, nothing can make up for what was installed and not synced.
		healers := labtest.Names(c.Processes("healer", site))
		c.Lab("kill", healers...)
		cutPower()
		reconnect()
		wantEveryFragment(t, c)
	})
}

func TestRotAndAnEmptyDiskAreMendedInTinySteps(t *testing.T) {
	labtest.Simulate(t, tinySteps, func(t *testing.T, c *labtest.Cluster) {
		c.Fill(40e6, load.Sizes{Large: 200e3})
		c.Healed()
		nodes := c.Processes("node", c.Sites[1])
		fixture.Rot(c, nodes[1], 30)
		c.Lab("destroy", nodes[0].Name)
		c.Lab("start", nodes[0].Name)
		c.Lab("restart", nodes[2].Name)
		time.Sleep(2 * time.Second)
		c.Healed()
		readFragments(t, c) // which finds the rest of the rot
		time.Sleep(2 * time.Second)
		c.Healed()
		wantEveryFragment(t, c)
		c.Verify(c.Clients)
	})
}

// No disk is lost, every machine is back within five seconds of the first, and no acknowledged stripe lacks a fragment.
// So whatever repair does with the writes that were cut short, it has no reason to pass its bound.
func TestRepairKeepsToItsPlanAfterAPowerCutOfEverySite(t *testing.T) {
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
