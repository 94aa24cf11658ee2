//go:build projection

package test

import (
	"testing"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/simulate"
	"github.com/regrow-archive/regrow/test/labtest"
)

// The real roles heal on the reference disk in virtual time, so the machine's load does not matter. It takes some
// minutes of a core to write the data, so it runs only with -tags projection. The loaded case fails today:
// see journal/projection.md.
func TestTheProjectionAgreesWithTheRealRoles(t *testing.T) {
	t.Parallel()
	for name, clients := range map[string]simulate.Load{"quiet": {}, "loaded": simulate.LargeOnly} {
		t.Run(name, func(t *testing.T) { compareWithProjection(t, clients) })
	}
}

func compareWithProjection(t *testing.T, clients simulate.Load) {
	const flags = "--disk hdd --squeeze --node-capacity 64GiB --link 0 --scrub-rate 0 --audit-every 1h --gateways-per-site 1"
	labtest.Simulate(t, flags, func(t *testing.T, c *labtest.Cluster) {
		speed := func(factor float64) {
			for _, node := range c.Nodes("") {
				c.Sim.Disk(node).SetFactor(factor)
			}
		}
		speed(0)
		images := load.Sizes{Large: 60e6, Thin: true}
		c.Fill(16<<30, images)
		speed(1)
		site, rack := c.Sites[0], c.Rack(c.Sites[0], 0)
		before := c.Healed()
		if nodes := float64(len(c.Nodes(""))); clients != (simulate.Load{}) {
			defer c.Clients.Start(t.Context(), load.Mix{
				Seed: 1, ReadRate: clients.Ranges * nodes, Objects: c.Stored, Range: load.Span{Min: 64 << 10, Max: 1 << 20},
				WriteRate: clients.WholeImages * nodes / 60e6, Prefix: "live", Sizes: images,
			}).Stop()
		}
		c.Lab("destroy", rack...)
		after := c.Await("the rack replaced", func(s *report.Status) bool {
			return s.Healthy && s.Repair.RebuiltBytes > 0 && labtest.Site(s, site).HealedAt > labtest.Site(s, site).LastDeath
		})
		took := float64(labtest.Site(after, site).HealedAt-labtest.Site(after, site).LastDeath) / 1000
		rebuilt := float64(after.Repair.RebuiltBytes)

		s := simulate.Setup{Cluster: simulate.Uniform("local", 4, 16, 2, 64<<30, 0), Volumes: before.WritableVolumes, Seed: 1, MostBytes: 1e12}
		s.Load = clients
		s.Slot = int64(rebuilt) / int64(labtest.Node(before, rack[0]).Slots+labtest.Node(before, rack[1]).Slots)
		for _, n := range s.Cluster.Sites[0].Nodes[:2] {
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
