package placement_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/regrow-archive/regrow/internal/cluster/placement"
	"github.com/regrow-archive/regrow/internal/testbed/simulate"
)

func TestWarningsAboutMachines(t *testing.T) {
	for name, site := range map[string]struct {
		rack, machine int // their nodes, of 48
		want          []string
	}{
		"a machine for each rack": {8, 8, nil},
		"one rack of six":         {48, 8, nil},
		"four machines":           {24, 12, []string{"Machine a0 can hold 3 fragments of a stripe, and site a rebuilds only 2"}},
		"two racks in each":       {4, 8, []string{"Machine a0 has nodes in several racks of site a (a-rack1, a-rack2)"}},
		"and those are large":     {8, 16, []string{"several racks", "can hold 4 fragments"}},
	} {
		c := simulate.Uniform("local", 4, 48, site.rack, 1e12, 0)
		for _, s := range c.Sites {
			for i, n := range s.Nodes {
				n.Addr = fmt.Sprintf("%s%d:%d", s.Name, i/site.machine, 7500+i)
			}
		}
		got := placement.MachineWarnings(c)
		if len(got) != len(c.Sites)*len(site.want) {
			t.Fatalf("%s: got %q", name, got)
		}
		for i, want := range site.want {
			if !strings.Contains(got[i], want) {
				t.Errorf("%s: got %q, want %q", name, got[i], want)
			}
		}
		c.Sites[1].Nodes[0].Addr = "a0:1"
		if got := strings.Join(placement.MachineWarnings(c), "\n"); !strings.Contains(got, "Machine a0 has nodes in site a and in site b") {
			t.Errorf("%s: with a machine in two sites, got %q", name, got)
		}
	}
}

func TestRacksThatSparesCannotProtectAreNamed(t *testing.T) {
	for _, site := range []struct {
		racks  []int // their nodes
		spares int
		warns  bool
	}{
		{[]int{3, 3, 2, 2, 2, 2}, 2, false},
		{[]int{4, 2, 2, 2, 2, 2}, 2, true},
		{[]int{9, 9, 9, 9, 2}, 2, false},
		{[]int{9, 9, 9, 9}, 2, true},
		{[]int{9, 9, 9, 9}, 0, false},
		{[]int{9, 9, 9, 9, 9, 9}, 1, true},
		{[]int{2, 2, 2, 2, 2, 2, 1}, 1, false},
	} {
		c := simulate.Uniform("local", 4, 64, 8, 1e12, 0)
		b, at := c.Sites[1], 0
		for rack, nodes := range site.racks {
			for range nodes {
				b.Nodes[at].Rack, at = fmt.Sprint(rack), at+1
			}
		}
		b.Nodes, c.Spares = b.Nodes[:at], site.spares
		if got := strings.Join(placement.Warnings(c), "\n"); strings.Contains(got, "a rack and a node in site b,") != site.warns {
			t.Errorf("%+v: got %q", site, got)
		}
	}
}
