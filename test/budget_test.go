package test

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/labtest"
)

// Budgets, in bytes a second, at which repair all but stands still and at which nothing holds it back.
const (
	standstill = 1000
	plenty     = 60e6
)

func setBudget(c *labtest.Cluster, bytesPerSecond int64) {
	c.Note("budget %d B/s", bytesPerSecond)
	c.Run("repair", "limit", fmt.Sprint(bytesPerSecond, "B"), "--links")
}

func TestRepairKeepsToABudgetThatChangesLive(t *testing.T) {
	labtest.Both(t, "--profile mbr --metrics", func(t *testing.T, c *labtest.Cluster) { changeBudget(t, c, labtest.Images) })
}

func changeBudget(t *testing.T, c *labtest.Cluster, sizes load.Sizes) {
	const first, second = 2e6, 1e6
	c.Fill(960e6, sizes)
	site := c.Sites[1]
	setBudget(c, first)
	c.Lab("destroy", slices.Concat(c.Rack(site, 0), c.Rack(site, 1))...)
	c.Await("repair limited by its budget, with a finish time", func(s *report.Status) bool {
		return strings.Contains(s.Repair.LimitedBy, "budget") && s.Repair.SecondsLeft > 0 && s.Repair.RebuiltBytes > 0
	})

	watch := func(budget float64, read func() labtest.Reading) {
		t.Helper()
		var readings []labtest.Reading
		for start := time.Now(); time.Since(start) < 8*time.Second; time.Sleep(200 * time.Millisecond) {
			readings = append(readings, read())
		}
		share := busiest(t, readings) / budget
		atMost(t, "repair's share of its budget in the busiest 5 s", share, 1.05)
		atMost(t, "the share that it left unused", 1-share, 0.2)
	}
	// Without clients the meter shows repair and heartbeats alone. With them, the gateways' counters tell which is which.
	watch(first, c.Meter)
	traffic := c.Load(c.Clients)
	setBudget(c, second)
	time.Sleep(time.Second)
	watch(second, func() labtest.Reading {
		if c.Sim == nil {
			return gatewayReading(c)
		}
		return repairReading(c)
	})

	setBudget(c, plenty)
	c.Healed()
	traffic.StopClean()
	c.Verify(c.Clients)
}

// Each of a site's gateways dies and returns, and so the owner of each link's budget does. None is paused: in virtual
// time it would go on writing, and all of that would cross at once when it resumed.
func TestABudgetOutlivesItsOwner(t *testing.T) {
	const budget = 1e6
	labtest.Simulate(t, twoGateways, func(t *testing.T, c *labtest.Cluster) {
		c.Fill(960e6, labtest.Images)
		setBudget(c, budget)
		site := c.Sites[1]
		c.Lab("destroy", slices.Concat(c.Rack(site, 0), c.Rack(site, 1))...)
		c.Await("repair under way", func(s *report.Status) bool { return s.Repair.RebuiltBytes > 0 })
		var readings []labtest.Reading
		for _, g := range c.Processes("gateway", c.Sites[0]) {
			for _, verb := range []string{"kill", "start", "kill", "start"} {
				c.Lab(verb, g.Name)
				for range 20 {
					readings = append(readings, c.Meter())
					time.Sleep(200 * time.Millisecond)
				}
			}
		}
		atMost(t, "repair's share of its budget in the busiest 5 s", busiest(t, readings)/budget, 1.05)
		if c.Status().Healthy {
			t.Fatal("repair ended before the faults did")
		}
		setBudget(c, plenty)
		c.Healed()
		c.Verify(c.Clients)
	})
}

func TestTheShareOfADeadGatewayIsUsedByTheOthers(t *testing.T) {
	const budget = 400e3
	labtest.Simulate(t, "--nodes-per-site 8 --fragments-per-site 4 "+twoGateways, func(t *testing.T, c *labtest.Cluster) {
		c.Fill(400e6, load.Sizes{Large: 4e6})
		setBudget(c, budget)
		for _, site := range c.Sites[1:] {
			c.Lab("kill", c.Processes("gateway", site)[1].Name)
		}
		c.Lab("destroy", c.Nodes(c.Sites[0])[:2]...)
		c.Await("repair under way", func(s *report.Status) bool { return s.Repair.RebuiltBytes > 0 })
		var readings []labtest.Reading
		for range 40 {
			readings = append(readings, c.Meter())
			time.Sleep(200 * time.Millisecond)
		}
		atMost(t, "the share of its budget that repair left unused", 1-busiest(t, readings)/budget, 0.2)
	})
}

// repairReading is like the meter's, but for repair alone, as the gateways count it.
func repairReading(c *labtest.Cluster) labtest.Reading {
	r := labtest.Reading{Before: time.Now()}
	for _, l := range c.Status().Links {
		r.Links = append(r.Links, labtest.Link{From: l.From, To: l.To, Bytes: l.RepairBytes})
	}
	r.After = time.Now()
	return r
}

