package report

import (
	"strings"
	"testing"
)

func TestThoseThatLagOrWaitAreNamed(t *testing.T) {
	s := Status{Healthy: true, Sites: []Site{
		{Name: "a", Running: []Running{{Runs{Topology: 3}, 9, nil}, {Runs{Topology: 2}, 1, []string{"old"}}, {Runs{}, 1, []string{"dead"}}}},
		{Name: "b", Running: []Running{{Runs{Topology: 3, Restart: "cache"}, 1, []string{"gw"}}}},
		{Name: "c", Running: []Running{{Runs{Topology: 1}, 10, nil}}},
	}}
	s.JudgeRunning(2)
	if !s.Healthy || s.Topology != 3 || len(s.Problems) != 2 ||
		!strings.HasSuffix(s.Problems[0].Text, "cache waits for a restart of gw.") || !strings.HasSuffix(s.Problems[1].Text, "run by old, all of site c.") {
		t.Errorf("version %d, with %+v", s.Topology, s.Problems)
	}
}
