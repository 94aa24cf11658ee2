package change

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/regrow-archive/regrow/internal/cluster/health"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/release"
)

// file has four sites of seven racks, with two nodes of 1 TB in each: a1x and a1y are in rack 1 of site a.
func file() string {
	text := "version: 1\nname: t\nlinks: {price_per_gb: 0.02, inside_price_per_gb: 0.001}\nsites:\n"
	for _, s := range "abcd" {
		text += fmt.Sprintf("- name: %c\n  gateways: [{name: %[1]c-gw, addr: \"%[1]c:1\", s3: \"%[1]c:2\"}]\n"+
			"  healers: [{name: %[1]c-healer, addr: \"%[1]c:3\"}]\n  racks:\n", s)
		for r := 1; r <= 7; r++ {
			text += fmt.Sprintf("  - {name: r%d, nodes: [%s, %s]}\n", r, node(s, r, 'x'), node(s, r, 'y'))
		}
	}
	members := func(g string) (list string) {
		for i, s := range "abcda" {
			list += fmt.Sprintf("{name: %s%d, site: %c, addr: \"%[1]s%[2]d:1\", peer: \"%[1]s%[2]d:2\"},", g, i, s)
		}
		return list
	}
	return text + "etcd:\n  map: {members: [" + members("map") + "]}\n  catalog: [{name: cat, members: [" + members("cat") + "]}]\n" +
		"ledgers: {capacity: 1TB, members: [" + strings.ReplaceAll(members("ledger"), "peer:", "catalog:") + "]}\n"
}

func node(site rune, rack int, which rune) string {
	return fmt.Sprintf("{name: %c%d%c, addr: \"%[1]c%[2]d%[3]c:1\", capacity: 1TB}", site, rack, which)
}

// propose changes a cluster in which racks 1 to 6 have one volume, of 100 GB on each node. Rack 7 has nothing.
func propose(t *testing.T, edit func(*Proposal)) Review {
	parse := func() *topology.Cluster {
		c, err := topology.Parse("t.yaml", []byte(file()))
		if err != nil {
			t.Fatal(err)
		}
		return c
	}
	p := Proposal{Was: parse(), Is: parse()}
	v := &volume.Volume{ID: 1, Shape: p.Was.Shape(4)}
	for _, s := range p.Was.Sites {
		seen := report.Site{Name: s.Name, Reachable: true, Gateways: 1, Running: []report.Running{{Runs: report.Runs{Topology: 1, Version: release.Version}}}}
		for i, n := range s.Nodes {
			if seen.Nodes = append(seen.Nodes, report.Node{Name: n.Name, State: "up"}); i < 12 {
				v.Nodes, seen.Nodes[i].Used = append(v.Nodes, n.ID), 100e9
			}
		}
		p.Running = append(p.Running, s.Gateways[0].Name, s.Healers[0].Name)
		v.Sites, p.Status.Sites = append(v.Sites, s.ID), append(p.Status.Sites, seen)
	}
	p.Volumes, p.Status.Metadata = map[volume.ID]*volume.Volume{1: v}, []report.Group{{Name: "map", Members: 5}, {Name: "cat", Members: 5}}
	edit(&p)
	for i, g := range p.Was.Groups[:len(p.Status.Metadata)] {
		for _, m := range g.Members {
			if seen := &p.Status.Metadata[i]; !slices.Contains(seen.Down, m.Name) {
				seen.Up = append(seen.Up, m.Name)
			}
		}
	}
	p.Is.Index()
	return p.Review()
}

// remove takes out the nodes whose names begin with any of the prefixes, and gives their names.
func remove(p *Proposal, prefixes ...string) (names []string) {
	for _, s := range p.Is.Sites {
		s.Nodes = slices.DeleteFunc(s.Nodes, func(n *topology.Process) bool {
			goes := slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(n.Name, prefix) })
			if goes {
				names = append(names, n.Name)
			}
			return goes
		})
	}
	return names
}

var factsOf = map[string]health.Node{
	"absent": {Absent: true}, "maintenance": {Maintenance: true}, "dead": {Absent: true, Dead: true}, "full": {Disk: health.Disk{Full: true}},
}

