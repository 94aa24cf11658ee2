package change

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/release"
)

// withSites has a site of 14 nodes for each word, such as "a" or "a:draining". Sites b, c and d have the metadata.
func withSites(t *testing.T, sites string) *topology.Cluster {
	text := "version: 1\nname: t\nlinks: {rate: 200MB}\nsites:\n"
	for _, word := range strings.Fields(sites) {
		s := rune(word[0])
		text += fmt.Sprintf("- name: %c\n  gateways: [{name: %[1]c-gw, addr: \"%[1]c:1\", s3: \"%[1]c:2\"}]\n"+
			"  healers: [{name: %[1]c-healer, addr: \"%[1]c:3\"}]\n  racks:\n", s)
		for r := 1; r <= 7; r++ {
			text += fmt.Sprintf("  - {name: r%d, nodes: [%s, %s]}\n", r, node(s, r, 'x'), node(s, r, 'y'))
		}
		if len(word) > 1 {
			text += "  state: " + word[2:] + "\n"
		}
	}
	members := func(name, port string) (list string) {
		for _, s := range "bcd" {
			list += fmt.Sprintf("{name: %s-%c, site: %[2]c, addr: \"%[1]s-%[2]c:1\", %[3]s: \"%[1]s-%[2]c:2\"},", name, s, port)
		}
		return "members: [" + list + "]"
	}
	text += "etcd:\n  map: {" + members("map", "peer") + "}\n  catalog: [{name: log, " + members("log", "peer") + "}]\n" +
		"ledgers: {capacity: 1TB, " + members("ledger", "catalog") + "}\n"
	c, err := topology.Edition{}.Next(text).Parse()
	if err != nil {
		t.Fatal(err)
	}
	return c
}

// between changes a cluster whose first four sites that are not retired have one volume, of 100 GB on each node.
func between(t *testing.T, was, is string) *Proposal {
	p := &Proposal{Was: withSites(t, was), Is: withSites(t, is)}
	v := &volume.Volume{ID: 1, Shape: p.Was.Shape(4)}
	for _, s := range p.Was.LiveSites() {
		seen := report.Site{Name: s.Name, Reachable: true, Gateways: 1, Room: 9e12, Running: []report.Running{{Runs: report.Runs{Topology: 1, Version: release.Version}}}}
		for i, n := range s.Nodes {
			seen.Nodes = append(seen.Nodes, report.Node{Name: n.Name, State: "up"})
			if i < 12 && len(v.Sites) < 4 {
				v.Nodes, seen.Nodes[i].Used = append(v.Nodes, n.ID), 100e9
			}
		}
		if len(v.Sites) < 4 {
			v.Sites = append(v.Sites, s.ID)
		}
		p.Status.Sites = append(p.Status.Sites, seen)
	}
	p.Volumes = map[volume.ID]*volume.Volume{1: v}
	return p
}

// replaceLedger is of ledger-b, while only some are up.
func replaceLedger(up ...string) func(*Proposal) {
	return func(p *Proposal) {
		down := slices.DeleteFunc([]string{"ledger-b", "ledger-c", "ledger-d"}, func(name string) bool { return slices.Contains(up, name) })
		p.Status.Metadata = []report.Group{{Name: topology.LedgersGroup, Members: 3, Up: up, Down: down}}
		p.Is.Ledgers.Members[0].Name = "successor"
		p.Is.Index()
	}
}

func withGap(p *Proposal) {
	v := p.Volumes[1]
	v.Gaps = []volume.Gap{{Site: v.Sites[0], Positions: v.Positions(v.Sites[0]), Count: 1}}
}

// unverified is how a restore of the map leaves the nodes.
func unverified(p *Proposal) {
	for _, site := range p.Status.Sites {
		for i := range site.Nodes {
			site.Nodes[i].Unverified = true
		}
	}
}

