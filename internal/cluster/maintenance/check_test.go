package maintenance_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/deploy"
	"github.com/regrow-archive/regrow/internal/cluster/health"
	"github.com/regrow-archive/regrow/internal/cluster/maintenance"
	"github.com/regrow-archive/regrow/internal/cluster/placement"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

// example is the example cluster, but for a member of the map and all of mesa's healers, which share machines with nodes.
func example(t *testing.T) (*topology.Cluster, map[volume.ID]*volume.Volume) {
	file := bytes.ReplaceAll(deploy.ClusterFile, []byte("10.1.0.31:"), []byte("10.1.3.1:"))
	c, err := topology.Parse("cluster.yaml", bytes.ReplaceAll(file, []byte("10.2.0.{21..22}:"), []byte("10.2.1.{1..2}:")))
	if err != nil {
		t.Fatal(err)
	}
	volumes := make(map[volume.ID]*volume.Volume)
	whole := placement.NewHealth(c, map[topology.SiteID]placement.View{0: {}, 1: {}, 2: {}, 3: {}})
	for _, v := range whole.Open(nil, 1, 100, rand.New(rand.NewPCG(1, 1))) {
		volumes[v.ID] = v
	}
	return c, volumes
}

var factsOf = map[string]health.Node{"dead": {Absent: true, Dead: true}, "catching-up": {Unverified: true}, "slow": {Slow: true}}

// status has every process up, but for those given a state. A site that is given one cannot be reached.
func status(c *topology.Cluster, states map[string]string) *report.Status {
	s := new(report.Status)
	for _, site := range c.Sites {
		r := report.Site{Name: site.Name}
		if states[site.Name] == "" {
			r.Reachable, r.Gateways, r.Running = true, len(site.Gateways), []report.Running{{Runs: report.Runs{Topology: 1}}}
			for _, n := range site.Nodes {
				r.Nodes = append(r.Nodes, report.Node{Name: n.Name, Node: factsOf[states[n.Name]]})
			}
		}
		s.Sites = append(s.Sites, r)
	}
	for _, g := range c.Quorums() {
		r := report.Group{Name: g.Name, Members: len(g.Members)}
		for _, m := range g.Members {
			if states[m.Name] != "" {
				r.Down = append(r.Down, m.Name)
			} else {
				r.Up = append(r.Up, m.Name)
			}
		}
		s.Metadata = append(s.Metadata, r)
	}
	return s
}

func TestWhatIsSafeToTakeOut(t *testing.T) {
	c, volumes := example(t)
	type states = map[string]string
	for name, k := range map[string]struct {
		take    string
		open    maintenance.Windows
		states  states
		refused []string // a word of each refusal
	}{
		"a node":                         {take: "harbor-node001"},
		"a rack":                         {take: "harbor/rack3"},
		"a site":                         {take: "harbor"},
		"a site again":                   {take: "harbor", open: maintenance.Windows{"harbor": 1}, states: states{"harbor": "off"}},
		"a rack beside a dead node":      {take: "harbor/rack1", states: states{"delta-node001": "dead"}},
		"a site beside a dead node":      {take: "harbor", states: states{"delta-node001": "dead"}, refused: []string{"margin"}},
		"a site beside a restarted node": {take: "harbor", states: states{"delta-node001": "catching-up"}, refused: []string{"margin"}},
		"a site beside a slow node":      {take: "harbor", states: states{"delta-node001": "slow"}},
		"a node while a site is cut off": {take: "harbor-node001", states: states{"delta": "off"}, refused: []string{"margin"}},
		"a node beside a site's window":  {take: "harbor-node001", open: maintenance.Windows{"delta": 1}, refused: []string{"margin"}},
		"a window of a rack that's gone": {take: "harbor", open: maintenance.Windows{"delta/rack99": 1}},
		"a second site":                  {take: "summit", open: maintenance.Windows{"delta": 1}, refused: []string{"margin", "Writes"}},
		"a site with a member down":      {take: "harbor", states: states{"map-3": "off"}, refused: []string{"map would have no quorum"}},
		"a rack with a needed member":    {take: "harbor/rack3", states: states{"map-3": "off", "map-4": "off"}, refused: []string{"map-1, map-3, map-4"}},
		"a rack with no member":          {take: "harbor/rack2", states: states{"map-3": "off", "map-4": "off"}},
		"a rack with its site's healers": {take: "mesa/rack1", states: states{"delta-node001": "dead"}, refused: []string{"margin"}},
	} {
		part, err := c.Part(k.take)
		if err != nil {
			t.Fatal(err)
		}
		v := maintenance.Check(c, volumes, status(c, k.states), k.open, part)
		if v.Safe != (k.refused == nil) || !slices.EqualFunc(v.Refusals, k.refused, strings.Contains) {
			t.Errorf("%s: safe is %t, for the reasons %q", name, v.Safe, v.Refusals)
		}
	}
}

