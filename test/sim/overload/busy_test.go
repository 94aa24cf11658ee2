package overload_test

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// crowded has 32 disks that each serve 30 ranges a second, so that it takes few requests to overload them.
func crowded(t *testing.T, body func(*testing.T, *labtest.Cluster)) {
	const flags = "--nodes-per-site 8 --fragments-per-site 4 --gateways-per-site 1 --link 0 --disk hdd --scrub-rate 0"
	labtest.Simulate(t, flags, func(t *testing.T, c *labtest.Cluster) {
		c.Fill(160e6, load.Sizes{Large: 2e6})
		for _, node := range c.Nodes("") {
			c.Sim.Disk(node).SetFactor(4)
		}
		body(t, c)
	})
}

func ranges(c *labtest.Cluster, rate float64) load.Mix {
	return load.Mix{Seed: 1, ReadRate: rate, Objects: c.Stored, Range: load.Span{Min: 1 << 10, Max: 1 << 10}}
}

// served counts the requests that succeeded. Only a refusal to admit one is no error.
func served(t *testing.T, r load.Record) (n int) {
	for _, s := range r {
		if e, _ := errors.AsType[*load.Error](s.Err); s.Err == nil {
			n++
		} else if e == nil || e.Status != http.StatusServiceUnavailable || e.Code != "SlowDown" {
			t.Fatal(s.Err)
		}
	}
	sum := r.Summary()
	t.Logf("%d of %d requests were served in %.1f s, with a median of %.0f ms and a p99 of %.0f", n, len(r), sum.Seconds, sum.P50, sum.P99)
	return n
}

func TestLoadAloneMakesNoNodeSlowAndMovesNoWrite(t *testing.T) {
	t.Parallel()
	for name, zipf := range map[string]float64{"on all disks": 0, "on a few": 1.5} {
		t.Run(name, func(t *testing.T) {
			crowded(t, func(t *testing.T, c *labtest.Cluster) {
				mix, volumes := ranges(c, 750-200*zipf), c.Map().NextVolume
				mix.Zipf, mix.WriteRate, mix.Prefix, mix.Sizes = zipf, 8, "live", load.Sizes{Large: 300e3, SmallShare: 0.5}
				traffic, blamed := c.Clients.Start(t.Context(), mix), map[string]string{}
				for range 10 {
					time.Sleep(time.Second)
					s := c.Status()
					for _, node := range c.Nodes("") {
						if state := labtest.Node(s, node).State; state != "up" {
							blamed[node] = state
						}
					}
				}
				served(t, traffic.Stop())
				opened, again := c.Map().NextVolume-volumes, c.Logged("a stripe is written again")
				if len(blamed) > 0 || opened > 0 || again > 0 {
					t.Errorf("%d volumes were opened, %d stripes were written again, and nodes were called %v", opened, again, blamed)
				}
			})
		})
	}
}

func TestGoingRoundBusyDisksAddsATenthToTheirWork(t *testing.T) {
	crowded(t, func(t *testing.T, c *labtest.Cluster) {
		accesses := func() (n int64) {
			for _, node := range c.Nodes("") {
				n += c.Sim.Disk(node).Counters().Accesses
			}
			return n
		}
		perRead := func(rate float64, span time.Duration) float64 {
			before := accesses()
			reads := served(t, c.Clients.SendFor(t.Context(), span, ranges(c, rate)))
			return float64(accesses()-before) / float64(reads)
		}
		perRead(700, 5*time.Second) // uses up what the gateways had saved
		fixture.AtMost(t, "accesses for each read", perRead(700, 15*time.Second), 1.25)
	})
}

func TestADeathUnderOverloadIsRepaired(t *testing.T) {
	crowded(t, func(t *testing.T, c *labtest.Cluster) {
		const deadAfter = 5 * time.Second
		traffic := c.Clients.Start(t.Context(), ranges(c, 750))
		time.Sleep(3 * time.Second)
		node, died := c.Nodes("b")[0], time.Now()
		c.Lab("destroy", node)
		c.Await("repair reading", func(s *report.Status) bool { return s.Repair.DiskBytes > 0 })
		fixture.AtMost(t, "seconds until then", time.Since(died).Seconds(), 2*deadAfter.Seconds())
		c.Await("replaced", func(s *report.Status) bool { return fixture.Replaced(s, node) })
		fixture.AtMost(t, "seconds until it is replaced", time.Since(died).Seconds(), 4*deadAfter.Seconds())
		traffic.Stop()
	})
}
