package status_test

import (
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/regrow-archive/regrow/internal/ops/explain"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestExplainForetellsARepair(t *testing.T) {
	c := labtest.Start(t, "--profile", "mbr")
	o := load.Object{Key: "2027/tile", Size: 10e6}
	c.Must(c.Clients[0].Put(t.Context(), o))
	path, tolerance := labtest.Bucket+"/"+o.Key, c.Healed().ToleratedFailures
	ask := func() explain.Volume {
		var e explain.Object
		c.Must(json.Unmarshal(c.Run("explain", path, "--json"), &e))
		return e.Volumes[0]
	}
	whole := ask()
	// Repair's totals count all that a lost node held, and the write has also left a segment on some.
	var at int
	c.Eventually("a node that holds nothing else", func() error {
		held := c.Stripes()
		if at = slices.IndexFunc(whole.Fragments, func(f explain.Fragment) bool { return held[f.Node] == 1 }); at < 0 {
			return fmt.Errorf("they hold %v", held)
		}
		return nil
	})
	victim := whole.Fragments[at]
	if whole.Missing != 0 || whole.Margin != tolerance {
		t.Errorf("%d missing and a margin of %d, want 0 and %d", whole.Missing, whole.Margin, tolerance)
	}

	fixture.SetBudget(c, fixture.Standstill)
	c.Lab("destroy", victim.Node)
	c.AwaitState("dead", victim.Node)
	hurt := ask()
	if hurt.Missing != 1 || hurt.Margin != tolerance-1 || !hurt.Fragments[at].Missing {
		t.Errorf("%d missing and a margin of %d, with %+v", hurt.Missing, hurt.Margin, hurt.Fragments[at])
	}
	for _, f := range hurt.Fragments {
		if slices.ContainsFunc(f.Repair.From, func(s explain.Source) bool { return slices.Contains(s.Helpers, victim.Node) }) {
			t.Errorf("the plan for position %d asks a dead node", f.Position)
		}
	}
	table := string(c.Run("explain", path))
	if t.Log("\n" + table); !strings.Contains(table, victim.Node+"  dead") {
		t.Error("the table does not show the dead node")
	}

	fixture.SetBudget(c, fixture.Plenty)
	done, plan := c.Healed().Repair, victim.Repair
	if rebuilt := done.RebuiltBytes - done.RebuiltLogBytes; rebuilt != whole.FragmentBytes { // a status may have stored a segment there since
		t.Errorf("%d bytes were rebuilt, and %d foretold", rebuilt, whole.FragmentBytes)
	}
	off := func(got, want float64) float64 { return math.Abs(got/want - 1) }
	fixture.AtMost(t, "the error in cross-site bytes", off(float64(plan.CrossSiteBytes), float64(done.CrossSiteBytes)), 0.02)
	fixture.AtMost(t, "the error in dollars", off(plan.Dollars, 0.02*float64(done.CrossSiteBytes)/1e9), 0.02)
	if healed := ask(); healed.Missing != 0 || healed.Fragments[at].Node == victim.Node {
		t.Errorf("after the repair, %d are missing, with %+v", healed.Missing, healed.Fragments[at])
	}
	if _, err := c.Try("explain", path+"-absent"); err == nil || !strings.Contains(err.Error(), "has no key") {
		t.Errorf("an absent key gives %v", err)
	}
}
