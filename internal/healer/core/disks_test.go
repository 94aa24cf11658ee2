package core_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/health"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/healer/core"
)

// seeking is a site of disks that seek, with volumes of the default code. Volume v begins at node v.
func seeking(nodes, volumes int) *model {
	m := newModel(code.Shape{Profile: "local", Sites: 4, PerSite: 10}, nodes, volumes, 64)
	for _, n := range m.nodes {
		n.seeks, n.Rate = true, 200e6
	}
	m.tuning.RunBytes = 8 * mib
	return m
}

// batchesAfter gives the first batches, none of which is answered, after some nodes have died.
func (m *model) batchesAfter(dead ...string) (batches []core.Rebuild) {
	m.elect()
	m.run(0)
	for _, name := range dead {
		m.nodes[topology.NodeIDOf(name)].Answered = false
	}
	m.delayed["rebuild"] = true
	m.run(11 * time.Second)
	for _, command := range m.pending {
		batches = append(batches, command.(core.Rebuild))
	}
	return batches
}

func TestWhenAHelperIsSpared(t *testing.T) {
	for name, c := range map[string]struct {
		volumes int
		dead    []string
		weak    string
		want    bool
	}{
		"a lone death regenerates":             {1, []string{"a1"}, "", false},
		"but not from a weak disk":             {1, []string{"a1"}, "a5", true},
		"nor in a burst, where none lacks two": {2, []string{"a1", "a13"}, "", true},
	} {
		m := seeking(20, c.volumes)
		if c.weak != "" {
			m.nodes[topology.NodeIDOf(c.weak)].Rate = 100e6
		}
		batches := m.batchesAfter(c.dead...)
		if len(batches) != 8*c.volumes {
			t.Errorf("%s: there are %d batches", name, len(batches))
		}
		for _, q := range batches {
			if spared := m.names(q.Volume, q.Spare); (len(spared) > 0) != c.want || c.weak != "" && !slices.Contains(spared, c.weak) {
				t.Errorf("%s: a batch spares %v", name, spared)
			}
		}
	}
}

func TestAHelperWithTwiceTheOthersQueueIsSpared(t *testing.T) {
	m := seeking(60, 4)
	m.tuning.DiskQueue = 128 * mib
	// The volumes have only the dead node and one helper in common.
	for id, v := range m.Volumes {
		for p := range code.Position(12) {
			was, is := v.Nodes[p], m.Cluster.Sites[0].Nodes[p].ID
			if p >= 2 {
				is = m.Cluster.Sites[0].Nodes[10*int(id)+int(p)].ID
			}
			stripes := m.nodes[was].slots[v.Slot(p)]
			delete(m.nodes[was].slots, v.Slot(p))
			v.Nodes[p], m.nodes[is].slots[v.Slot(p)] = is, stripes
		}
	}
	count := map[string]int{}
	for _, q := range m.batchesAfter("a1") {
		for _, name := range m.names(q.Volume, q.Spare) {
			count[name]++
		}
	}
	if len(count) != 1 || count["a2"] < 8 || count["a2"] > 24 {
		t.Errorf("of 32 batches, so many spare each helper: %v", count)
	}
}

func TestRepairGoesRoundAWeakDiskOnlyIfTheTimeIsWorthIt(t *testing.T) {
	weak := topology.NodeIDOf("a5")
	try := func(worth float64) (m *model, round int) {
		m = seeking(20, 1)
		m.nodes[weak].Rate, m.Cluster.HourWorth, m.tuning.DiskQueue, m.tuning.JobBatches = 100e6, worth, 64*mib, 8
		for _, q := range m.batchesAfter("a1", "a2") {
			if slices.Equal(m.names(q.Volume, q.Avoid), []string{"a5"}) {
				round++
			}
		}
		return m, round
	}
	m, round := try(0)
	d, view := m.core.Detour(), m.core.View()
	// Its 64 MiB take 0.67 s, and twelve times that take the 18 disks 0.23 s.
	if round > 0 || d.Taken || d.Node != weak || d.Seconds < 0.43 || d.Seconds > 0.45 || d.Price <= 0 {
		t.Fatalf("by default %d batches go round, and the detour is %+v", round, d)
	}
	if view.Bottleneck != weak || len(view.Nodes)-len(view.Down()) != 1 || view.Nodes[weak] != (health.Node{Weak: true}) {
		t.Errorf("the gateways are told %+v", view)
	}
	perHour := d.Price / d.Seconds * 3600
	if _, round := try(0.99 * perHour); round > 0 {
		t.Errorf("%d batches go round at too high a price", round)
	}
	if _, round := try(1.01 * perHour); round != 4 {
		t.Errorf("%d batches go round, want the half that would overfill the disk's queue", round)
	}
}

func TestAJobThatHasAPlaceBeginsThoughItsDisksAreBusy(t *testing.T) {
	m := seeking(20, 3)
	m.tuning.DiskQueue = mib
	begun := make(map[volume.ID]int)
	for _, q := range m.batchesAfter("a5") {
		begun[q.Volume.ID]++
	}
	if !maps.Equal(begun, map[volume.ID]int{1: 1, 2: 1, 3: 1}) {
		t.Errorf("the volumes have so many batches under way: %v", begun)
	}
}
