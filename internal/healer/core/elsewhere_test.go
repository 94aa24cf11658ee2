package core_test

import (
	"strings"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/healer/core"
)

var siteB = []string{"b1", "b2", "b3", "b4"}

func TestNodesThatCatchUpElsewhereCountAgainstTheMarginAndMakeNothingUrgent(t *testing.T) {
	m := started("mbr", 4, 6)
	m.do(t, "pause", nil)
	m.do(t, "kill", []string{"a1"})
	m.run(time.Minute)
	whole := m.core.Queue()[0].Margin

	// Site b has finished with this volume, and its nodes are catching up on others.
	m.do(t, "far-emptied", siteB)
	m.Volumes[1], _ = m.Volumes[1].Swap(1, m.Volumes[1].Epoch, volume.Findings{})
	m.publish()
	if m.run(time.Minute); !m.hasSlot("a1") || m.core.Queue()[0].Margin != whole {
		t.Fatalf("another volume's losses count:\n%s", &m.out)
	}

	m.do(t, "far-emptied", siteB)
	if m.run(time.Second); m.hasSlot("a1") || strings.Contains(m.out.String(), "urgent") {
		t.Fatalf("want a repair that ignores the pause, and does without no helper:\n%s", &m.out)
	}
}

func TestASiteThatHasLongHadNoHealerCountsAgainstTheMargin(t *testing.T) {
	m := started("mbr", 4, 6)
	m.do(t, "pause", nil)
	m.do(t, "kill", []string{"a1"})
	m.run(time.Minute)
	m.do(t, "unled", nil)
	if m.run(9 * time.Second); !m.hasSlot("a1") {
		t.Fatalf("a change of leader elsewhere ended the pause:\n%s", &m.out)
	}
	if m.run(2 * time.Second); m.hasSlot("a1") {
		t.Fatalf("the pause holds, at a margin of %d", m.core.Queue()[0].Margin)
	}
}

func TestEmptyDisksElsewhereOverruleMaintenanceAndARestartDoesNot(t *testing.T) {
	m := started("mbr", 4, 6)
	m.do(t, "maintenance", []string{"a1"})
	m.do(t, "kill", []string{"a1"})
	m.run(time.Minute)
	m.do(t, "far-emptied", siteB)
	if m.run(9 * time.Second); !m.hasSlot("a1") {
		t.Fatalf("a restart elsewhere rebuilt a node in maintenance:\n%s", &m.out)
	}
	if m.run(2 * time.Second); m.hasSlot("a1") {
		t.Fatalf("a node in maintenance is waited for at a margin of 1:\n%s", &m.out)
	}
}

func TestOneNarrowLinkIsNotBookedLikeTheOthers(t *testing.T) {
	for budget, want := range map[int64]int{0: 4, 1000: 1} {
		m := started("mbr", 4, 6)
		m.tuning.BatchStripes, m.LinkBudget, m.Narrow = 1, 1<<30, map[topology.SiteID]int64{1: budget}
		m.elect()
		m.do(t, "delay", []string{"rebuild"})
		m.do(t, "kill", []string{"a1"})
		if m.run(time.Minute); len(m.pending) != want {
			t.Errorf("with %d bytes a second on one link, %d batches are under way, want %d", budget, len(m.pending), want)
		}
	}
}

// A node is back on an old disk, which lacks two stripes, while site b is in maintenance.
func TestAnUncommittedStripeWaitsForHelpersOnlyIfNoOtherWaitsForIt(t *testing.T) {
	for uncommitted, want := range map[byte]int{1: 4, 4: 3} {
		m := started("mbr", 4, 6)
		m.page, m.uncommitted = 2, map[stripe.ID]core.Elsewhere{id(uncommitted): {Asked: true}}
		m.do(t, "maintenance", siteB)
		m.do(t, "far-absent", siteB)
		m.do(t, "far-dead", []string{"c1"})
		m.do(t, "lose", []string{"a1", "1"})
		m.do(t, "lose", []string{"a1", "4"})
		m.do(t, "start", []string{"a1"})
		m.run(5 * time.Second)
		if has := m.nodes[topology.NodeIDOf("a1")].slots[m.Volumes[1].Slot(0)]; len(has) != want || !has[1] {
			t.Errorf("with stripe %d uncommitted, the node has %v:\n%s", uncommitted, has, &m.out)
		}
	}
}

