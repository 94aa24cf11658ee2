package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/healer/core"
)

func (m *model) node(name string) *modelNode { return m.nodes[topology.NodeIDOf(name)] }

// working is a site of disks that seek and have all been at work. Its volume has lost a pair, and has spares on a19 and a20.
func working(t *testing.T) *model {
	m := seeking(20, 1)
	m.tuning.RunBytes = 2 * mib
	for _, n := range m.nodes {
		n.sweeps = 100 * mib
	}
	m.do(t, "spares", []string{"a19", "a20"})
	m.batchesAfter("a1", "a2")
	return m
}

// nextBatch answers the oldest batch after so long, and gives the one that takes its place.
func (m *model) nextBatch(t *testing.T, after time.Duration) core.Rebuild {
	m.run(after)
	m.do(t, "answer", []string{"1"})
	return m.pending[len(m.pending)-1].(core.Rebuild)
}

func TestASlowHelperIsSparedOnlyIfItDoesNotKeepPace(t *testing.T) {
	for sweeps, want := range map[int64][]string{40 * mib: {"a7", "a8"}, 0: {"a3", "a4"}} {
		m := working(t)
		m.do(t, "slow", []string{"a3", "a4"})
		m.do(t, "lag", []string{"a7", "a8"})
		m.node("a3").sweeps, m.node("a4").sweeps = sweeps, sweeps
		if q := m.nextBatch(t, 15*time.Second); !slices.Equal(m.names(q.Volume, q.Spare), want) {
			t.Errorf("if the slow ones sweep %d bytes a second, a batch spares %v, want %v", sweeps, m.names(q.Volume, q.Spare), want)
		}
	}
}

func TestASlowTargetIsKeptIfItKeepsPace(t *testing.T) {
	for sweeps, kept := range map[int64]bool{40 * mib: true, 0: false} {
		m := working(t)
		target := m.pending[0].(core.Rebuild).Wanted[0]
		m.nodes[target.Node].Took, m.nodes[target.Node].sweeps = time.Second, sweeps
		if q := m.nextBatch(t, 20*time.Second); (q.Wanted[0] == target) != kept {
			t.Errorf("if %s sweeps %d bytes a second, the slot goes to %s", m.name(target.Node), sweeps, m.name(q.Wanted[0].Node))
		}
	}
}

func TestTheSpareWithLeastToDoStandsIn(t *testing.T) {
	for busy, want := range map[string]int{"a19": 1, "a20": 0} {
		m := working(t)
		m.do(t, "lag", []string{"a7", busy})
		if q := m.nextBatch(t, time.Second); q.SparesRead != code.SpareSet(0).With(want) || !slices.Equal(m.names(q.Volume, q.Spare), []string{"a7"}) {
			t.Errorf("with %s behind, a batch reads spares %b in place of %v", busy, q.SparesRead, m.names(q.Volume, q.Spare))
		}
	}
}

// Volume 1 is on a1 to a12, and volume 6 on a6 to a17.
func TestTheJobWhoseDisksHaveLeastToDoGoesFirst(t *testing.T) {
	for want, behind := range map[volume.ID][]string{1: {"a13", "a14", "a15", "a16", "a17"}, 6: {"a1", "a2", "a3", "a4", "a5"}} {
		m := seeking(60, 6)
		for id := volume.ID(2); id < 6; id++ {
			delete(m.Volumes, id)
		}
		m.tuning.RunBytes, m.tuning.DiskQueue, m.tuning.JobBatches = mib, 12*mib, 64
		m.do(t, "lag", []string{"a6", "a7", "a10"}) // so that each answer makes room for one batch, of either
		m.batchesAfter("a8", "a9")
		m.do(t, "answer", []string{"7"}) // the first to begin had taken all the room
		m.do(t, "lag", behind)
		for range 2 {
			if q := m.nextBatch(t, time.Second); q.Volume.ID != want {
				t.Errorf("with %v behind, the next batch is of volume %d", behind, q.Volume.ID)
			}
		}
	}
}

// Each job's first batch waits for no disk.
func TestADiskThatHasDoneItsPartGetsMoreUpToABound(t *testing.T) {
	for owed, want := range map[int64]int{1 << 40: 8 + 3, 0: 16} {
		m := seeking(40, 4)
		m.tuning.RunBytes, m.tuning.DiskQueue = mib, 8*mib
		for _, n := range m.nodes {
			n.owed = owed
		}
		if got := len(m.batchesAfter("a5", "a6")); got != want {
			t.Errorf("if nodes say that they owe %d bytes, %d batches are under way, want %d", owed, got, want)
		}
	}
}
