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