// Site a rebuilds a node while b1 fills every page by itself. Before the third page, as many other nodes may go as can be spared.
func TestANodeThatFillsPagesByItselfIsLeftOutOnlyWhileOthersSuffice(t *testing.T) {
	for _, othersGo := range []bool{false, true} {
		m := started("mbr", 4, 6)
		m.tuning.IdlePages, m.page, m.lone = 2, 1, code.SetOf(4)
		m.elect()
		m.do(t, "delay", []string{"list"})
		m.do(t, "kill", []string{"a1"})
		m.run(time.Minute)
		var asked []bool
		for ; len(m.pending) > 0; m.run(0) {
			asked = append(asked, m.pending[0].(core.List).Unasked.Empty())
			if v, gone := m.Volumes[1], code.SetOf(0); othersGo && len(asked) == 3 {
				for p := code.Position(len(v.Nodes) - 1); v.Code().Decodable(gone.With(4)); p-- {
					gone, m.nodes[v.Nodes[p]].Answered = gone.With(p), false
				}
			}
			m.answer(0, nil)
		}
		if m.hasSlot("a1") || !asked[1] || asked[2] || asked[3] != othersGo || asked[len(asked)-1] != othersGo {
			t.Errorf("if others go is %t, b1 is asked for the pages %v:\n%s", othersGo, asked, &m.out)
		}
	}
}

func TestTheLastHolderOfStripesInUseIsNotGivenUpForFillingPages(t *testing.T) {
	m := started("mbr", 4, 6)
	m.tuning.IdlePages, m.tuning.Postponements, m.page, m.lone, m.Cluster.Timing.DeadAfter = 1, 1, 1, code.SetOf(0), 0
	m.elect()
	m.do(t, "start", []string{"a1"})
	if m.run(time.Minute); !m.hasSlot("a1") || len(m.core.Queue()) > 0 || strings.Contains(m.out.String(), "keeps failing") {
		t.Errorf("want the slot verified where it is:\n%s", &m.out)
	}
}

// a2 starts on an empty disk, and is listed before a poll has shown that. What it lacks must not pass for a torn write.
func TestAHolderThatHasRestartedSinceItsLastPollIsNotSound(t *testing.T) {
	m := started("mbr", 4, 6)
	m.do(t, "delay", []string{"list", "sift"})
	m.do(t, "kill", []string{"a1"})
	m.run(time.Minute)
	m.do(t, "new-disk", []string{"a2"})
	m.answer(0, nil)
	if sound := m.pending[0].(core.Sift).Sound; sound != code.SetOf(2, 3) {
		t.Errorf("positions %v count as sound", sound)
	}
}

func TestAMoveElsewhereVoidsARepairOnlyIfItNeedsThatSitesLists(t *testing.T) {
	for _, needed := range []bool{false, true} {
		m := started("mbr", 4, 6)
		m.Volumes[1] = m.Volumes[1].ByShare()
		m.publish()
		m.do(t, "delay", []string{"list", "rebuild"})
		m.do(t, "kill", []string{"a1"})
		m.run(time.Minute)
		v := m.Volumes[1]
		for gone, p := v.Positions(1).With(0), code.Position(len(v.Nodes)-1); needed && v.Code().Decodable(gone); p-- {
			gone, m.nodes[v.Nodes[p]].Answered = gone.With(p), false
		}
		m.answer(0, nil)
		m.replaceFar(true)
		if m.run(time.Second); strings.Contains(m.out.String(), core.VolumeChanged.String()) != needed {
			t.Errorf("if site b is needed is %t:\n%s", needed, &m.out)
		}
	}
}