func TestAWindowEndsByItself(t *testing.T) {
	c, _ := example(t)
	w := maintenance.Windows{"harbor/rack8": 2000, "harbor-node300": 3000}
	for at, want := range map[int64]int{1999: 20, 2000: 1, 3000: 0} {
		if got := len(w.Open(time.UnixMilli(at)).Nodes(c)); got != want {
			t.Errorf("at %d ms, %d nodes are in maintenance, want %d", at, got, want)
		}
	}
	for _, name := range []string{"rack1", "harbor/rack99", "harbor-gateway1", "harbor/", ""} {
		if part, err := c.Part(name); err == nil {
			t.Errorf("%q names %s", name, part.Name)
		}
	}
}

// One of mesa's healers shares a machine with rack1, and the other is dead. Without the rack, mesa has no healer and so
// counts as out. Beside a dead node elsewhere that must be refused, as it is when both healers are in the rack.
func TestAHealerThatIsDownCannotStandInForOneThatStops(t *testing.T) {
	_, volumes := example(t)
	c, err := topology.Parse("cluster.yaml", bytes.ReplaceAll(deploy.ClusterFile, []byte("10.2.0.{21..22}:"), []byte("10.2.{1..2}.1:")))
	if err != nil {
		t.Fatal(err)
	}
	mesa := c.Site("mesa")
	part, err := c.Part("mesa/rack1")
	if err != nil || !part.Takes(mesa.Healers[0]) || part.Takes(mesa.Healers[1]) {
		t.Fatalf("the rack does not have just the first healer, or %v", err)
	}
	s := status(c, map[string]string{"delta-node001": "dead"})
	site := &s.Sites[mesa.ID]
	site.Healer, site.Running = mesa.Healers[0].Name, []report.Running{{Runs: report.Runs{Topology: 1}}}
	if v := maintenance.Check(c, volumes, s, nil, part); !v.Safe {
		t.Fatalf("with both healers running: %v", v.Refusals)
	}
	site.Running = append(site.Running, report.Running{Count: 1, Names: []string{mesa.Healers[1].Name}}) // it has not checked in
	if v := maintenance.Check(c, volumes, s, nil, part); v.Safe {
		t.Errorf("the site's only running healer may stop: margin %d, writes on %d sites", v.Margin, v.WriteSites)
	}
}

func TestNoWordHidesAFactFromTheCheck(t *testing.T) {
	c, volumes := example(t)
	harbor, _ := c.Part("harbor")
	delta := c.Site("delta")
	for name, spoil := range map[string]func(*report.Status, *report.Site){
		"draining and empty": func(_ *report.Status, d *report.Site) { d.Nodes[0].State, d.Nodes[0].Unverified = "draining", true },
		"a new address": func(_ *report.Status, d *report.Site) {
			d.Running = append(d.Running, report.Running{Runs: report.Runs{Topology: 1, Restart: "addr, metrics"}, Names: []string{d.Nodes[0].Name}})
		},
		"a member that no gateway knows": func(s *report.Status, _ *report.Site) {
			s.Metadata[0].Up = []string{"map-1", "map-2", "map-4", "map-5", "old"}
		},
	} {
		s := status(c, nil)
		spoil(s, &s.Sites[delta.ID])
		if maintenance.Check(c, volumes, s, nil, harbor).Safe {
			t.Errorf("%s: a site may stop", name)
		}
	}
}

// A site without room refuses writes for all, so it does not help that the other three have some.
func TestTheLastNodesWithRoomAreNotStopped(t *testing.T) {
	c, volumes := example(t)
	part, _ := c.Part("harbor-node300")
	for roomy, safe := range map[int]bool{13: true, 12: false, 11: true} { // with 11, writes are refused already
		for _, word := range []string{"full", "slow"} {
			s := status(c, nil)
			for i := range s.Sites[0].Nodes[:300-roomy] {
				s.Sites[0].Nodes[i].State, s.Sites[0].Nodes[i].Full = word, true
			}
			if v := maintenance.Check(c, volumes, s, nil, part); v.Safe != safe {
				t.Errorf("with %d nodes that have room, and the others called %s, safe is %t: %q", roomy, word, v.Safe, v.Refusals)
			}
		}
	}
}
