package maintenance_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/deploy"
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

// status has every process up, but for those given a state. A site that is given one cannot be reached.
func status(c *topology.Cluster, states map[string]string) *report.Status {
	s := new(report.Status)
	for _, site := range c.Sites {
		r := report.Site{Name: site.Name}
		if states[site.Name] == "" {
			r.Reachable, r.Gateways = true, len(site.Gateways)
			for _, n := range site.Nodes {
				r.Nodes = append(r.Nodes, report.Node{Name: n.Name, State: "up"})
				if state := states[n.Name]; state != "" {
					r.Nodes[len(r.Nodes)-1].State = state
				}
			}
		}
		s.Sites = append(s.Sites, r)
	}
	for _, g := range c.Groups {
		r := report.Group{Name: g.Name}
		for _, m := range g.Members {
			if states[m.Name] != "" {
				r.Down = append(r.Down, m.Name)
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
