package faults

import (
	"fmt"
	"reflect"
	"slices"
	"testing"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/testbed/lab"
)

func layout() []lab.Process {
	all := []lab.Process{{Name: lab.Link, Role: lab.Link}}
	sites := []string{"a", "b", "c", "d"}
	for _, site := range sites {
		for i := range 16 {
			rack := fmt.Sprint(site, "-rack", i/2)
			all = append(all, lab.Process{Name: fmt.Sprint(site, "-node", i), Role: topology.Node, Site: site, Rack: rack})
		}
		for i, role := range []topology.Role{topology.Gateway, topology.Gateway, topology.Healer, topology.Healer} {
			all = append(all, lab.Process{Name: fmt.Sprint(site, "-", role, i), Role: role, Site: site})
		}
	}
	for i := range 10 {
		all = append(all, lab.Process{Name: fmt.Sprint("group", i/5, "-", i), Role: topology.Meta, Site: sites[i%4]})
	}
	return all
}

// The losses are counted again here, from the faults alone.
func TestPlansStayWithinTheTolerances(t *testing.T) {
	processes, kinds := layout(), map[string]bool{}
	for seed := range uint64(300) {
		rounds := plan(seed, processes, 4, false)
		if !reflect.DeepEqual(rounds, plan(seed, processes, 4, false)) {
			t.Fatalf("seed %d gives two plans", seed)
		}
		var rotten []string
		for i, round := range rounds {
			touched := rotten
			rotten = nil
			for _, f := range round.Faults {
				kind := (&run{processes: processes}).kindOf(f)
				if kinds[kind] = true; kind != "kill everything" {
					touched = append(touched, f.Targets...)
				}
				if kind == "flip bits node" {
					rotten = append(rotten, f.Targets...)
				}
			}
			nodes, members := 10, 2
			if len(round.Out) > 0 {
				nodes, members = 2, 0
			}
			lost := map[string]int{}
			for _, p := range processes {
				if !slices.Contains(touched, p.Name) || len(round.Out) > 0 && p.Site == round.Out[0] {
					continue
				}
				what, limit := p.Site+string(p.Role), 1
				switch p.Role {
				case topology.Node:
					what, limit = "nodes", nodes
				case topology.Meta:
					what, limit = groupOf(p), members
				}
				if lost[what]++; lost[what] > limit {
					t.Fatalf("seed %d, round %d loses too many of %s: %v", seed, i, what, round)
				}
			}
		}
	}
	for _, h := range []harm{kill, pause, slow, erase, rollBack} {
		for _, victim := range []string{"node", "gateway", "healer", "meta", "site"} {
			if !kinds[string(h)+" "+victim] {
				t.Errorf("no plan has %s %s", h, victim)
			}
		}
	}
}

func TestAilingRoundsStayWithinTheTolerances(t *testing.T) {
	processes := layout()
	for seed := range uint64(100) {
		before := plan(seed, processes, 2, false)
		rounds := append(before[1:], planAiling(seed, processes, before, 2)...)
		for i, round := range rounds[1:] {
			lost, kinds := map[string]int{}, map[harm]bool{}
			for j, f := range slices.Concat(round.Faults, rounds[i].Faults) {
				if j < len(round.Faults) {
					if kinds[f.Harm] = true; f.Leader {
						lost[f.Targets[0]]++
					}
				} else if f.Harm != rot && f.Harm != badSectors && f.Harm != badIndex {
					continue
				}
				for _, p := range in(named(processes, f.Targets), topology.Node, "") {
					lost[""]++
					lost[p.Site]++
				}
			}
			if lost[""] > 10 || max(lost["a"], lost["b"], lost["c"], lost["d"]) > 4 || lost["group0"] != 2 || lost["group1"] != 2 ||
				!kinds[hang] || !kinds[failDisk] || !kinds[slowDisk] || !kinds[badSectors] || !kinds[badIndex] {
				t.Fatalf("seed %d, round %d loses %v: %v", seed, i, lost, round)
			}
		}
	}
}

func TestPartialRoundsStayInOneSite(t *testing.T) {
	processes := layout()
	for seed := range uint64(100) {
		for i, round := range planPartial(seed, processes, 4) {
			var touched []string
			for _, f := range round.Faults {
				touched = append(touched, f.Targets...)
			}
			lost := named(processes, touched)
			if sites := sitesOf(lost); len(sites) != 1 || len(lost) == len(in(processes, "", sites[0])) ||
				len(round.Out) == 0 && len(in(lost, topology.Node, "")) > 1 {
				t.Fatalf("seed %d, round %d: %v", seed, i, round)
			}
		}
	}
}
