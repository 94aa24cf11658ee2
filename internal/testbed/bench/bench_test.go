package bench

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
)

func testCluster(nodesPerSite int, diskRate int64) *topology.Cluster {
	c := &topology.Cluster{}
	for id, name := range []string{"a", "b", "c", "d"} {
		site := &topology.Site{ID: topology.SiteID(id), Name: name}
		for i := range nodesPerSite {
			node := &topology.Process{Name: fmt.Sprint(name, i), Role: topology.Node, Rack: fmt.Sprint(i % 8), DiskRate: diskRate}
			node.ID = topology.NodeIDOf(node.Name)
			site.Nodes = append(site.Nodes, node)
		}
		c.Sites = append(c.Sites, site)
	}
	c.Index()
	return c
}

func TestScenariosLoseTheRightNumbers(t *testing.T) {
	for nodes, want := range map[int]map[Scenario]int{
		16:  {Node: 1, Rack: 2, Random: 2},
		320: {Node: 1, Rack: 40, Random: 43},
		300: {Random: 40},
	} {
		c := testCluster(nodes, 0)
		slow := pickSlow(c, 0.02, 7)
		if want := int(math.Ceil(0.08*float64(nodes) - 1e-9)); len(slow) != want || slow[0][0] != 'a' {
			t.Errorf("of %d nodes a site, %v are slow; want %d, from site a on", nodes, slow, want)
		}
		for scenario, count := range want {
			lost := scenario.pick(c.Sites[0], slow, 7)
			if len(lost) != count || !slices.Equal(lost, scenario.pick(c.Sites[0], slow, 7)) {
				t.Errorf("%s of %d lost %v, want the same %d each time", scenario, nodes, lost, count)
			}
		}
	}
}

func TestTheMeterSeparatesRepairFromTheRest(t *testing.T) {
	carried := func(seconds float64, requests int, payload, repair int64) phase {
		meter := int64(seconds*50e3+float64(requests)*900+float64(payload)*(1+tlsFraming)) + repair
		return phase{seconds: seconds, requests: requests, foreground: payload, meter: meter}
	}
	b := calibrate(carried(3, 0, 0, 0), []phase{carried(3, 1200, 300e6, 0), carried(4, 1500, 200e6, 0)})
	// Degraded reads move more for each request, and that is not repair's doing.
	if m := b.explain(carried(9, 3600, 2000e6, 5e6)); math.Abs(float64(m.RepairBytes)-5e6) > 100 || m.NoiseBytes > 100 {
		t.Errorf("got %+v, want 5 MB of repair", m)
	}
	if m := calibrate(carried(3, 0, 0, 0), nil).explain(carried(9, 0, 0, 5e6)); m.RepairBytes != 5e6 {
		t.Errorf("without clients, got %+v, want 5 MB of repair", m)
	}
}

func TestRecodingIsNotChargedToRepair(t *testing.T) {
	carried := func(requests int, recoding, repair int64) phase {
		meter := 150e3 + int64(requests)*900 + int64(float64(recoding)*(1+tlsFraming)) + repair
		return phase{seconds: 3, requests: requests, recoding: recoding, meter: meter}
	}
	b := calibrate(carried(0, 7e6, 0), []phase{carried(1200, 20e6, 0), carried(1200, 0, 0)})
	if m := b.explain(carried(1200, 90e6, 5e6)); math.Abs(float64(m.RepairBytes)-5e6) > 100 || m.RecodingBytes < 90e6 {
		t.Errorf("got %+v, want 5 MB of repair and 90 of recoding", m)
	}
}

func TestAHealThatFitsInItsWorkersMemoryIsCalledShort(t *testing.T) {
	for rebuilt, short := range map[int64]bool{1200e6: true, 24e9: false} {
		h := Heal{RebuiltBytes: rebuilt, Download: 5.5, Disks: &Disks{Surviving: 14}}
		if h.Waves = h.waves(1e9); h.FewWaves() != short {
			t.Errorf("%d bytes make %.1f waves, and are called short: %t", rebuilt, h.Waves, !short)
		}
	}
}

func TestLeastSecondsIsTheTighterCap(t *testing.T) {
	after := func(budget int64) *report.Status {
		s := &report.Status{Sites: []report.Site{{Nodes: []report.Node{
			{Name: "a0", State: "dead"}, {Name: "a1", DiskBytes: 700}, {Name: "a2", DiskBytes: 100},
		}}}}
		s.Repair.PlannedCrossSiteBytes = 600
		for _, from := range []string{"b", "c", "d"} {
			s.Links = append(s.Links, report.Link{From: from, To: "a", RepairBudget: budget},
				report.Link{From: "a", To: from, RepairBudget: budget})
		}
		return s
	}
	for _, c := range []struct {
		budget, diskRate int64
		want             float64
	}{{100, 0, 2}, {100, 1000, 2}, {100, 100, 4}, {0, 100, 4}} {
		if got := leastSeconds(testCluster(3, c.diskRate), 0, &report.Status{}, after(c.budget)); got == nil || *got != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
	if got := leastSeconds(testCluster(3, 0), 0, &report.Status{}, after(0)); got != nil {
		t.Errorf("got a limit of %v without caps", *got)
	}
}

func TestAShortHealBorrowsReadsFromJustBeforeIt(t *testing.T) {
	at := func(ms int) time.Time { return time.UnixMilli(int64(ms)) }
	var reads load.Record
	for ms := range 2000 {
		reads = append(reads, load.Sample{Op: load.Read, Due: at(ms), Latency: time.Duration(ms) * time.Millisecond})
	}
	var h Heal
	h.setLatencies(nil, reads, &watch{lost: at(0), death: at(900), healed: at(1000)})
	if h.HealingReads != 100 || h.BorrowedReads != 300 || h.HealingP99 != 995 {
		t.Errorf("got %d + %d reads with a p99 of %v", h.HealingReads, h.BorrowedReads, h.HealingP99)
	}
}
