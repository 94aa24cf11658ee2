package test

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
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
	atMost(t, "cross-site bytes per byte written", written/720e6, 1.12)
	read := gauge.Measure(func() { c.Must(c.Clients.GetAll(t.Context(), objects, labtest.Batch).Err()) })
	atMost(t, "cross-site bytes per byte read whole", read/720e6, 0.72)
	for _, length := range []int64{64 << 10, 200_000, 1 << 20} {
		t.Logf("ranges of %d bytes", length)
		atMost(t, "cross-site bytes per byte of a range", rangeCost(t, c, gauge, length), 2)
	}

	optimum := optimums[profile]
	metered, repair := meterRepair(t, c, gauge, c.Nodes(c.Sites[1])[:1])
	if got := perRebuilt(repair, repair.OptimumCrossSiteBytes); math.Abs(got-optimum) > 0.001 {
		t.Errorf("status gives the optimum as %.3f, want %.3f", got, optimum)
	}
	if profile == "rs" {
		atMost(t, "distance from 19 per byte rebuilt", math.Abs(metered-19), 1)
	} else {
		atMost(t, "cross-site bytes per byte rebuilt", metered, 1.05*optimum+0.02)
	}
	c.VerifyAtTolerance(c.Sites[1])
}

// TestSeveralLossesCostWhatWasPlanned loses a rack, or nodes at random, of a site with 24 nodes in 8 racks.
func TestSeveralLossesCostWhatWasPlanned(t *testing.T) {
	t.Parallel()
	for _, profile := range []string{"mbr", "local"} {
		for _, scenario := range []string{"rack", "random"} {
			t.Run(profile+"/"+scenario, func(t *testing.T) {
				labtest.Both(t, "--profile "+profile+" --nodes-per-site 24", func(t *testing.T, c *labtest.Cluster) {
					loseSeveral(t, c, profile, scenario, labtest.Images)
				})
			})
		}
	}
}

func loseSeveral(t *testing.T, c *labtest.Cluster, profile, scenario string, sizes load.Sizes) {
	c.Fill(840e6, sizes)
	awaitNoGarbage(c)
	site := c.Sites[2]
	lost := c.Rack(site, 0)
	if scenario == "random" {
		lost = c.Nodes(site)
		rand.New(rand.NewPCG(1, 1)).Shuffle(len(lost), func(i, j int) { lost[i], lost[j] = lost[j], lost[i] })
		lost = lost[:4]
	}
	metered, repair := meterRepair(t, c, c.Gauge(), lost)
	planned := perRebuilt(repair, repair.PlannedCrossSiteBytes)
	atMost(t, "cross-site bytes per byte rebuilt", metered, 1.05*planned+0.02)
	if scenario == "rack" {
		// A rack holds at most two fragments of a stripe, and those are repaired together.
		atMost(t, "planned cost", planned, map[string]float64{"mbr": 1.5, "local": 0}[profile]+0.001)
	}
	c.VerifyAtTolerance(site)
}

// awaitNoGarbage waits until the nodes hold only the stored objects, which have a stripe each. A write that meets a late
// node is made again elsewhere, and until its first attempt is freed, that takes room which repair need not rebuild.
// A fragment that arrives after that is left to the audit, which can take minutes. The test then goes on regardless.
func awaitNoGarbage(c *labtest.Cluster) {
	s, _ := statusWithin(c, 3*time.Minute, func(s *report.Status) bool {
		return s.Healthy && s.StripesByMissing[0] == int64(len(c.Stored))
	})
	c.Note("%d objects have the stripes %v", len(c.Stored), s.StripesByMissing)
}

// meterRepair destroys nodes of an idle cluster, and gives the meter's cross-site bytes per byte rebuilt.
// It checks repair's own counters against the meter and against what the nodes held.
func meterRepair(t *testing.T, c *labtest.Cluster, gauge labtest.Gauge, lost []string) (float64, report.Totals) {
	t.Helper()
	before := c.Healed()
	held := usedBy(before, lost...)
	var repair report.Totals
	crossed := gauge.Measure(func() {
		c.Lab("destroy", lost...)
		repair = c.Healed().Repair.Totals
	})
	c.Note("the nodes used %d bytes; %d are rebuilt, %d of them before the loss", held, repair.RebuiltBytes, before.Repair.RebuiltBytes)
	atMost(t, "share by which the bytes rebuilt differ from those lost", math.Abs(1/perRebuilt(repair, held)-1), 0.05)
	metered, counted := perRebuilt(repair, int64(crossed)), perRebuilt(repair, repair.CrossSiteBytes)
	atMost(t, "distance between the meter and repair's counter", math.Abs(metered-counted), 0.02+0.02*counted)
	return metered, repair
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

func perRebuilt(repair report.Totals, bytes int64) float64 {
	return float64(bytes) / float64(repair.RebuiltBytes)
}

func usedBy(s *report.Status, nodes ...string) (bytes int64) {
	for _, name := range nodes {
		bytes += labtest.Node(s, name).Used
	}
	return bytes
}

// atMost logs a figure, and fails if it is over its limit or is not a number.
func atMost(t *testing.T, what string, got, limit float64) {
	t.Helper()
	if got <= limit {
		t.Logf("%s: %.5g (at most %.5g)", what, got, limit)
	} else {
		t.Errorf("%s: %.5g, want at most %.5g", what, got, limit)
	}
}

// The writer's own site refuses at once, which ends the calls to the other sites while they still connect.
func TestBytesThatAFailedAttemptNeverSentAreNotCounted(t *testing.T) {
	labtest.Simulate(t, idlesCheaply, func(t *testing.T, c *labtest.Cluster) {
		before := c.Meter().Total
		c.Lab("kill", c.Nodes("a")...)
		written := load.TotalSize(c.FillAt(c.At("a"), 32e6, load.Sizes{Large: 4e6})) // more at once than it has connections
		var counted int64
		for _, l := range c.Status().Links {
			counted += l.ForegroundBytes
		}
		atMost(t, "bytes written for each one counted", float64(written)/float64(counted), 1)
		atMost(t, "bytes counted for each one that crossed", float64(counted)/float64(c.Meter().Total-before), 1.05) // a call may end in its last step
	})
}
