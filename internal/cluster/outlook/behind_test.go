package outlook

import (
	"testing"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

// The latest topology may give it an address that it cannot have reported yet.
func TestAProcessThatHasNotHeardOfTheLastChangeIsNotCountedOn(t *testing.T) {
	site := func(id topology.SiteID, name string) *topology.Site {
		return &topology.Site{ID: id, Name: name, Nodes: []*topology.Process{{Name: name + "1", Site: id}, {Name: name + "2", Site: id}}}
	}
	c := (&topology.Cluster{Sites: []*topology.Site{site(0, "a"), site(1, "b")}}).Index()
	c.Edition.Version = 2
	old, latest := report.Runs{Topology: 1}, report.Runs{Topology: 2}
	o := New(Facts{Cluster: c, Status: &report.Status{Sites: []report.Site{
		{Name: "a", Running: []report.Running{{Runs: latest}, {Runs: old, Names: []string{"a1"}}}},
		{Name: "b", Running: []report.Running{{Runs: latest, Names: []string{"b2"}}, {Runs: old}}}, // its healer lags too
	}}})
	for name, want := range map[string]bool{"a1": false, "a2": true, "b1": false, "b2": true} {
		if o.Stays(name) != want {
			t.Errorf("%s stays: %v", name, !want)
		}
	}
}
