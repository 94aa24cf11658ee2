package outage_test

import (
	"slices"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/bill"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/ops/recovery"
	"github.com/regrow-archive/regrow/internal/stripeio/census"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

const (
	blackoutRacks     = 9 // of one node each
	blackoutDeadAfter = 10 * time.Second
	blackoutLab       = "--nodes-per-site 9 --racks-per-site 9 --fragments-per-site 4 --gateways-per-site 1 --dead-after 10s"
)

// blackOut stops all of some sites, and brings back all but the nodes, which then come to count as dead.
func blackOut(c *labtest.Cluster, sites ...string) {
	var nodes, servers []string
	for _, site := range sites {
		nodes = append(nodes, c.Nodes(site)...)
		servers = append(servers, labtest.Names(c.Processes("", site))...)
	}
	servers = slices.DeleteFunc(servers, func(name string) bool { return slices.Contains(nodes, name) })
	c.Lab("kill", sites...)
	c.Lab("start", servers...)
	c.AwaitState("dead", nodes...)
}

// logIn weighs the log in each volume of copies that has a share in site c, as the links would carry it from the fullest slot.
func logIn(t *testing.T, c *labtest.Cluster, site string) (sum int64) {
	const manifest = 1000
	volumes, fullest := c.Map().Volumes, make(map[volume.ID]int64)
	c.Must(fixture.WithSimulatedMetadata(t, c, func(cluster recovery.Cluster) error {
		for _, h := range census.Take(t.Context(), []*topology.Site{cluster.File.Site(site)}, cluster.Via).Holdings {
			if v := volumes[h.Slot.Volume]; v != nil && v.Shape.Whole() && v.Index(cluster.File.Site("c").ID) >= 0 {
				fullest[v.ID] = max(fullest[v.ID], h.Bytes+h.Stripes*manifest)
			}
		}
		return nil
	}))
	for _, bytes := range fullest {
		sum += bytes
	}
	return sum
}

// returnRackByRack gives what repair did after a blackout, and the bytes of the log that c missed. Until a gateway hears of the blackout,
// its attempts at a segment reach only the other sites. No disk of c has those, so they may cross.
func returnRackByRack(t *testing.T, c *labtest.Cluster, sites ...string) (_ report.Totals, missed int64) {
	c.Fill(10e6, load.Sizes{Large: 500e3})
	c.Healed()
	had := logIn(t, c, "c")
	blackOut(c, sites...)
	missed = max(0, logIn(t, c, "a")-had)
	fixture.AtMost(t, "bytes of the log that c has missed", float64(missed), 20e3) // far less than a fragment of any object
	for rack := range blackoutRacks {
		for _, site := range sites {
			c.Lab("start", c.Rack(site, rack)...)
		}
		time.Sleep(blackoutDeadAfter / 2)
	}
	r := c.Healed().Repair
	c.Verify(c.Clients)
	return r.Totals, missed
}

func costsTheLinksNothing(t *testing.T, sites ...string) {
	labtest.Simulate(t, blackoutLab, func(t *testing.T, c *labtest.Cluster) {
		if r, missed := returnRackByRack(t, c, sites...); r.CrossSiteBytes > missed {
			t.Errorf("with every disk intact, and %d bytes of the log missed, repair counts %+v", missed, r)
		}
	})
}

func TestRacksThatReturnOneByOneCostTheLinksNothing(t *testing.T) {
	t.Run("one site", func(t *testing.T) { costsTheLinksNothing(t, "c") })
	t.Run("all sites", func(t *testing.T) { costsTheLinksNothing(t, "a", "b", "c", "d") })
}

func TestRacksThatReturnInAllSitesCostTheLinksNoMoreThanTheLog(t *testing.T) {
	labtest.Simulate(t, blackoutLab, func(t *testing.T, c *labtest.Cluster) {
		r, missed := returnRackByRack(t, c, c.Sites...)
		fixture.AtMost(t, "bytes of repair between sites", float64(r.CrossSiteBytes), float64(missed+r.RebuiltLogBytes))
	})
}

// Only another site can check a copy of a site's last one. Those questions are in the bill under checks, and not among repair's totals.
func TestABlackoutCostsTheLinksNoChecksOfLastCopies(t *testing.T) {
	labtest.Simulate(t, blackoutLab, func(t *testing.T, c *labtest.Cluster) {
		operator, err := c.Admin()
		c.Must(err)
		defer operator.Close()
		for _, job := range []string{"pack", "check", "references"} {
			c.Must(operator.PauseJob(t.Context(), job, true))
		}
		checks := func() int64 {
			time.Sleep(15 * time.Second) // for the healers to hand in their counts
			statement, err := operator.Bill(t.Context(), 0)
			c.Must(err)
			for _, item := range statement.Causes {
				if bill.Cause(item.Name) == bill.Checks {
					return item.Bytes
				}
			}
			return 0
		}
		c.Stored = fixture.PutEach(t, c, "small/", 40)
		c.Healed()
		before := checks()
		blackOut(c, "c")
		for rack := range blackoutRacks {
			c.Lab("start", c.Rack("c", rack)...)
			time.Sleep(blackoutDeadAfter / 2)
		}
		c.Healed()
		fixture.AtMost(t, "bytes of checks between sites", float64(checks()-before), 0)
	})
}

func TestRacksThatNeverReturnFromABlackoutAreRebuilt(t *testing.T) {
	labtest.Simulate(t, blackoutLab, func(t *testing.T, c *labtest.Cluster) {
		c.Fill(10e6, load.Sizes{Large: 500e3})
		c.Healed()
		v, nodes := c.Map().Volumes[fixture.StoredStripes(t, c)[0].Volume], c.Nodes("c")
		for p := range v.Positions(2).All() { // so that one volume needs the links
			if len(nodes) > blackoutRacks-3 {
				nodes = slices.DeleteFunc(nodes, func(name string) bool { return topology.NodeIDOf(name) == v.Nodes[p] })
			}
		}
		blackOut(c, "c")
		for _, node := range nodes {
			time.Sleep(blackoutDeadAfter / 2)
			c.Lab("start", node)
		}
		last := time.Now()
		if r := c.Healed().Repair; r.CrossSiteBytes == 0 || time.Since(last) > 2*blackoutDeadAfter {
			t.Errorf("%v after the last rack came back, repair counts %+v", time.Since(last), r.Totals)
		}
		c.Verify(c.Clients)
	})
}

func TestANewLeaderStillWaitsForRacksThatAreReturning(t *testing.T) {
	labtest.Simulate(t, blackoutLab, func(t *testing.T, c *labtest.Cluster) {
		c.Fill(10e6, load.Sizes{Large: 500e3})
		c.Healed()
		blackOut(c, "c")
		for rack := range blackoutRacks {
			c.Lab("start", c.Rack("c", rack)...)
			time.Sleep(blackoutDeadAfter / 3)
			c.Lab("restart", labtest.Names(c.Processes("healer", "c"))...)
			time.Sleep(blackoutDeadAfter / 3)
		}
		if r := c.Healed().Repair; r.CrossSiteBytes > 20e3 { // which is for the log, and far less than a fragment of any object
			t.Errorf("with every disk intact, repair counts %+v", r.Totals)
		}
	})
}
