package test

import (
	"cmp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/labtest"
)

// midRepair is a cluster about half way through the slowed repair of a rack.
type midRepair struct {
	*labtest.Cluster
	site, helperSite string
	before, now      *report.Status
}

// victims picks one process of each kind that a repair depends on.
var victims = map[string]func(midRepair) string{
	"helper": func(m midRepair) string {
		return m.most(m.helperSite, func(n report.Node) int64 { return n.DiskBytes })
	},
	"target":  func(m midRepair) string { return m.most(m.site, func(n report.Node) int64 { return n.Used }) },
	"relay":   func(m midRepair) string { return m.Processes("gateway", m.helperSite)[0].Name },
	"gateway": func(m midRepair) string { return m.Processes("gateway", m.site)[0].Name },
	"healer":  func(m midRepair) string { return labtest.Site(m.now, m.site).Healer },
}

// most names the node of a site whose figure has grown most since the loss.
func (m midRepair) most(site string, figure func(report.Node) int64) string {
	growth := func(n report.Node) int64 { return figure(n) - figure(labtest.Node(m.before, n.Name)) }
	nodes := labtest.Site(m.now, site).Nodes
	return slices.MaxFunc(nodes, func(a, b report.Node) int { return cmp.Compare(growth(a), growth(b)) }).Name
}

// A fault is applied in mid-repair. If it has an undo, that comes only after the cluster has healed, so the victim wakes
// up after its work has been done by others, and must not undo any of it.
type fault struct {
	apply []string
	undo  string
}

var faults = map[string]fault{
	"killed":    {apply: []string{"kill"}},
	"paused":    {apply: []string{"pause"}, undo: "resume"},
	"restarted": {apply: []string{"kill", "start"}},
}

const twoGateways = "--profile mbr --gateways-per-site 2"

func TestRepairOutlivesAnyProcess(t *testing.T) {
	t.Parallel()
	cases := []string{"target/restarted"}
	for kind := range victims {
		cases = append(cases, kind+"/killed", kind+"/paused")
	}
	for _, name := range cases {
		t.Run(name, func(t *testing.T) {
			labtest.Simulate(t, twoGateways, func(t *testing.T, c *labtest.Cluster) {
				atMost(t, "bytes wasted, as a share of those moved before the fault", disturbRepair(t, c, name), 0.5)
			})
		})
	}
}

// In virtual time, a paused process's timers go on, and a killed node closes its files.
func TestRepairOutlivesSIGSTOPAndSIGKILL(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"healer/paused", "gateway/paused", "target/paused", "target/restarted"} {
		t.Run(name, func(t *testing.T) { disturbRepair(t, labtest.Start(t, strings.Fields(twoGateways)...), name) })
	}
}

// disturbRepair runs a case, named victim/fault, under load. It gives the bytes wasted for each one moved before the fault.
func disturbRepair(t *testing.T, c *labtest.Cluster, name string) float64 {
	kind, what, _ := strings.Cut(name, "/")
	c.Fill(400e6, labtest.Mixed)
	m := midRepair{Cluster: c, site: c.Sites[1], helperSite: c.Sites[2], before: c.Healed()}
	lost := c.Rack(m.site, 0)
	held := usedBy(m.before, lost...)

	traffic := c.Load(append(c.At(c.Sites[0], c.Sites[3]), c.At(m.site)[1])) // not at the gateways that may be hit
	setBudget(c, 1e6)
	c.Lab("destroy", lost...)
	m.now = c.Await("a third rebuilt", func(s *report.Status) bool { return s.Repair.RebuiltBytes >= held/3 })
	if m.now.Healthy {
		t.Fatal("the repair was over before it could be disturbed")
	}
	victim, fault := victims[kind](m), faults[what]
	for _, verb := range fault.apply {
		c.Lab(verb, victim)
	}
	time.Sleep(2 * time.Second)
	setBudget(c, plenty)
	repair := c.Healed().Repair

	if fault.undo != "" {
		time.Sleep(2 * deadAfter)
		c.Lab(fault.undo, victim)
		time.Sleep(deadAfter)
	}
	c.Healed()
	traffic.StopClean()
	if fault.undo == "" && slices.Contains(labtest.Names(c.Processes("gateway", "")), victim) {
		c.Lab("start", victim) // for its client
	}
	c.VerifyAtTolerance(m.site)

	// What was on its way may be lost. What was finished may not.
	wasted := float64(repair.CrossSiteBytes) - 1.05*float64(repair.PlannedCrossSiteBytes)
	return wasted / float64(m.now.Repair.CrossSiteBytes)
}