func set(p *Proposal, state string, names ...string) {
	for _, s := range p.Status.Sites {
		for i := range s.Nodes {
			if slices.Contains(names, s.Nodes[i].Name) {
				s.Nodes[i].Node = factsOf[state]
			}
		}
	}
}

func add(p *Proposal, site int, name string) {
	s := p.Is.Sites[site]
	s.Nodes = append(s.Nodes, &topology.Process{Name: name, ID: topology.NodeIDOf(name), Role: topology.Node, Site: s.ID, Rack: "r8", Capacity: 1e12})
}

func reseat(p *Proposal, members ...int) {
	for _, i := range members {
		p.Is.Groups[0].Members[i].Name += "-new"
	}
}

func replaceHealer(p *Proposal) {
	second := &topology.Process{Name: "second", Role: topology.Healer, Addr: "a:9"}
	p.Was.Sites[0].Healers, p.Is.Sites[0].Healers = append(p.Was.Sites[0].Healers, second), []*topology.Process{second}
	p.Running = append(p.Running, second.Name)
	p.Was.Index()
}

func readdress(p *Proposal) (names []string) {
	for _, s := range p.Is.Sites {
		for _, n := range s.Nodes {
			n.Addr, names = "x"+n.Addr, append(names, n.Name)
		}
	}
	return names
}

// spareEverywhere gives each site one more node, before the change.
func spareEverywhere(p *Proposal) {
	for i := range p.Is.Sites {
		add(p, i, fmt.Sprint("spare", i))
		p.Was.Sites[i].Nodes = slices.Clone(p.Is.Sites[i].Nodes)
	}
	p.Was.Index()
}

func away(p *Proposal, name string) {
	part, _ := p.Was.Part(name)
	p.Away = append(p.Away, part)
}

func lowerQuota(p *Proposal, used int64) {
	p.Is.Quota, p.Status.Metadata[0].Used, p.Status.Metadata[1].Used = 1e9, 1e6, used
}

// awaitProxy has a site's gateway say that its proxy has changed since it started.
func awaitProxy(p *Proposal, site int) {
	waits := report.Running{Runs: report.Runs{Topology: 1, Version: release.Version, Restart: "proxy"}, Names: []string{p.Was.Sites[site].Gateways[0].Name}}
	p.Status.Sites[site].Running = append(p.Status.Sites[site].Running, waits)
}

// awaitMembers has a process say that members have been replaced since it started.
func awaitMembers(p *Proposal, name string) {
	site := &p.Status.Sites[p.Was.Process(name).Site]
	site.Running = append(site.Running, report.Running{Runs: report.Runs{Topology: 1, Version: release.Version, Restart: "members, steps"}, Names: []string{name}})
}

