package traffic_test

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/ops/recovery"
	"github.com/regrow-archive/regrow/internal/stripeio/census"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// The bounds for one lost fragment are typed in, so that the cluster does not mark its own work.
var optimums = map[string]float64{"rs": 1.5, "msr": 1.5, "mbr": 1, "hybrid": 0, "local": 0}

// TestCrossSiteBytes meters each profile's writes, reads and repair of one node, and then proves the repair.
func TestCrossSiteBytes(t *testing.T) {
	t.Parallel()
	for profile := range optimums {
		t.Run(profile, func(t *testing.T) {
			labtest.Simulate(t, "--profile "+profile, func(t *testing.T, c *labtest.Cluster) {
				meterProfile(t, c, profile, labtest.Images)
			})
		})
	}
}

func meterProfile(t *testing.T, c *labtest.Cluster, profile string, sizes load.Sizes) {
	c.Fill(240e6, sizes) // opens the connections
	gauge := c.Gauge()

	var objects []load.Object
	written := gauge.Measure(func() { objects = c.Fill(720e6, sizes) })
	fixture.AtMost(t, "cross-site bytes per byte written", written/720e6, 1.12)
	read := gauge.Measure(func() { c.Must(c.Clients.GetAll(t.Context(), objects, labtest.Batch).Err()) })
	fixture.AtMost(t, "cross-site bytes per byte read whole", read/720e6, 0.72)
	for _, length := range []int64{64 << 10, 200_000, 1 << 20} {
		t.Logf("ranges of %d bytes", length)
		fixture.AtMost(t, "cross-site bytes per byte of a range", rangeCost(t, c, gauge, length), 2)
	}

	optimum, lost := optimums[profile], c.Nodes(c.Sites[1])[:1]
	coded := codedOn(t, c, lost[0])
	metered, repair := fixture.MeterRepair(t, c, gauge, lost)
	if got := float64(repair.OptimumCrossSiteBytes) / float64(coded); math.Abs(got-optimum) > 0.001 {
		t.Errorf("status gives the optimum as %.3f, want %.3f", got, optimum)
	}
	if profile == "rs" {
		fixture.AtMost(t, "distance from 19 per byte rebuilt", math.Abs(metered-19), 1)
	} else {
		fixture.AtMost(t, "cross-site bytes per byte rebuilt", metered, 1.05*optimum+0.02)
	}
	c.VerifyAtTolerance(c.Sites[1])
}

// codedOn weighs a node's fragments, without whole copies such as the log's.
func codedOn(t *testing.T, c *labtest.Cluster, node string) (bytes int64) {
	volumes := c.Map().Volumes
	c.Must(fixture.WithSimulatedMetadata(t, c, func(cluster recovery.Cluster) error {
		for _, h := range census.Take(t.Context(), cluster.File.Sites, cluster.Via).Holdings {
			if v := volumes[h.Slot.Volume]; !v.Shape.Whole() && v.Nodes[h.Slot.Position] == topology.NodeIDOf(node) {
				bytes += h.Bytes
			}
		}
		return nil
	}))
	return bytes
}

// rangeCost gives the cross-site bytes per byte of ranges at random offsets, read at every gateway.
func rangeCost(t *testing.T, c *labtest.Cluster, gauge labtest.Gauge, length int64) float64 {
	const reads = 24
	r := rand.New(rand.NewPCG(1, uint64(length)))
	return gauge.Measure(func() {
		for i := range reads {
			o := c.Stored[r.IntN(len(c.Stored))]
			_, err := c.Clients[i%len(c.Clients)].GetRange(t.Context(), o, r.Int64N(o.Size-length), length)
			c.Must(err)
		}
	}) / float64(reads*length)
}

// The writer's own site refuses at once, which ends the calls to the other sites while they still connect.
func TestBytesThatAFailedAttemptNeverSentAreNotCounted(t *testing.T) {
	labtest.Simulate(t, fixture.IdlesCheaply, func(t *testing.T, c *labtest.Cluster) {
		before := c.Meter().Total
		c.Lab("kill", c.Nodes("a")...)
		written := load.TotalSize(c.FillAt(c.At("a"), 32e6, load.Sizes{Large: 4e6})) // more at once than it has connections
		var counted int64
		for _, l := range c.Status().Links {
			counted += l.ForegroundBytes
		}
		fixture.AtMost(t, "bytes written for each one counted", float64(written)/float64(counted), 1)
		fixture.AtMost(t, "bytes counted for each one that crossed", float64(counted)/float64(c.Meter().Total-before), 1.05) // a call may end in its last step
	})
}