func TestAGatewayThatStallsForSecondsWastesNoBytes(t *testing.T) {
	labtest.Simulate(t, "--profile rs", func(t *testing.T, c *labtest.Cluster) { stallGateway(t, c, labtest.Images) })
}

func stallGateway(t *testing.T, c *labtest.Cluster, sizes load.Sizes) {
	c.Fill(480e6, sizes)
	site := c.Sites[1]
	setBudget(c, 8e6)
	c.Lab("destroy", c.Nodes(site)[0])
	c.Await("bytes on the links", func(s *report.Status) bool { return s.Repair.CrossSiteBytes > 10e6 })
	gateway := c.Processes("gateway", site)[0].Name
	c.Lab("pause", gateway)
	time.Sleep(4 * time.Second) // past the limits of a poll and a probe
	c.Lab("resume", gateway)
	setBudget(c, plenty)
	repair := c.Healed().Repair
	atMost(t, "cross-site bytes for each one planned", float64(repair.CrossSiteBytes)/float64(repair.PlannedCrossSiteBytes), 1.02)
	c.Verify(c.Clients)
}

func TestSlowNodesCostFewCrossSiteBytes(t *testing.T) {
	t.Parallel()
	for _, profile := range []string{"mbr", "hybrid", "local"} {
		t.Run(profile, func(t *testing.T) {
			labtest.Simulate(t, "--profile "+profile+" --nodes-per-site 25", func(t *testing.T, c *labtest.Cluster) {
				site := c.Sites[1]
				c.Fill(480e6, labtest.Mixed)
				c.Lab("slow", c.Rack(site, 1)[0], c.Nodes(c.Sites[2])[0], "--by", "500ms") // 2 of 100
				traffic := c.Load(c.Clients)
				c.Lab("destroy", c.Rack(site, 0)...)
				repair := c.Healed().Repair.Totals
				traffic.StopClean()
				atMost(t, "cross-site bytes over the plan, per byte rebuilt",
					perRebuilt(repair, repair.CrossSiteBytes-repair.PlannedCrossSiteBytes), 0.15)
				c.VerifyAtTolerance(site)
			})
		})
	}
}

func TestANodeThatIsVerySlowIsNotReportedMissing(t *testing.T) {
	labtest.Simulate(t, "", func(t *testing.T, c *labtest.Cluster) {
		c.Fill(20e6, labtest.Mixed)
		node := c.Nodes(c.Sites[1])[0]
		c.Lab("slow", node, "--by", "1700ms") // later than status waits, sooner than the healer gives up
		c.Await("healthy, with a slow node", func(s *report.Status) bool { return s.Healthy && labtest.Node(s, node).State == "slow" })
		c.Lab("kill", node)
		if s := c.Status(); s.Healthy && s.Repair.RebuiltBytes == 0 {
			t.Error("the cluster is still called healthy without it")
		}
	})
}

func TestHelpersThatQueueForTheirDisksAreNotTakenForStalled(t *testing.T) {
	labtest.Simulate(t, "--node-rate 500kB", func(t *testing.T, c *labtest.Cluster) {
		c.Fill(200e6, labtest.Mixed)
		traffic := c.Load(c.Clients)
		c.Lab("destroy", c.Rack(c.Sites[1], 0)...)
		c.Await("repair limited by the disks", func(s *report.Status) bool { return strings.Contains(s.Repair.LimitedBy, "disk") })
		repair := c.Healed().Repair.Totals
		traffic.StopClean()
		atMost(t, "cross-site bytes per byte rebuilt", perRebuilt(repair, repair.CrossSiteBytes), 0.02)
	})
}
