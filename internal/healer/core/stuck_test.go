package core_test

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/healer/core"
)

// started gives a model of one volume, whose leader has polled every node.
func started(profile string, perSite, nodes int) *model {
	m := newModel(code.Shape{Profile: profile, Sites: 4, PerSite: perSite}, nodes, 1, 4)
	m.elect()
	m.run(0)
	return m
}

func (m *model) hasSlot(name string) bool {
	return !m.Volumes[1].Where(func(id topology.NodeID) bool { return id == topology.NodeIDOf(name) }).Empty()
}

// Only its own healer records a node's death.
func TestNoRepairWaitsForEverForAHelperInASiteWithoutAHealer(t *testing.T) {
	m := started("mbr", 4, 6)
	m.do(t, "far-absent", []string{"b1"})
	m.do(t, "kill", []string{"a1"})
	if m.run(time.Minute); !m.hasSlot("a1") {
		t.Fatalf("repair did not wait for a helper whose healer calls it absent:\n%s", &m.out)
	}
	m.do(t, "unled", nil)
	if m.run(9 * time.Second); !m.hasSlot("a1") {
		t.Fatalf("repair did not wait for a new leader:\n%s", &m.out)
	}
	if m.run(time.Minute); m.hasSlot("a1") {
		t.Fatalf("the job says: %s", m.core.Queue()[0].Waits)
	}
}

func TestRepairWaitsForAHelperThatIsBrieflyAwayInASiteWithoutAHealer(t *testing.T) {
	m := started("mbr", 4, 6)
	m.do(t, "unled", nil)
	m.run(time.Minute)
	m.do(t, "kill", []string{"a1"})
	deadAfter := m.Cluster.Timing.DeadAfter
	m.run(deadAfter / 2)
	m.do(t, "far-absent", []string{"b1"})
	if m.run(deadAfter - time.Second); !m.hasSlot("a1") {
		t.Fatalf("repair did without a helper that has not been away for dead_after:\n%s", &m.out)
	}
	m.do(t, "far-absent", nil)
	if m.run(2 * time.Second); m.hasSlot("a1") {
		t.Fatalf("the helper is back, and the job says: %s", m.core.Queue()[0].Waits)
	}
}

func TestNoRepairWaitsForEverForAHelperThatComesAndGoesInASiteWithoutAHealer(t *testing.T) {
	m := started("mbr", 4, 6)
	m.do(t, "pause", nil)
	m.do(t, "unled", nil)
	m.do(t, "kill", []string{"a1"})
	for range 10 {
		m.do(t, "far-absent", nil)
		m.run(time.Second)
		m.do(t, "far-absent", []string{"b1"})
		m.run(6 * time.Second)
	}
	m.do(t, "resume", nil)
	if m.run(time.Second); m.hasSlot("a1") {
		t.Fatalf("the job says: %s", m.core.Queue()[0].Waits)
	}
}

// The site has one node to spare, and a drain has it already.
func TestALostSlotTakesTheLastSpareNodeFromADrain(t *testing.T) {
	m := started("mbr", 4, 5)
	m.do(t, "pause", nil)
	m.do(t, "drain", []string{"a1"})
	m.run(time.Second)
	m.do(t, "kill", []string{"a2"})
	m.run(time.Minute)
	m.do(t, "resume", nil)
	if m.run(time.Minute); m.hasSlot("a2") {
		t.Fatalf("the dead node still has its slot:\n%s", &m.out)
	}
}

// With a site out, a node that gives no list is one too many to do without, although it answers its polls.
func TestADrainGivesWayToARepairThatCannotList(t *testing.T) {
	m := started("mbr", 4, 7)
	m.do(t, "cut", []string{"d"})
	m.do(t, "deafen", []string{"a3"})
	m.do(t, "kill", []string{"a1"})
	m.run(9 * time.Second)
	m.do(t, "drain", []string{"a2"})
	if m.run(time.Minute); m.hasSlot("a1") {
		t.Fatalf("the dead node still has its slot:\n%s", &m.out)
	}
}