func TestRefusals(t *testing.T) {
	twoRacksEverywhere := strings.Fields("a1 a2 b1 b2 c1 c2 d1 d2")
	for name, c := range map[string]struct {
		edit    func(*Proposal)
		refusal string
	}{
		"nothing":            {func(p *Proposal) {}, ""},
		"a live setting":     {func(p *Proposal) { p.Is.RepairShare = 0.1 }, ""},
		"a new node":         {func(p *Proposal) { add(p, 0, "new") }, ""},
		"an empty rack goes": {func(p *Proposal) { remove(p, "a7") }, ""},

		"a wider code, and the nodes for it": {func(p *Proposal) {
			p.Is.Profile, p.Is.PerSite = "rs", 15
			for site := range p.Is.Sites {
				add(p, site, fmt.Sprint("new", site))
			}
		}, "Writes would be refused"},
		"a smaller quota":                   {func(p *Proposal) { lowerQuota(p, 8e8) }, ""},
		"one that a group is past":          {func(p *Proposal) { lowerQuota(p, 9e8) }, "Group cat holds"},
		"one while a group does not report": {func(p *Proposal) { lowerQuota(p, 0) }, "how much group cat holds"},
		"a proxy after another":             {func(p *Proposal) { awaitProxy(p, 1); p.Is.Sites[0].Proxy = "x:1" }, "site b is"},
		"a proxy again":                     {func(p *Proposal) { awaitProxy(p, 0); p.Is.Sites[0].Proxy = "x:1" }, ""},
		"a proxy while a site is out":       {func(p *Proposal) { p.Status.Sites[3] = report.Site{}; p.Is.Sites[0].Proxy = "x:1" }, "site d is"},
		"a proxy while all is down":         {func(p *Proposal) { p.Status = report.Status{}; p.Is.Sites[0].Proxy = "x:1" }, ""},

		"a wider code": {func(p *Proposal) { p.Is.Extra = 2 }, ""},
		"a wider code beside maintenance in one site": {func(p *Proposal) { p.Is.Extra = 2; away(p, "a7x") }, ""},
		"a wider code beside maintenance in two":      {func(p *Proposal) { p.Is.Extra = 2; away(p, "a7x"); away(p, "b7x") }, "Writes would be refused"},
		"the last nodes with room go":                 {func(p *Proposal) { set(p, "full", "a1x"); remove(p, "a7") }, "Writes would be refused"},
		"the same, but they are stolen":               {func(p *Proposal) { set(p, "full", "a1x"); p.Abandon = remove(p, "a7") }, ""},

		"a rack's lines are deleted":   {func(p *Proposal) { remove(p, "a1") }, "still slots on a1x, a1y"},
		"a dead rack, not yet rebuilt": {func(p *Proposal) { set(p, "dead", remove(p, "a1")...) }, "still slots on a1x, a1y"},
		"a node that a slot is moving to": {func(p *Proposal) {
			p.Volumes[1] = p.Volumes[1].Seal(0, []volume.Move{{Position: 0, To: topology.NodeIDOf("a7x")}})
			remove(p, "a7")
		}, "still slots on a7x."},
		"two racks in each site":     {func(p *Proposal) { remove(p, twoRacksEverywhere...) }, "1 of 1 volumes would be unreadable"},
		"the same, abandoned":        {func(p *Proposal) { p.Abandon = remove(p, twoRacksEverywhere...) }, "would be unreadable"},
		"a stolen node is abandoned": {func(p *Proposal) { p.Abandon = remove(p, "a1x") }, ""},
		"the same, while a site is out": {func(p *Proposal) {
			p.Abandon, p.Status.Sites[3] = remove(p, "a1", "a2x"), report.Site{}
			add(p, 0, "new")
		}, "fewer than 2 more"},
		"a dead one, while a site is out": {func(p *Proposal) {
			p.Abandon, p.Status.Sites[3] = remove(p, "a1", "a2x"), report.Site{}
			set(p, "dead", p.Abandon...)
		}, "cannot be read without the dead nodes"},
		"a dead rack, while a site is out": {func(p *Proposal) {
			p.Abandon, p.Status.Sites[3] = remove(p, "a1"), report.Site{}
			set(p, "dead", p.Abandon...)
		}, ""},
		"a misspelt node is abandoned":      {func(p *Proposal) { p.Abandon = []string{"a1x"} }, "not a node that this file removes"},
		"a node goes from a silent site":    {func(p *Proposal) { remove(p, "a7x"); p.Status.Sites[0] = report.Site{} }, "does not report"},
		"a node goes while the map is down": {func(p *Proposal) { remove(p, "a7x"); p.Volumes = nil }, "Without the cluster map"},
		"a node comes while all is down":    {func(p *Proposal) { add(p, 0, "new"); p.Volumes, p.Status = nil, report.Status{} }, ""},
		"an abandoned name is used elsewhere": {func(p *Proposal) {
			p.Volumes[1].Nodes[0] = topology.NodeIDOf("gone")
			add(p, 1, "gone")
		}, "slots of another site"},

		"two racks become one": {func(p *Proposal) { p.Is.Process("a1x").Rack, p.Is.Process("a1y").Rack = "r2", "r2" }, "up to 4"},
		"a rack is renamed":    {func(p *Proposal) { p.Is.Process("a1x").Rack, p.Is.Process("a1y").Rack = "z", "z" }, ""},
		"an empty node moves":  {func(p *Proposal) { p.Is.Process("a7x").Rack = "r1" }, ""},
		"a node changes site":  {func(p *Proposal) { p.Is.Process("a7x").Site = 1 }, "site of a7x cannot change"},
		"sites are reordered":  {func(p *Proposal) { slices.Reverse(p.Is.Sites) }, "Put back: a, b, c, d"},
		"a group is dropped":   {func(p *Proposal) { p.Is.Groups = p.Is.Groups[:1] }, "etcd groups cannot change"},

		"a node shrinks":                  {func(p *Proposal) { p.Is.Process("a1x").Capacity = 500e9 }, ""},
		"a node shrinks under its data":   {func(p *Proposal) { p.Is.Process("a1x").Capacity = 100e9 }, "more on a1x"},
		"a full site loses an empty rack": {func(p *Proposal) { remove(p, "a7"); p.Status.Sites[0].Nodes[0].Used = 9e12 }, "could then take only"},
		"the spares go, and one is dead":  {func(p *Proposal) { remove(p, "a7"); set(p, "dead", "a1x") }, "11 nodes that are not dead"},
		"stripes get too wide":            {func(p *Proposal) { p.Is.PerSite = 12; set(p, "dead", "a1x") }, "a stripe needs 14"},

		"two members are replaced":               {func(p *Proposal) { reseat(p, 0, 1) }, ""},
		"three are":                              {func(p *Proposal) { reseat(p, 0, 1, 2) }, "Only 2 of the 5"},
		"three that are down":                    {func(p *Proposal) { reseat(p, 0, 1, 2); p.Status.Metadata[0].Down = []string{"map0", "map1", "map2"} }, ""},
		"one, while a healer knows the old ones": {func(p *Proposal) { reseat(p, 0); awaitMembers(p, "b-healer") }, "Restart b-healer first"},
		"or a gateway does":                      {func(p *Proposal) { reseat(p, 0); awaitMembers(p, "c-gw") }, "Restart c-gw first"},
		"or a node says so":                      {func(p *Proposal) { reseat(p, 0); awaitMembers(p, "a1x") }, ""},
		"one that is down, meanwhile":            {func(p *Proposal) { reseat(p, 0); awaitMembers(p, "c-gw"); p.Status.Metadata[0].Down = []string{"map0"} }, ""},
		"a group shrinks":                        {func(p *Proposal) { p.Is.Groups[0].Members = p.Is.Groups[0].Members[:3] }, "number of members of map"},
		"a site's only healer is moved":          {func(p *Proposal) { p.Is.Process("b-healer").Addr = "b:9" }, "No healer of site b"},
		"a healer goes, and another runs":        {replaceHealer, ""},
		"the other was never started": {func(p *Proposal) {
			replaceHealer(p)
			p.Status.Sites[0].Running = append(p.Status.Sites[0].Running, report.Running{Names: []string{"second"}})
			p.Running = slices.DeleteFunc(p.Running, func(name string) bool { return name == "second" })
		}, "No healer of site a"},
		"the same, whatever the status says": {func(p *Proposal) { replaceHealer(p); p.Running = []string{"a-healer"} }, "No healer of site a"},
		"a healer goes with a setting, during an upgrade": {func(p *Proposal) {
			replaceHealer(p)
			p.Is.RepairShare, p.Status.Sites[2].Running[0].Version = 0.1, "0.0.9"
		}, "run regrow 0.0.9"},
		"or with a new key at its default": {func(p *Proposal) {
			replaceHealer(p)
			p.NewKeys, p.Status.Sites[2].Running[0].Version = true, "0.0.9"
		}, "run regrow 0.0.9"},
		"members go, and nobody reports": {func(p *Proposal) { reseat(p, 0); p.Status = report.Status{} }, "Nobody reports"},
		"the same, without the map":      {func(p *Proposal) { reseat(p, 0); p.Volumes, p.Status = nil, report.Status{} }, ""},

		"dead nodes with the last fragments": {func(p *Proposal) {
			p.Abandon = remove(p, twoRacksEverywhere...)
			set(p, "dead", p.Abandon...)
		}, "cannot be read without the dead nodes"},
		"a node gets a new address":  {func(p *Proposal) { p.Is.Process("a1x").Addr = "x:1" }, ""},
		"all do":                     {func(p *Proposal) { readdress(p) }, "move a rack at a time"},
		"all that are silent do":     {func(p *Proposal) { set(p, "absent", readdress(p)...) }, ""},
		"a removed name comes back":  {func(p *Proposal) { add(p, 1, "old"); p.Issued = []string{"a1x", "old"} }, "The name old was in use"},
		"one proxy changes":          {func(p *Proposal) { p.Is.Sites[0].Proxy = "x:1" }, ""},
		"two do":                     {func(p *Proposal) { p.Is.Sites[0].Proxy, p.Is.Sites[1].Proxy = "x:1", "x:1" }, "one at a time"},
		"grace in seconds":           {func(p *Proposal) { p.Is.Timing.Grace /= 3600 }, ""},
		"the same, while data waits": {func(p *Proposal) { p.Is.Timing.Grace /= 3600; p.Status.Sites[1].Unreferenced.WriteOnce = 1 }, "at most half"},
		"or a site is silent":        {func(p *Proposal) { p.Is.Timing.Grace /= 3600; p.Status.Sites[1] = report.Site{} }, "at most half"},
		"half the grace":             {func(p *Proposal) { p.Is.Timing.Grace /= 2; p.Status.Sites[1].Unreferenced.Stripes = 1 }, ""},
		"the spares go, and one drains": {func(p *Proposal) {
			remove(p, "a7")
			p.Draining = map[topology.NodeID]bool{topology.NodeIDOf("a1x"): true}
		}, "11 nodes that are neither dead nor draining"},
		"a node is abandoned beside a site's maintenance": {func(p *Proposal) { p.Abandon = remove(p, "a1x"); away(p, "d") }, "fewer than 2 more"},
		"a member goes beside a site's maintenance":       {func(p *Proposal) { reseat(p, 1); away(p, "a") }, "Only 2 of the 5"},
		"a node joins a rack's maintenance":               {func(p *Proposal) { p.Is.Process("a7x").Rack = "r1"; away(p, "a/r1") }, "a/r1 is in maintenance"},
		"another rack is renamed meanwhile":               {func(p *Proposal) { p.Is.Process("a7x").Rack = "z"; away(p, "a/r1") }, ""},
		"wrong addresses are put back": {func(p *Proposal) {
			waits := report.Running{Runs: report.Runs{Topology: 2, Restart: "addr"}, Names: readdress(p)}
			p.Status.Sites[0].Running = append(p.Status.Sites[0].Running, waits)
		}, ""},
		"a stolen node claims to be full": {func(p *Proposal) { p.Abandon = remove(p, "a1x"); p.Status.Sites[0].Nodes[0].Used = 1e18 }, ""},
		"an upgrade is under way":         {func(p *Proposal) { p.Status.Sites[2].Running[0].Version = "0.0.9" }, "run regrow 0.0.9"},
	} {
		got := strings.Join(propose(t, c.edit).Refusals, "\n")
		if (got == "") != (c.refusal == "") || !strings.Contains(got, c.refusal) {
			t.Errorf("%s: want %q, got %q", name, c.refusal, got)
		}
	}
}

