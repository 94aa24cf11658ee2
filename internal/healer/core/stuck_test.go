package core_test

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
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
