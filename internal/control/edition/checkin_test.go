package edition

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
)

func TestANodeCannotRaiseTheTopologysVersionInTheStatus(t *testing.T) {
	held := open(found(t), "")
	d := NewDesk(held)
	d.heard[held.Cluster().Sites[0].Nodes[0].Name] = &visit{Runs: report.Runs{Topology: 1 << 62}, at: time.Now()}
	s := report.Status{Sites: []report.Site{{Running: d.Running(0)}}}
	if s.JudgeRunning(1); s.Topology != 1 {
		t.Errorf("the status has version %d, and the problems %v", s.Topology, s.Problems)
	}
}