func TestWhatMovesAndWhatItCosts(t *testing.T) {
	near := func(got, want float64) bool { return math.Abs(got-want) <= want/1000 }
	if r := propose(t, func(p *Proposal) { add(p, 0, "new") }); !near(r.MovedBytes, 1200e9/15) || !near(r.Dollars, 0.08) || r.RebuiltBytes != 0 {
		t.Errorf("a fifteenth node: %+v", r)
	}
	if r := propose(t, func(p *Proposal) { p.Abandon = remove(p, "a1") }); !near(r.RebuiltBytes, 200e9) || r.CrossSiteBytes != 0 || !near(r.Dollars, 1) {
		t.Errorf("two fragments, made of ten in the site: %+v", r)
	}
	if r := propose(t, func(p *Proposal) { p.Abandon = remove(p, "a1", "a2x"); add(p, 0, "new") }); r.CrossSiteBytes < 100e9 || r.Dollars < 2 {
		t.Errorf("a third needs the links: %+v", r)
	}
	if r := propose(t, func(p *Proposal) { spareEverywhere(p); p.Is.Extra = 1 }); r.YearlyCostWas == 0 || r.YearlyCostIs == r.YearlyCostWas || len(r.Notes) != 1 {
		t.Errorf("another parity: %+v", r)
	}
}

