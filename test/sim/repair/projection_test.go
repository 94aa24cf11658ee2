//go:build projection

// The tag checks that the projection is within 15% of a cluster of the real code. It is off because that judges a model and not the
// product, and some cases miss. Use it after changing the model or the speed of repair. See journal/projection.md.

package repair_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/deploy"
	"github.com/regrow-archive/regrow/internal/cluster/disktime"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/ops/forecast"
	"github.com/regrow-archive/regrow/internal/testbed/bench"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/simulate"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// The real roles heal on the reference disk in virtual time, so the machine's load does not matter. It takes some
// minutes of a core to write the data, so it runs only with -tags projection.
func TestTheProjectionAgreesWithTheRealRoles(t *testing.T) {
	t.Parallel()
	for name, clients := range map[string]disktime.Load{"quiet": {}, "loaded": disktime.Tidewater.LargeOnly(), "tidewater": disktime.Tidewater} {
		t.Run(name, func(t *testing.T) { compareWithProjection(t, clients) })
	}
}

func compareWithProjection(t *testing.T, clients disktime.Load) {
	const flags = "--disk hdd --squeeze --node-capacity 64GiB --link 0 --scrub-rate 12.5MB --audit-every 1h --gateways-per-site 1 "
	labtest.Simulate(t, flags+larger, func(t *testing.T, c *labtest.Cluster) {
		speed := func(factor float64) {
			for _, node := range c.Nodes("") {
				c.Sim.Disk(node).SetFactor(factor)
			}
		}
		speed(0)
		images := load.Sizes{Large: 60e6, Thin: true}
		c.Fill(48<<30, images)
		site, rack, before := c.Sites[0], c.Rack(c.Sites[0], 0), c.Healed()
		slots := 0 // the nodes' own count includes those of copies, which hold next to nothing
		for _, v := range c.Map().Volumes {
			for _, name := range c.Holders(v.ID, site) {
				if !v.Shape.Whole() && slices.Contains(rack, name) {
					slots++
				}
			}
		}
		var small []load.Object
		if clients.SmallReads > 0 {
			small = c.Fill(16<<20, load.Sizes{SmallShare: 1})
		}
		speed(1)
		time.Sleep(20 * time.Second) // for the scrub to show the nodes that their disks seek, as it has in any real cluster
		var traffic *load.Traffic
		if clients != (disktime.Load{}) {
			mixes := bench.Mixes(clients, len(c.Nodes("")), true, c.Stored[:len(c.Stored)-len(small)], small)
			for i := range mixes {
				mixes[i].Seed, mixes[i].Prefix = uint64(1+i), "live"
			}
			if traffic = c.Clients.Start(t.Context(), mixes...); larger != "" {
				// These seconds are the quiet time for comparing shapes.
				t.Logf("a healthy disk is %.2f busy, with the scrub", fixture.DiskCost(c, func() { time.Sleep(5 * time.Second) }).Mean)
			}
		}
		lost := time.Now()
		c.Lab("destroy", rack...)
		after := c.Await("the rack replaced", func(s *report.Status) bool {
			return s.Healthy && s.Repair.RebuiltBytes > 0 && labtest.Site(s, site).HealedAt > labtest.Site(s, site).LastDeath
		})
		took := float64(labtest.Site(after, site).HealedAt-labtest.Site(after, site).LastDeath) / 1000
		rebuilt := float64(after.Repair.RebuiltBytes)

		if traffic != nil {
			record := traffic.Stop()
			t.Log("before the loss:", tails(record.Between(lost.Add(-10*time.Second), lost)))
			t.Log("while healing:", tails(record.Between(time.UnixMilli(labtest.Site(after, site).LastDeath), time.Now())))
		}

		s := simulate.Setup{Cluster: simulate.Uniform("local", 4, len(c.Nodes(site)), len(rack), 64<<30, 0), Volumes: before.WritableVolumes, Seed: 1, MostBytes: 1e12}
		s.Load, s.Cluster.PerSite, s.Cluster.Extra = clients, c.Sim.Topology().PerSite, c.Sim.Topology().Extra
		s.Slot = int64(rebuilt) / int64(slots)
		for _, n := range s.Cluster.Sites[0].Nodes[:len(rack)] {
			s.Lost = append(s.Lost, n.ID)
		}
		p, err := simulate.Project(t.Context(), s)
		c.Must(err)
		ratio := p.Healed.Seconds() / p.Rebuilt / (took / rebuilt)
		t.Logf("%d volumes with slots of %d bytes: rebuilt %.0f in %.2f s, and projected %.0f in %v, which is %.2f times as long for each byte",
			s.Volumes, s.Slot, rebuilt, took, p.Rebuilt, p.Healed, ratio)
		if ratio < 0.85 || ratio > 1.15 {
			t.Error("that is not within 15%")
		}
	})
}

func tails(r load.Record) string {
	puts := func(large bool) float64 {
		return r.Only(load.Write).Where(func(s load.Sample) bool { return (s.Object.Size == disktime.ImageBytes) == large }).Summary().P99
	}
	return fmt.Sprintf("p99 of reads %.0f ms, of images %.0f and of small PUTs %.0f; %d of %d requests failed",
		r.Only(load.Read).Summary().P99, puts(true), puts(false), r.Summary().Failed, len(r))
}

func TestThePlanAgreesWithTheProjection(t *testing.T) {
	t.Parallel()
	c, err := topology.Parse("cluster.yaml", deploy.ClusterFile)
	if err != nil {
		t.Fatal(err)
	}
	const full = 0.8
	c.Workload.StoredBytes, c.Workload.SmallObjects, c.CopiesUpTo = 1200*15e12*full/1.6, 0, 0
	f, err := forecast.Make(c)
	if err != nil {
		t.Fatal(err)
	}
	p := f.Profile(c.Profile)
	for name, heal := range map[string]struct {
		nodes   int
		load    disktime.Load
		planned float64
	}{
		"node": {1, f.Peak, p.Node.HealSeconds}, "idle node": {1, disktime.Load{}, p.Node.IdleHealSeconds},
		"rack": {40, f.Peak, p.Rack.HealSeconds}, "idle rack": {40, disktime.Load{}, p.Rack.IdleHealSeconds},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := simulate.Setup{Cluster: c, Load: heal.load, Seed: 1, MostBytes: 2e12}
			s.Volumes, s.Slot, _ = simulate.FullVolumes(c, full)
			for _, n := range c.Sites[0].Nodes[:heal.nodes] {
				s.Lost = append(s.Lost, n.ID)
			}
			projected, err := simulate.Project(t.Context(), s)
			if err != nil {
				t.Fatal(err)
			}
			ratio := heal.planned / projected.Healed.Seconds()
			t.Logf("projected %v, and planned %.2f times that", projected.Healed, ratio)
			if ratio < 0.85 || ratio > 1.15 {
				t.Error("that is not within 15%")
			}
		})
	}
}