func TestRefusalsOfSites(t *testing.T) {
	for name, c := range map[string]struct {
		was, is string
		edit    func(*Proposal)
		refusal string
	}{
		"one is added":             {"a b c d", "a b c d e", nil, ""},
		"four are":                 {"a b c d", "a b c d e f g h", nil, ""},
		"in the middle":            {"a b c d", "a e b c d", nil, "list a new site last"},
		"already draining":         {"a b c d", "a b c d e:draining", nil, "cannot begin as draining"},
		"one is deleted":           {"a b c d e", "a b c d", nil, "regrow drain e"},
		"or renamed":               {"a b c d", "e b c d", nil, "put a back"},
		"a retired one is deleted": {"a:retired b c d e", "b c d e", nil, "{name: a, state: retired}"},
		"or comes back":            {"a:retired b c d e", "a b c d e", nil, "retired for good"},

		"one of five drains":       {"a b c d e", "a:draining b c d e", nil, ""},
		"while it is lost":         {"a b c d e", "a:draining b c d e", func(p *Proposal) { p.Status.Sites[0] = report.Site{Name: "a"} }, ""},
		"and stays after all":      {"a:draining b c d e", "a b c d e", nil, ""},
		"one of four":              {"a b c d", "a:draining b c d", nil, "Add a site first"},
		"a second of five":         {"a:draining b c d e", "a:draining b:draining c d e", nil, "Add a site first"},
		"to one that is to start":  {"a b c d", "a:draining b c d e", nil, "No site that runs"},
		"to one that is too small": {"a b c d e", "a:draining b c d e", func(p *Proposal) { p.Status.Sites[4].Room = 1e12 }, "No site that runs has room"},
		"without the map":          {"a b c d e", "a:draining b c d e", func(p *Proposal) { p.Volumes = nil }, "Without the cluster map"},

		"an empty one retires":    {"a b c d e:draining", "a b c d e:retired", nil, ""},
		"although it is lost":     {"a b c d e:draining", "a b c d e:retired", func(p *Proposal) { p.Status.Sites[4] = report.Site{Name: "e"} }, ""},
		"but it still takes data": {"a b c d e", "a b c d e:retired", nil, "has not been drained"},
		"one that holds a volume": {"a:draining b c d e", "a:retired b c d e", nil, "has not been drained"},
		"or a bad stripe's rest":  {"a b c d e:draining", "a b c d e:retired", withGap, "last fragments"},
		"before gaps are found":   {"a b c d e:draining", "a b c d e:retired", unverified, "last fragments"},
		"or may":                  {"a b c d e:draining", "a b c d e:retired", func(p *Proposal) { p.Volumes = nil }, "Without the cluster map"},

		"a dead ledger is replaced": {"a b c d", "a b c d", replaceLedger("ledger-c", "ledger-d"), ""},
		"while most are down":       {"a b c d", "a b c d", replaceLedger("ledger-d"), "under its own name"},
		"while one has an old topology": {"a b c d", "a b c d", func(p *Proposal) {
			replaceLedger("ledger-c", "ledger-d")(p)
			p.Was.Edition.Version, p.Status.Sites[2].Running[0].Names = 2, []string{"ledger-c"}
			p.Status.Sites[3].Running[0].Topology = 2
		}, "ledger-c may still"},
	} {
		p := between(t, c.was, c.is)
		if c.edit != nil {
			c.edit(p)
		}
		if got := strings.Join(p.Review().Refusals, " "); !strings.Contains(got, c.refusal) || c.refusal == "" && got != "" {
			t.Errorf("%s: want %q, got %q", name, c.refusal, got)
		}
	}
}

func TestThePriceOfChangingSites(t *testing.T) {
	lost := between(t, "a b c d e", "a:draining b c d e")
	lost.Status.Sites[0] = report.Site{Name: "a"}
	for p, want := range map[*Proposal][]float64{
		between(t, "a b c d", "a b c d e"):            {960e9, 800e9, 16, 2000},
		between(t, "a b c d e", "a:draining b c d e"): {1200e9, 1000e9, 20, 10000},
		lost: {1200e9, 3000e9, 60, 10000},
	} {
		r := p.Review()
		got := []float64{r.ShiftedBytes, r.CrossSiteBytes, r.Dollars, r.Seconds}
		if !slices.EqualFunc(got, want, func(a, b float64) bool { return math.Abs(a/b-1) < 1e-6 }) {
			t.Errorf("got %v, want %v", got, want)
		}
	}
}

// Three sites got a fourth, the first was drained into that, and the drain was cancelled.
func TestADonorAmongFourSitesKeepsItsNodes(t *testing.T) {
	for _, gap := range []bool{false, true} {
		p := between(t, "a b c d", "a b c d")
		v := p.Volumes[1]
		v.Shape, v.Sites, v.Nodes = p.Was.Shape(3), v.Sites[1:], v.Nodes[v.Width():]
		if gap {
			withGap(p)
		}
		p.Is.Sites[0].Nodes = p.Is.Sites[0].Nodes[1:]
		p.Is.Index()
		if got := strings.Join(p.Review().Refusals, " "); strings.Contains(got, "last fragments") != gap {
			t.Errorf("with a gap: %v, the refusals are %q", gap, got)
		}
	}
}