// What is stored keeps its code, and needs twelve nodes in each site for good, however narrow new writes have become.
func TestASiteKeepsEnoughNodesForWhatIsStored(t *testing.T) {
	elevenNodes := func(p *Proposal) { p.Abandon = remove(p, "a7", "a1x") }
	if r := propose(t, elevenNodes); len(r.Refusals) == 0 {
		t.Fatal("eleven nodes are allowed with the code unchanged")
	}
	r := propose(t, func(p *Proposal) {
		p.Was.PerSite, p.Is.PerSite = 6, 6 // by an earlier change, after the volume was written
		elevenNodes(p)
	})
	if len(r.Refusals) == 0 {
		t.Error("a site is left with eleven nodes, so the twelfth fragment of its volume can never be rebuilt")
	}
}

// A node shows as in maintenance while it still answers, and has all its fragments. Once stopped it shows as silent.
func TestNewAddressesAreJudgedAlikeForNodesInMaintenance(t *testing.T) {
	moved := []string{"a1x", "a1y", "a2x", "a2y", "a3x", "a3y", "a4x", "a4y", "a5x", "a5y", "a6x", "a6y"}
	for _, state := range []string{"up", "maintenance"} {
		r := propose(t, func(p *Proposal) {
			set(p, "dead", "b1x")
			set(p, state, moved...)
			if state == "maintenance" {
				away(p, "a")
			}
			for _, n := range p.Is.Sites[0].Nodes {
				if slices.Contains(moved, n.Name) {
					n.Addr = "mistyped-" + n.Addr
				}
			}
		})
		if len(r.Refusals) == 0 {
			t.Errorf("with a node dead elsewhere, a whole site's nodes that are %q may get new addresses, though a mistake leaves a margin of 1", state)
		}
	}
}

