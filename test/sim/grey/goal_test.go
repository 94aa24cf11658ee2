package grey_test

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/testbed/bench/grey"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

const smallLab = lab + " --nodes-per-site 6 --racks-per-site 6 --fragments-per-site 3 --profile mbr"

var brief = grey.Options{Rate: 60, Before: 4 * time.Second, During: 10 * time.Second, After: time.Second}

// The first ledger stores the log, through the first gateway of site a.
func TestClientsFeelOneSlowPartForThreeSecondsAtMost(t *testing.T) {
	t.Parallel()
	for _, row := range []string{"site-late=450ms", "nodes-late=1500ms", "gateway-late=600ms@a", "ledger-late=350ms", "site-flaps", "ledger-starved",
		"site-disks-slow=12", "gateway-narrow=100KB@a"} {
		t.Run(row, func(t *testing.T) {
			labtest.Simulate(t, smallLab, func(t *testing.T, c *labtest.Cluster) {
				if misses := measure(t, c, brief, row).Misses(); misses != nil {
					t.Errorf("the goal is missed in %v", misses)
				}
			})
		})
	}
}

// Going round takes more calls than a quiet gateway's budget pays for, and to wait takes more than the disk can do.
func TestAHotRangeOnASlowDiskFailsNoRead(t *testing.T) {
	labtest.Simulate(t, "--disk hdd --sites 3 --fragments-per-site 8 --nodes-per-site 11 --racks-per-site 11 --gateways-per-site 1 --dead-after 10m --spares 0 --scrub-rate 0",
		func(t *testing.T, c *labtest.Cluster) {
			const length = 64 << 10
			objects := c.Fill(12e6, load.Sizes{Large: 12e6})
			hot := load.Mix{Seed: 1, ReadRate: 2, Objects: objects, Range: load.Span{Min: length, Max: length}, Align: objects[0].Size}
			c.Must(c.Clients[:1].SendFor(t.Context(), 5*time.Second, hot).Err())
			holder := slices.MaxFunc(c.Nodes(""), func(a, b string) int {
				return cmp.Compare(c.Sim.Disk(a).Counters().Read, c.Sim.Disk(b).Counters().Read)
			})
			c.Sim.Disk(holder).SetFactor(50)
			gentle := c.Clients[:1].Start(t.Context(), hot)
			c.AwaitState("slow", holder)
			c.Must(gentle.Stop().Err())
			hot.ReadRate = 10
			reads := c.Clients[:1].SendFor(t.Context(), 40*time.Second, hot)
			c.Must(reads.Err())
			fixture.AtMost(t, "the median read, in ms", reads.Summary().P50, 200)
			fixture.AtMost(t, "the slowest, in ms", reads.Summary().Max, 3000)
		})
}

const narrowNode = "node-narrow=20KB"

func TestANarrowNodeFailsNoRequestAndDelaysFew(t *testing.T) {
	labtest.Simulate(t, smallLab, func(t *testing.T, c *labtest.Cluster) {
		const leftToTheNextTest = "PUT p99"
		if misses := measure(t, c, brief, narrowNode).Misses(); slices.ContainsFunc(misses, func(m string) bool { return m != leftToTheNextTest }) {
			t.Errorf("the goal is missed in %v", misses)
		}
	})
}

func TestANarrowNodeDelaysNoWriteAfterThreeSeconds(t *testing.T) {
	bug.Known(t, "narrow_node_delays_a_later_write")
	labtest.Simulate(t, smallLab, func(t *testing.T, c *labtest.Cluster) {
		if misses := measure(t, c, brief, narrowNode).Misses(); misses != nil {
			t.Errorf("the goal is missed in %v", misses)
		}
	})
}

func TestTheStatusCallsALateSiteLateAndNotLeaderless(t *testing.T) {
	labtest.Simulate(t, fixture.TinySites, func(t *testing.T, c *labtest.Cluster) {
		c.Stored = fixture.PutEach(t, c, "before/", 1)
		c.Lab("slow", "c", "--by", "1200ms")
		time.Sleep(3 * time.Second)
		for range 3 {
			s := c.Status()
			if !has(s, "site-late", "c") || has(s, "no-healer", "c") || len(s.StripesByMissing) != 1 {
				t.Fatalf("the status has %+v, and stripes that miss %v", s.Problems, s.StripesByMissing)
			}
		}
		c.Lab("slow", "c", "--by", "0")
		c.Await("no problem", func(s *report.Status) bool { return len(s.Problems) == 0 })
	})
}

func TestTheStatusNamesALateLedger(t *testing.T) {
	labtest.Simulate(t, fixture.TinySites, func(t *testing.T, c *labtest.Cluster) {
		ledger := c.Processes("ledger", "c")[0].Name
		c.Lab("slow", ledger, "--by", "400ms")
		time.Sleep(3 * time.Second)
		if s := c.Status(); !has(s, "server-late", ledger) {
			t.Errorf("the status has %+v", s.Problems)
		}
	})
}

func TestADistantSiteIsNotLate(t *testing.T) {
	labtest.Simulate(t, fixture.TinySites+" --rtt 280ms", func(t *testing.T, c *labtest.Cluster) {
		c.Stored = fixture.PutEach(t, c, "far/", 2)
		if s := c.Status(); len(s.Problems) > 0 || s.ThreeSiteBytes > 0 {
			t.Errorf("the status has %+v, and %d bytes on three sites", s.Problems, s.ThreeSiteBytes)
		}
	})
}

func has(s *report.Status, kind, subject string) bool {
	return slices.ContainsFunc(s.Problems, func(p report.Problem) bool { return string(p.Kind) == kind && p.Subject == subject })
}

func TestTheStatussBillDoesNotFallWhileASiteIsCutOff(t *testing.T) {
	labtest.Simulate(t, fixture.TinySites, func(t *testing.T, c *labtest.Cluster) {
		c.Must(c.At("d")[0].Put(t.Context(), load.Object{Key: "scene", Size: 5e6}))
		time.Sleep(5 * time.Second)
		before := c.Status().Billed.Total()
		c.Lab("cut", "d")
		time.Sleep(5 * time.Second)
		if after := c.Status().Billed.Total(); after < before {
			t.Errorf("it has fallen from %d bytes to %d", before, after)
		}
	})
}

// A write takes a disk several times as long as a read, and each site's healer sees that change at another moment.
func TestABurstOfLargeWritesMakesNoSiteLate(t *testing.T) {
	labtest.Simulate(t, smallLab, func(t *testing.T, c *labtest.Cluster) {
		c.Fill(96e6, load.Sizes{Large: 4e6})
		time.Sleep(2 * time.Second)
		if n := c.Logged("a site answers late"); n > 0 {
			t.Errorf("a site was found late %d times", n)
		}
	})
}
