package takeover_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

const fiveSmallSites = fixture.SmallSites + " --sites 5"

var coded = load.Sizes{Large: 3e6}

func id(c *labtest.Cluster, site string) topology.SiteID { return c.Sim.Topology().Site(site).ID }

func held(c *labtest.Cluster, site string) (bytes int64) {
	for _, n := range c.Held(site) {
		bytes += n
	}
	return bytes
}

func drain(c *labtest.Cluster, site string) { c.Must(c.Sim.SetSiteState(site, topology.Draining)) }

func awaitVacated(c *labtest.Cluster, site string) {
	c.Eventually("no volume is in "+site, func() error {
		if n := volume.CountIn(c.Map().Volumes, id(c, site)); n > 0 {
			return fmt.Errorf("%d are", n)
		}
		return nil
	})
}

func moving(s *report.Status) bool { return s.Repair.TakenBytes > 0 && s.Repair.SharesToMove > 0 }
func moved(s *report.Status) bool  { return s.Repair.TakenBytes > 0 && s.Repair.SharesToMove == 0 }

// meterMoves lets paused moves run, and gives what the links carry until the donors have erased their shares.
func meterMoves(c *labtest.Cluster) (crossed float64, _ report.Repair) {
	c.Await("shares wait", func(s *report.Status) bool { return s.Repair.BytesToMove > 0 })
	time.Sleep(5 * time.Second)
	gauge := c.Gauge()
	if n := c.Status().Repair.TakenBytes; n > 0 {
		c.Must(fmt.Errorf("%d bytes moved during a pause", n))
	}
	crossed = gauge.Measure(func() {
		c.Run("repair", "resume")
		c.Await("the shares have moved", moved)
		time.Sleep(9 * time.Second)
	})
	return crossed, c.Healed().Repair
}

func TestAFifthSiteIsFilledByCopying(t *testing.T) {
	labtest.Simulate(t, "--gateways-per-site 1 --node-capacity 256MiB", func(t *testing.T, c *labtest.Cluster) {
		c.Fill(200e6, coded)
		stored := c.Healed().StoredBytes
		c.Must(c.Sim.ListSite("e"))
		c.Run("repair", "pause")
		c.Lab("start", "e")
		c.Reconnect()
		crossed, r := meterMoves(c)
		fixture.AtMost(t, "bytes on the links per byte stored", crossed/float64(stored), 0.3)
		fixture.AtMost(t, "bytes rebuilt per byte moved", float64(r.RebuiltBytes+r.CrossSiteBytes)/float64(r.TakenBytes), 0.001)
		var all int64
		for _, site := range c.Sites {
			all += held(c, site)
		}
		fixture.AtMost(t, "the mean site's bytes per byte in the new one", float64(all)/5/float64(held(c, "e")), 1.33)
		c.VerifyAtTolerance("e")
	})
}

func TestADrainingSiteSendsOnlyTenFragmentsOfTwelve(t *testing.T) {
	labtest.Simulate(t, "--gateways-per-site 1 --sites 5", func(t *testing.T, c *labtest.Cluster) {
		c.Fill(150e6, coded)
		c.Fill(1e6, fixture.SmallObjects)
		had := held(c, "a")
		c.Run("repair", "pause")
		drain(c, "a")
		crossed, r := meterMoves(c)
		awaitVacated(c, "a")
		fixture.AtMost(t, "bytes on the links per byte that the site had", crossed/float64(had), 0.9)
		fixture.AtMost(t, "bytes on the links per byte that the status counts", crossed/float64(r.TakenCrossSiteBytes), 1.08)
		if left := held(c, "a"); left > 0 {
			t.Errorf("the site still has %d bytes", left)
		}
		c.Lab("destroy", c.Nodes("a")...)
		c.VerifyAtTolerance("b")
	})
}

// A job that stops with each batch never settles a stripe that fails, so its drain would not end.
func TestASlowCopyIsNotStoppedForItsOwnDonor(t *testing.T) {
	labtest.Simulate(t, fiveSmallSites, func(t *testing.T, c *labtest.Cluster) {
		c.Fill(20e6, coded)
		fixture.SetBudget(c, 1e6)
		drain(c, "a")
		awaitVacated(c, "a")
		if stops := c.Logged("a helper is absent"); stops > 0 {
			t.Errorf("with every node up, %d jobs stopped for an absent helper", stops)
		}
	})
}

func TestADrainGoesOnWhileEachRoleIsKilled(t *testing.T) {
	labtest.Simulate(t, fiveSmallSites, func(t *testing.T, c *labtest.Cluster) {
		c.Fill(40e6, labtest.Mixed)
		c.Run("repair", "limit", "100kB")
		traffic := c.Load(c.Clients)
		drain(c, "a")
		c.Await("shares move", moving)
		for _, role := range []string{"healer", "node", "gateway", "ledger", "meta"} {
			for _, site := range c.Sites {
				names := labtest.Names(c.Processes(role, site))
				if role != "healer" {
					names = names[:min(len(names), 1)]
				}
				if len(names) > 0 {
					c.Lab("kill", names...)
					time.Sleep(500 * time.Millisecond)
					c.Lab("start", names...)
					time.Sleep(700 * time.Millisecond)
				}
			}
		}
		c.Lab("destroy", c.Nodes("a")[1])
		c.Run("repair", "limit", "0")
		awaitVacated(c, "a")
		traffic.Stop()
		c.Lab("destroy", c.Nodes("a")...)
		c.VerifyAtTolerance("b")
	})
}