// A stripe needs 12 nodes in each site. With fewer than those and a rack, a lost rack has nowhere to be rebuilt.
func TestLeavingASiteNoNodesToRebuildARackOnIsNotPassedInSilence(t *testing.T) {
	r := propose(t, func(p *Proposal) { remove(p, "a7") }) // which leaves just 12
	namesRack := func(s string) bool { return strings.Contains(s, "rack") }
	if !slices.ContainsFunc(slices.Concat(r.Refusals, r.Notes), namesRack) {
		t.Errorf("site a could not rebuild one node after this, and the review has the refusals %q and the notes %q", r.Refusals, r.Notes)
	}
}

// A site's report is written by its leading healer, and passed on by a gateway. Here a thief runs that healer, and the change
// removes it to revoke its certificate. Another healer of the site is running.
func TestAStolenHealerCannotPreventItsRemoval(t *testing.T) {
	for lie, tell := range map[string]func(*report.Site){
		"nothing but the truth":              func(*report.Site) {},
		"its site runs an earlier release":   func(s *report.Site) { s.Running[0].Version = "0.0.1" },
		"the other healer has not been seen": func(s *report.Site) { s.Running = append(s.Running, report.Running{Names: []string{"second"}}) },
	} {
		r := propose(t, func(p *Proposal) {
			replaceHealer(p)
			p.Status.Sites[0].Healer = "a-healer"
			tell(&p.Status.Sites[0])
		})
		if len(r.Refusals) > 0 {
			t.Errorf("the thief says %q, and its removal is refused: %q", lie, r.Refusals)
		}
	}
}
