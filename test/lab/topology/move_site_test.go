package topology_test

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestALabGainsASiteAndRetiresItsFirst(t *testing.T) {
	c := labtest.Start(t, strings.Fields(fixture.SmallSites+" --rtt 0")...)
	c.Fill(6e6, labtest.Mixed)
	traffic := c.Load(c.At("b", "c"))
	crash := func(names ...string) {
		c.Lab("kill", names...)
		c.Lab("start", names...)
	}
	c.AddSite("e")
	crash("e-node001", "b-gateway1")
	c.Eventually("the drain begins", func() error { _, err := c.Try("drain", "a", "--no-wait"); return err })
	crash("e-healer1", "e-healer2", "a-gateway1", "a-node002", "ledger-2", "map-3")

	var drained struct{ State string }
	c.Must(json.Unmarshal(c.Run("drain", "a", "--json"), &drained))
	if left := c.Processes("", "a"); drained.State != "retired" || len(left) > 0 {
		t.Fatalf("the site is %s, and has %v", drained.State, labtest.Names(left))
	}
	traffic.Stop()

	c.Lab("down")
	c.Lab("up")
	c.Reconnect()
	c.Await("every member is up", func(s *report.Status) bool {
		return len(s.Metadata) > 0 && !slices.ContainsFunc(s.Metadata, func(g report.Group) bool { return g.MembersUp < g.Members })
	})
	c.VerifyAtTolerance("e")
}
