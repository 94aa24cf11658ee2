package schedule_test

import (
	"flag"
	"maps"
	"slices"
	"testing"

	"github.com/regrow-archive/regrow/internal/cluster/health"
	"github.com/regrow-archive/regrow/internal/cluster/placement"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	. "github.com/regrow-archive/regrow/internal/healer/schedule"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/internal/testbed/simulate"
)

var nodes = flag.Int("nodes", 60, "in each site, for TestPairsLastThroughDeaths")

// filled is an archive with seven racks and a half, as full as this share.
func filled(placed topology.Placement, nodes int, share float64) *archive {
	c := simulate.Uniform("local", 4, nodes, nodes*2/15, 15e12, 0)
	c.Placement = placed
	a := newArchive(c)
	volumes, _, _ := simulate.FullVolumes(c, share)
	a.write(volumes)
	a.measure()
	return a
}

func isCoded(v *Volume) bool { return !v.Shape.Whole() }
func isFull(v *Volume) bool  { return isCoded(v) && v.Full }

// measure gives each node the room that its slots leave.
func (a *archive) measure() {
	slots := a.count(isFull)
	for i, n := range a.Nodes {
		a.Nodes[i].Room = n.Capacity/100*placement.RepairPercent - int64(slots[n.ID])*placement.SlotBytes(a.Cluster)
	}
}

// rest repairs and rebalances until nothing moves, and gives the number of coded slots that did.
func (a *archive) rest() (moved int) {
	for {
		before := maps.Clone(a.volumes)
		if a.step() == 0 {
			return moved
		}
		for i := range a.Volumes {
			v := &a.Volumes[i]
			for p := 0; v.Volume != before[v.ID] && isCoded(v) && p < len(v.Nodes); p++ {
				if v.Nodes[p] != before[v.ID].Nodes[p] {
					moved++
				}
			}
		}
		a.measure()
	}
}

// byRacks counts the coded volumes by the number of racks that they lie on. It fails if any rack has more than two fragments.
func (a *archive) byRacks(t *testing.T) map[int]int {
	t.Helper()
	volumes := make(map[int]int)
	for i := range a.Volumes {
		if v := &a.Volumes[i]; isCoded(v) {
			inRack := make(map[string]int)
			for p := range v.Positions(0).All() {
				inRack[a.Cluster.Node(v.Nodes[p]).Rack]++
			}
			if slices.Max(slices.Collect(maps.Values(inRack))) > 2 {
				t.Fatalf("volume %d lies on the racks as %v", v.ID, inRack)
			}
			volumes[len(inRack)]++
		}
	}
	return volumes
}

// expectPlaced wants pairs on six racks, and spread volumes on all seven whole ones, with or without the half.
func (a *archive) expectPlaced(t *testing.T, when string) (volumes int) {
	t.Helper()
	got := a.byRacks(t)
	for racks, n := range got {
		if (racks == 6) != (a.Cluster.Placement == topology.Pairs) {
			t.Errorf("%s, with placement %v, so many volumes lie on each number of racks: %v", when, a.Cluster.Placement, got)
		}
		volumes += n
	}
	return volumes
}

// expectEven wants each node to have between these multiples of the mean node's slots.
func (a *archive) expectEven(t *testing.T, when string, least, most float64) {
	t.Helper()
	counts, slots, all := a.count(isFull), []int(nil), 0
	for _, n := range a.Nodes {
		slots, all = append(slots, counts[n.ID]), all+counts[n.ID]
	}
	mean := float64(all) / float64(len(slots))
	t.Logf("%s, nodes have %d to %d slots, and %.0f on average", when, slices.Min(slots), slices.Max(slots), mean)
	if float64(slices.Min(slots)) < least*mean || float64(slices.Max(slots)) > most*mean {
		t.Errorf("want %v to %v times the mean", least, most)
	}
}

func TestPairsComeWithSpares(t *testing.T) {
	t.Parallel()
	a := filled(topology.Auto, 60, 0.2)
	a.Cluster.Spares = 2
	a.rest()
	a.Cluster.Placement = topology.Pairs
	a.expectPlaced(t, "with spares")

	a.Cluster.Placement, a.Cluster.Spares = topology.Auto, 0
	a.rest()
	a.expectPlaced(t, "without spares")
}

func TestStoredVolumesFollowThePlacementBothWays(t *testing.T) {
	t.Parallel()
	a := filled(topology.Spread, 60, 0.8)
	volumes := a.expectPlaced(t, "at first")
	a.Cluster.Placement, a.Calm = topology.Pairs, false
	if moved := a.rest(); moved > 0 {
		t.Errorf("%d slots moved before the site was calm", moved)
	}
	a.Calm = true
	if moved := a.rest(); moved > 2*volumes {
		t.Errorf("%d slots moved, where two of each of %d volumes will do", moved, volumes)
	}
	a.expectPlaced(t, "in pairs")
	a.expectEven(t, "in pairs", 0.85, 1.1)

	a.Cluster.Placement = topology.Spread
	if moved := a.rest(); moved > 2*volumes {
		t.Errorf("%d slots moved back, of %d volumes", moved, volumes)
	}
	a.expectPlaced(t, "spread again")
	a.expectEven(t, "spread again", 0.65, 1.1)
}

func TestPairsLastThroughDeaths(t *testing.T) {
	t.Parallel()
	a := filled(topology.Pairs, *nodes, 0.8)
	a.expectPlaced(t, "at first")
	a.expectEven(t, "at first", 0.9, 1.1)
	moved := 0
	for range *deaths {
		n := &a.Nodes[a.rng.IntN(len(a.Nodes))]
		n.State, a.Calm = health.Dead, false
		a.rest()
		a.byRacks(t)
		n.State, a.Calm = health.Up, true // with an empty disk
		moved += a.rest()
	}
	t.Logf("rebalancing moved %d slots for each death", moved / *deaths)
	a.expectPlaced(t, "in the end")
	a.expectEven(t, "in the end", 0.65, 1.1)
}

func TestPairsFillARackThatIsReplaced(t *testing.T) {
	t.Parallel()
	a := filled(topology.Pairs, 60, 0.8)
	set := func(state health.State) {
		for i := range 8 {
			a.Nodes[i].State = state
		}
		a.rest()
	}
	set(health.Dead)
	if slots := a.count(isCoded); slots[a.Nodes[0].ID] > 0 {
		t.Fatalf("%d slots were not rebuilt", slots[a.Nodes[0].ID])
	}
	t.Logf("without the rack, so many volumes lie on each number of racks: %v", a.byRacks(t))
	set(health.Up)
	a.expectPlaced(t, "with the new rack")
	a.expectEven(t, "with the new rack", 0.65, 1.12)
}

// The site has seven racks of eight nodes, and one of four. A heal lasts as long as its busiest target takes.
func TestASecondRacksRepairIsSharedAmongTheNodesThatAreLeft(t *testing.T) {
	bug.Known(t, "small_rack_takes_a_second_heal")
	a := filled(topology.Pairs, 60, 0.2)
	lose := func(rack int) {
		for i := range 8 {
			a.Nodes[8*rack+i].State = health.Dead
		}
		a.Calm = false
		a.rest()
	}
	lose(0)
	before := a.count(isCoded)
	lose(1)
	after, left, all, most := a.count(isCoded), a.Nodes[16:], 0, 0
	for _, n := range left {
		all, most = all+after[n.ID]-before[n.ID], max(most, after[n.ID]-before[n.ID])
	}
	if most > 2*all/len(left) {
		t.Errorf("one of %d nodes takes %d of %d slots", len(left), most, all)
	}
}