func TestALostSiteIsRebuiltInTheOthersButABlackoutCostsNothing(t *testing.T) {
	labtest.Simulate(t, fiveSmallSites+" --dead-after 2s", func(t *testing.T, c *labtest.Cluster) {
		c.Fill(30e6, labtest.Mixed)
		before := c.Healed().Repair.Totals
		shares := volume.CountIn(c.Map().Volumes, id(c, "e"))
		c.Lab("kill", "e")
		time.Sleep(80 * time.Second) // 40 times dead_after
		if n := volume.CountIn(c.Map().Volumes, id(c, "e")); n != shares {
			t.Errorf("%d of %d shares are left after a blackout", n, shares)
		}
		awaitVacated(c, "e")
		r := c.Await("no stripe lacks anything", func(s *report.Status) bool { return len(s.StripesByMissing) == 1 }).Repair.Minus(before)
		fixture.AtMost(t, "bytes between sites per byte rebuilt", float64(r.CrossSiteBytes)/float64(r.RebuiltBytes), 2.1) // 3 × 4 for 6
		c.Verify(c.At("a", "b"))

		c.Lab("start", "e")
		c.Await("the site is filled again", moved)
		for _, site := range c.Sites {
			held(c, site)
		}
		c.VerifyAtTolerance("e")
	})
}

func TestADeadSiteIsDrained(t *testing.T) {
	labtest.Simulate(t, fiveSmallSites+" --link 100Mbit", func(t *testing.T, c *labtest.Cluster) {
		c.Fill(30e6, labtest.Mixed)
		c.Run("repair", "limit", "100kB")
		drain(c, "e")
		c.Await("shares move", moving)
		c.Lab("destroy", "e")
		c.Run("repair", "limit", "0")
		began := time.Now()
		awaitVacated(c, "e")
		fixture.AtMost(t, "seconds", time.Since(began).Seconds(), 120)
		c.Lab("destroy", slices.Concat(c.Nodes("d"), c.Nodes("c")[:2])...)
		c.Verify(c.At("a", "b"))
	})
}

func TestATakerThatDiesHoldsUpNoDrain(t *testing.T) {
	labtest.Simulate(t, fixture.SmallSites+" --sites 8", func(t *testing.T, c *labtest.Cluster) {
		c.Fill(60e6, load.Sizes{Large: 1.5e6})
		c.Run("repair", "limit", "1B")
		drain(c, "b")
		taker := awaitTakeover(c)
		c.Lab("kill", taker)
		c.Run("repair", "limit", "0")
		awaitVacated(c, "b")
		c.Lab("start", taker)
		c.Healed()
		held(c, taker)
		c.Lab("destroy", c.Nodes("b")...)
		c.VerifyAtTolerance("a")
	})
}

// awaitTakeover gives the taker of one that a limit of a byte a second has brought to a halt.
func awaitTakeover(c *labtest.Cluster) (site string) {
	c.Await("shares move", moving)
	time.Sleep(5 * time.Second)
	c.Eventually("a takeover is under way", func() error {
		for _, v := range c.Map().Volumes {
			if _, taker, underWay := v.Takeover(); underWay {
				site = c.Sim.Topology().Sites[taker].Name
				return nil
			}
		}
		return fmt.Errorf("none is")
	})
	return site
}

func TestTheMetadataIsRestoredInTheMiddleOfADrain(t *testing.T) {
	labtest.Simulate(t, fiveSmallSites, func(t *testing.T, c *labtest.Cluster) {
		c.Fill(80e6, load.Sizes{Large: 1.5e6, SmallShare: 0.5})
		had := held(c, "a")
		c.Run("repair", "limit", "200kB")
		drain(c, "a")
		c.Await("a third has moved", func(s *report.Status) bool { return moving(s) && s.Repair.TakenBytes > had/3 })
		c.Fill(2e6, fixture.SmallObjects)
		fixture.EraseMembers(c, "")
		fixture.RestoreMetadata(c)
		c.Verify(c.Clients)
		c.Run("repair", "limit", "0")
		awaitVacated(c, "a")
		c.Lab("destroy", c.Nodes("a")...)
		c.Lab("start", c.Nodes("a")...)
		c.Healed()
		fixture.EraseMembers(c, "") // so the ledgers' files must have moved too
		fixture.RestoreMetadata(c)
		c.VerifyAtTolerance("b")
	})
}

func TestASiteThatDiesDuringAnothersDrainIsRebuiltFirst(t *testing.T) {
	labtest.Simulate(t, fixture.SmallSites+" --sites 6", func(t *testing.T, c *labtest.Cluster) {
		c.Fill(30e6, load.Sizes{Large: 1.5e6})
		c.Run("repair", "limit", "1B")
		drain(c, "b")
		awaitTakeover(c)
		c.Lab("destroy", "d")
		drain(c, "d")
		c.Eventually("", func() error { _, err := c.Try("repair", "limit", "0"); return err })
		awaitVacated(c, "d")
		awaitVacated(c, "b")
		c.Lab("destroy", slices.Concat(c.Nodes("b"), c.Nodes("c"), c.Nodes("e")[:2])...)
		c.Verify(c.At("a", "f"))
	})
}
