package maintenance_test

import (
	"bytes"
	"testing"

	"github.com/regrow-archive/regrow/deploy"
	"github.com/regrow-archive/regrow/internal/cluster/maintenance"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
)

// One of mesa's healers shares a machine with rack1, and the other is dead. Without the rack, mesa has no healer and so
// counts as out. Beside a dead node elsewhere that must be refused, as it is when both healers are in the rack.
func TestAHealerThatIsDownCannotStandInForOneThatStops(t *testing.T) {
	bug.Known(t, "maintenance_dead_standby")
	_, volumes := example(t)
	c, err := topology.Parse("cluster.yaml", bytes.ReplaceAll(deploy.ClusterFile, []byte("10.2.0.{21..22}:"), []byte("10.2.{1..2}.1:")))
	if err != nil {
		t.Fatal(err)
	}
	mesa := c.Site("mesa")
	part, err := c.Part("mesa/rack1")
	if err != nil || !part.Takes(mesa.Healers[0]) || part.Takes(mesa.Healers[1]) {
		t.Fatalf("the rack does not have just the first healer, or %v", err)
	}
	s := status(c, map[string]string{"delta-node001": "dead"})
	site := &s.Sites[mesa.ID]
	site.Healer, site.Running = mesa.Healers[0].Name, []report.Running{{Runs: report.Runs{Topology: 1}}}
	if v := maintenance.Check(c, volumes, s, nil, part); !v.Safe {
		t.Fatalf("with both healers running: %v", v.Refusals)
	}
	site.Running = append(site.Running, report.Running{Count: 1, Names: []string{mesa.Healers[1].Name}}) // it has not checked in
	if v := maintenance.Check(c, volumes, s, nil, part); v.Safe {
		t.Errorf("the site's only running healer may stop: margin %d, writes on %d sites", v.Margin, v.WriteSites)
	}
}
