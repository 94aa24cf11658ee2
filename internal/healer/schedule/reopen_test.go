package schedule_test

import (
	"flag"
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

var bulkDeletes = flag.Uint64("bulk-deletes", 20, "how many seeds to simulate a bulk delete with")

// busyArchive makes all four healers' decisions in ticks of about a quarter of a second. A move keeps its volume sealed for one.
type busyArchive struct {
	archive
	sites   []*Site
	objects []volume.ID // the oldest first
}

const objectBytes = 4_000_000 / 30 // in each slot

func (a *busyArchive) writable() []*volume.Volume {
	writable, _ := a.placer.Writable(a.volumes)
	return writable
}

func (a *busyArchive) tick() {
	share := placement.SlotBytes(a.Cluster)
	for _, v := range a.Volumes {
		for _, in := range v.Intents {
			swapped, _ := a.volumes[v.ID].Swap(in.Site, a.volumes[v.ID].Epoch, volume.Findings{})
			a.set(swapped)
		}
		if v.Bytes >= share && !v.Full && a.rng.IntN(3) == 0 {
			a.set(a.volumes[v.ID].WithFull(true))
		}
	}
	for _, site := range a.sites {
		site.Volumes = a.Volumes
		for _, seal := range Decide(site).Seals {
			a.set(a.volumes[seal.Volume].Seal(site.ID, seal.Moves))
		}
	}
	short := a.placer.Shortfall(a.volumes)
	if short == 0 {
		return
	}
	var roomy []*volume.Volume
	for _, v := range a.Volumes {
		if v.Full && v.Bytes < share/2 {
			roomy = append(roomy, v.Volume)
		}
	}
	reopened := a.placer.Reopen(a.volumes, roomy, short)
	for _, v := range reopened {
		a.set(v.WithFull(false))
	}
	for _, v := range a.placer.Open(a.volumes, volume.ID(len(a.Volumes)), short-len(reopened), a.rng) {
		a.volumes[v.ID], a.Volumes = v, append(a.Volumes, Volume{Volume: v})
	}
}

func (a *busyArchive) put(objects int) {
	for ; objects > 0; objects -= 12 {
		a.tick()
		writable := a.writable()
		for range 12 {
			id := writable[a.rng.IntN(len(writable))].ID
			a.Volumes[id].Bytes += objectBytes
			a.objects = append(a.objects, id)
		}
	}
}

func (a *busyArchive) openSlots() map[topology.NodeID]int {
	writable := a.writable()
	return a.count(func(v *Volume) bool { return slices.Contains(writable, v.Volume) })
}

// The steps and limits of the cluster's TestABulkDeleteAndAnEmptyDiskLeaveFewOpenSlots, which takes minutes for one run.
func TestABulkDeleteAndAnEmptyDiskCrowdNoNodeWhateverTheSeed(t *testing.T) {
	const nodes, width, mostOpen = 48, 12, 7
	c := simulate.Uniform("local", 4, nodes, 6, 48<<20, 0)
	failures := make(map[string]int)
	for seed := range *bulkDeletes {
		a := &busyArchive{archive: archive{
			volumes: map[volume.ID]*volume.Volume{}, rng: rand.New(rand.NewPCG(seed, 0)),
			placer: placement.NewHealth(c, map[topology.SiteID]placement.View{0: {}, 1: {}, 2: {}, 3: {}}),
		}}
		for _, s := range c.Sites {
			site := &Site{Cluster: c, ID: s.ID, Plans: new(Plans)}
			for _, p := range s.Nodes {
				site.Nodes = append(site.Nodes, Node{ID: p.ID, Rack: p.Rack, Room: p.Capacity, Capacity: p.Capacity})
			}
			a.sites = append(a.sites, site)
		}
		a.Site = a.sites[0]
		a.put(600)
		a.tick()

		replaced := &a.Nodes[0]
		replaced.State = health.Dead
		for range 3 {
			a.tick()
		}
		replaced.State = health.Up
		share := func(first int) float64 {
			on := a.count(func(v *Volume) bool { return int(v.ID) >= first })[replaced.ID]
			return float64(on*nodes) / float64((len(a.Volumes)-first)*width)
		}
		before := len(a.Volumes)
		a.put(144)
		caughtUp, open := len(a.Volumes), a.openSlots()[replaced.ID]
		a.put(240)
		open = max(open, a.openSlots()[replaced.ID])
		least, fastest := share(before), share(caughtUp)

		for _, site := range a.sites {
			site.Calm = true // by now, so they rebalance what the delete leaves uneven
		}
		for freed := range slices.Chunk(a.objects, 24) {
			a.tick()
			for _, id := range freed {
				a.Volumes[id].Bytes -= objectBytes
			}
		}
		before = len(a.Volumes)
		crowd := 0
		for range 3 {
			a.put(72)
			a.tick()
			crowd = max(crowd, most(a.openSlots()))
		}
		t.Logf("seed %d: shares of %.2f and %.2f, %d open slots, and %d after the delete", seed, least, fastest, open, crowd)
		for what, failed := range map[string]bool{
			"the empty disk got less than its share":          least < 1,
			"the empty disk got over twice its share":         fastest > 2.2,
			"the empty disk had too many open slots":          open > mostOpen,
			"a node had too many open slots after the delete": crowd > mostOpen,
			"volumes were added after the delete":             len(a.Volumes) > before,
		} {
			if failed {
				failures[what]++
			}
		}
	}
	for what, runs := range failures {
		t.Errorf("in %d runs of %d %s", runs, *bulkDeletes, what)
	}
}