func TestAGapIsTriedAgainWhileADeadNodeHasNoReplacement(t *testing.T) {
	m := started("mbr", 4, 5)
	m.do(t, "unreadable", []string{"2"})
	m.do(t, "kill", []string{"a1"})
	m.run(15 * time.Second)
	m.do(t, "kill", []string{"a2"})
	if m.run(time.Minute); m.Volumes[1].Lost() != 1 {
		t.Fatalf("no gap was recorded:\n%s", &m.out)
	}
	m.do(t, "readable", []string{"2"})
	if m.run(time.Minute); m.Volumes[1].Lost() > 0 {
		t.Fatalf("the stripe is not rebuilt:\n%s", &m.out)
	}
}

// A stripe in a gap had too few fragments left. Once just enough are back it is the most endangered data there is,
// and the status gives it a margin of -1. So its repair is no low-priority job, and no pause may hold it back.
func TestAStripeInAGapIsRebuiltAlthoughRepairIsPaused(t *testing.T) {
	for name, paused := range map[string]bool{"not paused": false, "paused": true} {
		t.Run(name, func(t *testing.T) {
			m := newModel(code.Shape{Profile: "mbr", Sites: 4, PerSite: 3}, 5, 1, 4)
			m.elect()
			m.do(t, "unreadable", []string{"2"})
			m.do(t, "kill", []string{"a1"})
			m.run(25 * time.Second)
			if m.Volumes[1].Lost() != 1 {
				t.Fatalf("no gap was recorded:\n%s", &m.out)
			}
			if paused {
				m.do(t, "pause", nil)
			}
			m.do(t, "readable", []string{"2"})
			m.run(10 * time.Minute)
			if m.Volumes[1].Lost() > 0 {
				job := m.core.Queue()[0]
				t.Fatalf("after ten minutes the stripe is not rebuilt; its job has margin %d, and chore is %t", job.Margin, job.Order.LowPriority)
			}
		})
	}
}

// The target answers its polls and fails everything else, so it is never absent, slow or dead. Two other nodes are idle and empty.
func TestATargetThatKeepsFailingIsReplaced(t *testing.T) {
	m := newModel(code.Shape{Profile: "mbr", Sites: 4, PerSite: 3}, 6, 1, 4)
	m.elect()
	m.run(0)
	m.do(t, "deafen", []string{"a4"})
	m.do(t, "kill", []string{"a1"})
	m.run(time.Hour)
	if m.Volumes[1].Nodes[0] == topology.NodeIDOf("a1") {
		t.Fatalf("after an hour the dead node still has its slot, and the job says: %s", m.core.Queue()[0].Waits)
	}
}

// A helper that seems well and keeps failing is done without after eight attempts. A node of another site that is stopped for
// maintenance, and that the plan does not use, is no reason to go on trying.
func TestAFailingHelperIsDoneWithoutWhileAnotherNodeIsInMaintenance(t *testing.T) {
	for name, stopped := range map[string][]string{"nothing else": nil, "a far node in maintenance": {"b1"}} {
		t.Run(name, func(t *testing.T) {
			m := newModel(code.Shape{Profile: "local", Sites: 4, PerSite: 4}, 8, 1, 4)
			m.elect()
			m.run(0)
			m.do(t, "maintenance", stopped)
			m.do(t, "far-absent", stopped)
			m.do(t, "postpone", nil)
			m.do(t, "kill", []string{"a1", "a2"})
			m.run(time.Hour)
			if m.Volumes[1].Nodes[0] == topology.NodeIDOf("a1") {
				t.Fatalf("after an hour the dead nodes still have their slots, and the job says: %s", m.core.Queue()[0].Waits)
			}
		})
	}
}

// Both spare nodes fail, and then the one that was given up first is mended.
func TestTargetsThatAllFailAreTriedInTurn(t *testing.T) {
	m := started("mbr", 4, 6)
	m.do(t, "deafen", []string{"a5", "a6"})
	m.do(t, "kill", []string{"a1"})
	m.run(time.Minute)
	for range 100 {
		if m.run(3 * time.Second); m.core.Queue()[0].Stuck == "" {
			t.Fatalf("the job is not called stuck: %+v", m.core.Queue()[0])
		}
	}
	for _, name := range []string{"a5", "a6"} {
		if m.Volumes[1].Destined(0)[0] != topology.NodeIDOf(name) {
			m.do(t, "hear", []string{name})
		}
	}
	if m.run(3 * time.Minute); m.hasSlot("a1") {
		t.Fatalf("the job says: %s", m.core.Queue()[0].Waits)
	}
}