var repairCounter = regexp.MustCompile(`(?m)^regrow_link_bytes_total\{class="repair",.*to="(\w+)"\} (\S+)$`)

// gatewayReading is repairReading straight from the gateways. A status can take seconds on a busy
// machine, which leaves the time of its counts too vague to show that a link was kept busy.
func gatewayReading(c *labtest.Cluster) labtest.Reading {
	gateways := c.Processes("gateway", "")
	pages := make([]string, len(gateways))
	var scrapes errgroup.Group
	r := labtest.Reading{Before: time.Now()}
	for i, g := range gateways {
		scrapes.Go(func() (err error) {
			pages[i], err = fetch("http://" + g.Metrics + "/metrics")
			return err
		})
	}
	c.Must(scrapes.Wait())
	r.After = time.Now()
	sent := map[labtest.Link]float64{}
	for i, page := range pages {
		for _, match := range repairCounter.FindAllStringSubmatch(page, -1) {
			bytes, err := strconv.ParseFloat(match[2], 64)
			c.Must(err)
			sent[labtest.Link{From: gateways[i].Site, To: match[1]}] += bytes
		}
	}
	for link, bytes := range sent {
		r.Links = append(r.Links, labtest.Link{From: link.From, To: link.To, Bytes: int64(bytes)})
	}
	return r
}

// busiest gives the highest rate that any link is sure to have kept up for 5 s or more.
func busiest(t *testing.T, readings []labtest.Reading) (bytesPerSecond float64) {
	t.Helper()
	for i, from := range readings {
		for _, to := range readings[i:] {
			window := to.After.Sub(from.Before).Seconds()
			for _, a := range from.Links {
				for _, b := range to.Links {
					if window >= 5 && a.From == b.From && a.To == b.To {
						bytesPerSecond = max(bytesPerSecond, float64(b.Bytes-a.Bytes)/window)
					}
				}
			}
		}
	}
	if bytesPerSecond == 0 {
		t.Fatal("no link was seen to carry anything over 5 s")
	}
	return bytesPerSecond
}

// Promise 5, while one helper is away for longer than a minute but not for dead_after, as for a reboot.
func TestAHelperThatIsAwayForOverAMinuteCostsNoBytes(t *testing.T) {
	t.Parallel()
	for _, away := range []time.Duration{20 * time.Second, 70 * time.Second} {
		t.Run(away.String(), func(t *testing.T) {
			flags := idlesCheaply + " --profile mbr --scrub-rate 0 --audit-every 1000h --dead-after 100s --node-rate 200kB"
			labtest.Simulate(t, flags, func(t *testing.T, c *labtest.Cluster) {
				c.Must(c.Clients.PutAll(t.Context(), c.Fresh(60e6, load.Sizes{Large: 1e6}), load.Batch{Workers: 2}).Err())
				nodes := c.Nodes("b")
				c.Lab("destroy", nodes[0])
				time.Sleep(98 * time.Second)
				c.Await("repair under way", func(s *report.Status) bool { return s.Repair.RemainingBytes > 0 })
				time.Sleep(time.Second)
				c.Lab("pause", nodes[1], nodes[3])
				time.Sleep(away)
				c.Lab("resume", nodes[1], nodes[3])

				repair := c.Healed().Repair.Totals
				optimum := perRebuilt(repair, repair.OptimumCrossSiteBytes)
				atMost(t, "cross-site bytes per byte rebuilt", perRebuilt(repair, repair.CrossSiteBytes), 1.05*optimum+0.02)
			})
		})
	}
}

// An operator throttles one link, as with `regrow repair limit RATE --links --from a --to b`, and lifts that later.
// Nothing fails and nobody is slow, so repair must cost what it does at any other pace.
func TestAThrottledLinkCostsNoBytesOnTheOthers(t *testing.T) {
	flags := "--profile mbr --nodes-per-site 5 --racks-per-site 5 --fragments-per-site 4 --gateways-per-site 1 --scrub-rate 0 --audit-every 1000h"
	labtest.Simulate(t, flags, func(t *testing.T, c *labtest.Cluster) {
		c.Fill(100e6, load.Sizes{Large: 2e6})
		operator, err := c.Admin()
		c.Must(err)
		defer operator.Close()
		c.Must(operator.SetBudget(t.Context(), "a", "b", standstill))
		c.Lab("destroy", c.Nodes("b")[0])
		time.Sleep(11 * time.Minute)
		c.Must(operator.SetBudget(t.Context(), "a", "b", plenty))

		repair := c.Healed().Repair.Totals
		optimum := perRebuilt(repair, repair.OptimumCrossSiteBytes)
		atMost(t, "cross-site bytes per byte rebuilt", perRebuilt(repair, repair.CrossSiteBytes), 1.05*optimum+0.02)
	})
}
