package schedule_test

import (
	"flag"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/regrow-archive/regrow/internal/cluster/health"
	"github.com/regrow-archive/regrow/internal/cluster/placement"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	. "github.com/regrow-archive/regrow/internal/healer/schedule"
	"github.com/regrow-archive/regrow/internal/testbed/simulate"
)

var deaths = flag.Int("deaths", 10, "in the one site that is followed; three a day in four sites are 274 a year")

// archive is a full-size cluster, of which site 0 loses nodes. Repairs and moves take no time.
type archive struct {
	*Site
	volumes map[volume.ID]*volume.Volume
	placer  *placement.Health
	rng     *rand.Rand
}

// write fills so many volumes, the oldest first, and opens others as the healers would.
func (a *archive) write(volumes int) {
	for i := 0; volumes > 0; i++ {
		if i < len(a.Volumes) && (a.Volumes[i].Full || a.Volumes[i].Shape.Whole()) {
			continue
		}
		due := len(a.Volumes)-i < 26 // asking takes long
		for _, kind := range []placement.Kind{placement.Coded, placement.Copies} {
			for h := a.placer.For(kind); due && h.Shortfall(a.volumes) > 0; {
				for _, v := range h.Open(a.volumes, volume.ID(len(a.Volumes)), h.Shortfall(a.volumes), a.rng) {
					a.volumes[v.ID], a.Volumes = v, append(a.Volumes, Volume{Volume: v, Bytes: 1e6})
				}
			}
		}
		a.Volumes[i].Bytes, volumes = placement.SlotBytes(a.Cluster), volumes-1
		a.set(a.Volumes[i].WithFull(true))
	}
}

func (a *archive) set(v *volume.Volume) { a.volumes[v.ID], a.Volumes[v.ID].Volume = v, v }

// step carries out one round of orders, and gives the most slots that went to one node.
func (a *archive) step() (most int) {
	arriving := make(map[topology.NodeID]int)
	for _, seal := range Decide(a.Site).Seals {
		sealed := a.volumes[seal.Volume].Seal(0, seal.Moves)
		swapped, _ := sealed.Swap(0, sealed.Epoch, volume.Findings{})
		a.set(swapped)
		for _, m := range seal.Moves {
			arriving[m.To]++
			most = max(most, arriving[m.To])
		}
	}
	return most
}

// count gives each node's slots among some of the volumes.
func (a *archive) count(test func(*Volume) bool) map[topology.NodeID]int {
	slots := make(map[topology.NodeID]int)
	for i := range a.Volumes {
		if v := &a.Volumes[i]; test(v) {
			for p := range v.Positions(0).All() {
				slots[v.Nodes[p]]++
			}
		}
	}
	return slots
}

func most(counts map[topology.NodeID]int) int { return slices.Max(slices.Collect(maps.Values(counts))) }

// busiestHelper is how many coded volumes a node shares with the node that shares most, on average over the nodes.
func (a *archive) busiestHelper() (mean float64) {
	for _, n := range a.Nodes {
		shared := a.count(func(v *Volume) bool { return !v.Shape.Whole() && slices.Contains(v.Nodes, n.ID) })
		shared[n.ID] = 0
		mean += float64(most(shared)) / float64(len(a.Nodes))
	}
	return mean
}

// newArchive has no volumes yet.
func newArchive(c *topology.Cluster) *archive {
	a := &archive{
		Site: &Site{Cluster: c, Plans: new(Plans), Calm: true}, volumes: map[volume.ID]*volume.Volume{}, rng: rand.New(rand.NewPCG(1, 1)),
		placer: placement.NewHealth(c, map[topology.SiteID]placement.View{0: {}, 1: {}, 2: {}, 3: {}}),
	}
	for _, p := range c.Sites[0].Nodes {
		a.Nodes = append(a.Nodes, Node{ID: p.ID, Rack: p.Rack, Machine: p.Machine(), Room: p.Capacity, Capacity: p.Capacity})
	}
	return a
}

func TestSlotsStayEvenThroughDeaths(t *testing.T) {
	a := newArchive(simulate.Uniform("local", 4, 300, 40, 15e12, 0))
	a.write(4500) // 70% full, and 80% after a year
	fresh := a.busiestHelper()
	var open, copies, repairs, moves int
	for range *deaths {
		n := &a.Nodes[a.rng.IntN(len(a.Nodes))]
		n.State = health.Dead
		repairs = max(repairs, a.step())
		n.State = health.Up // with an empty disk
		for arriving := 1; arriving > 0; moves = max(moves, arriving) {
			arriving = a.step()
		}
		a.write(2)
		growing := a.count(func(v *Volume) bool { return !v.Full && !v.Shape.Whole() })
		open, copies = max(open, most(growing)), max(copies, most(a.count(func(v *Volume) bool { return v.Shape.Whole() })))
	}
	slots := slices.Sorted(maps.Values(a.count(func(v *Volume) bool { return !v.Shape.Whole() })))
	aged := a.busiestHelper()
	t.Logf("the busiest helper shares %.1f volumes at first and %.1f at the end, when nodes have %d to %d slots", fresh, aged, slots[0], slots[len(slots)-1])
	t.Logf("the most on one node: %d open slots, %d of copies, %d repairs of one death, %d moves at once", open, copies, repairs, moves)
	// The mean helper shares 7, and nodes chosen by their slots alone make the busiest share 17 to 20.
	if fresh > 11 || aged > 14 || open > 4 || moves > 4 || float64(repairs) > 1.5*aged {
		t.Error("some disk is hot")
	}
}