func TestAHolderThatKeepsFailingHoldsUpNoOtherSlot(t *testing.T) {
	m := started("mbr", 4, 5)
	m.do(t, "deafen", []string{"a2"})
	m.do(t, "kill", []string{"a1"})
	m.run(9 * time.Second)
	m.do(t, "rot", []string{"a2", "1"})
	m.do(t, "fill", []string{"a5"}) // so that the dead node's slot is the first to ask for it
	m.run(2 * time.Second)
	m.do(t, "free", []string{"a5"})
	if m.run(5 * time.Minute); m.hasSlot("a1") {
		t.Fatalf("the job says: %s", m.core.Queue()[0].Waits)
	}
	m.do(t, "hear", []string{"a2"})
	if m.run(5 * time.Minute); !m.core.Missing(m.Volumes[1]).Empty() {
		t.Fatalf("the holder is not mended once it can be:\n%s", &m.out)
	}
}

func TestAHelperWorksForATargetThatReachesNone(t *testing.T) {
	m := started("mbr", 4, 5)
	m.nodes[topology.NodeIDOf("a5")].isolated = true
	m.do(t, "kill", []string{"a1"})
	if m.run(5 * time.Minute); m.hasSlot("a1") {
		t.Fatalf("the job says: %s", m.core.Queue()[0].Waits)
	}
}

// Stripe 2 fails since its helpers lack it, and stripe 3 since they are silent. Either may be of a write that has yet to commit.
func TestAStripeIsNotBuriedAtOnceForSilentHelpers(t *testing.T) {
	m := started("mbr", 4, 6)
	for _, line := range [][]string{{"unreadable", "2"}, {"unreached", "3"}, {"kill", "a1"}, {"delay", "settle"}} {
		m.do(t, line[0], line[1:])
	}
	m.run(10 * time.Second)
	for attempt := range m.tuning.Postponements + 1 {
		q := m.pending[0].(core.Settle)
		if spared := len(q.Spared) == 1 && q.Spared[0].ID == id(3); spared != (attempt < m.tuning.Postponements) {
			t.Fatalf("at attempt %d, %v of %v are spared", attempt, q.Spared, q.Stripes)
		}
		m.answer(0, nil)
		m.run(6 * time.Second)
	}
}

func TestABatchIsGivenUpOnlyIfItsWorkerNoLongerHasIt(t *testing.T) {
	m := started("mbr", 4, 5)
	worker := m.nodes[topology.NodeIDOf("a5")]
	m.do(t, "delay", []string{"rebuild"})
	m.do(t, "kill", []string{"a1"})
	worker.batches = map[volume.ID]int{1: 1} // as while the links are slow
	if m.run(5 * time.Minute); len(m.cancelled) > 0 || len(m.pending) != 1 {
		t.Fatalf("its polls list the batch:\n%s", &m.out)
	}
	worker.batches = map[volume.ID]int{}
	if m.run(m.tuning.AnswerLost - time.Second); len(m.cancelled) > 0 {
		t.Fatalf("an answer was given no time:\n%s", &m.out)
	}
	if m.run(2 * time.Second); len(m.cancelled) != 1 || len(m.pending) != 1 {
		t.Fatalf("the batch was not sent again:\n%s", &m.out)
	}
}

// Of two spare nodes one fails everything, and two slots are lost.
func TestATargetThatCannotBeReplacedHoldsUpNoOtherSlot(t *testing.T) {
	m := started("mbr", 4, 6)
	m.do(t, "deafen", []string{"a5"})
	m.do(t, "kill", []string{"a1", "a2"})
	if m.run(5 * time.Minute); !m.hasSlot("a6") {
		t.Fatalf("the job says: %s", m.core.Queue()[0].Waits)
	}
}
