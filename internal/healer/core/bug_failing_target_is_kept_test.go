package core_test

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
)

// The target answers its polls and fails everything else, so it is never absent, slow or dead. Two other nodes are idle and empty.
func TestATargetThatKeepsFailingIsReplaced(t *testing.T) {
	bug.Known(t, "failing_target_is_kept")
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
	bug.Known(t, "failing_target_is_kept")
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
