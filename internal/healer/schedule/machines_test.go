package schedule_test

import (
	"fmt"
	"testing"

	"github.com/regrow-archive/regrow/internal/cluster/health"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/testbed/simulate"
)

// house puts each so many nodes on a machine.
func house(c *topology.Cluster, each int) {
	for _, s := range c.Sites {
		for i, n := range s.Nodes {
			n.Addr = fmt.Sprintf("%s%d:%d", s.Name, i/each, 7500+i%each)
		}
	}
}

// mostOnAMachine is of any one coded volume's fragments.
func (a *archive) mostOnAMachine() (most int) {
	for i := range a.Volumes {
		v, on := &a.Volumes[i], make(map[string]int)
		for p := range v.Positions(0).All() {
			if machine := a.Cluster.Node(v.Nodes[p]).Machine(); isCoded(v) {
				on[machine]++
				most = max(most, on[machine])
			}
		}
	}
	return most
}

func TestAVolumeIsSpreadOverMachines(t *testing.T) {
	t.Parallel()
	for name, site := range map[string]struct {
		placed                  topology.Placement
		rack, machine, mostEach int
	}{
		"three racks of four machines": {topology.Spread, 16, 4, 1},
		"one rack of six":              {topology.Spread, 48, 8, 2},
		"pairs on racks of two":        {topology.Pairs, 6, 3, 1},
	} {
		c := simulate.Uniform("local", 4, 48, site.rack, 15e12, 0)
		c.Placement = site.placed
		house(c, site.machine)
		a := newArchive(c)
		a.write(200)
		check := func(when string) {
			if got := a.mostOnAMachine(); got != site.mostEach {
				t.Errorf("%s, %s: a machine has %d fragments of a volume, want %d", name, when, got, site.mostEach)
			}
		}
		check("when new")
		a.expectEven(t, name, 0.85, 1.15)
		a.Calm, a.Nodes[0].State = false, health.Dead
		a.rest()
		check("after a repair")
		a.Calm, a.Nodes[0].State, a.Nodes[7].State = true, health.Up, health.Weak
		a.rest()
		check("after rebalancing")
		if left := a.count(isFull)[a.Nodes[7].ID]; left != 1 {
			t.Errorf("%s: a weak disk keeps %d slots", name, left)
		}
	}
}

func TestVolumesThatWerePlacedWithoutRegardToMachinesAreMended(t *testing.T) {
	t.Parallel()
	a := newArchive(simulate.Uniform("local", 4, 48, 16, 15e12, 0))
	a.write(200)
	house(a.Cluster, 8)
	for i, n := range a.Nodes {
		a.Nodes[i].Machine = a.Cluster.Node(n.ID).Machine()
	}
	before := a.mostOnAMachine()
	a.rest()
	if after := a.mostOnAMachine(); before < 3 || after != 2 {
		t.Errorf("a machine had %d fragments of a volume, and has %d", before, after)
	}
}
