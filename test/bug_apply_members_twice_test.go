package test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/labtest"
)

// Two members are replaced, and the new ones are not started yet. The three that are left are all that the group has,
// so a second change may take none of them, also while the gateways have yet to be restarted.
func TestApplyCountsNoMemberThatWasNeverStarted(t *testing.T) {
	bug.Known(t, "apply_members_twice")
	c := labtest.Start(t, append(strings.Fields(smallAndSlowToFree), "--node-memory", "512MB")...)
	kept := putSmall(t, c, "kept", 5)[0]
	replace := func(members ...string) error {
		path := filepath.Join(c.Dir, "cluster.yaml")
		text := string(c.Run("topology"))
		for _, name := range members {
			text = strings.Replace(text, `name: "`+name+`"`, `name: "new-`+name+`"`, 1)
		}
		c.Must(os.WriteFile(path, []byte(text), 0o600))
		_, err := c.Try("apply", path, "--yes")
		return err
	}
	down := func(n int) func(*report.Status) bool {
		return func(s *report.Status) bool {
			return slices.ContainsFunc(s.Metadata, func(g report.Group) bool { return g.Name == "catalog1" && len(g.Down) >= n })
		}
	}
	if replace("catalog1-1", "catalog1-2", "catalog1-3") == nil {
		t.Fatal("three of five were replaced at once")
	}
	c.Must(replace("catalog1-1", "catalog1-2"))
	c.Await("the two have ended", down(2))
	if replace("catalog1-3") == nil {
		c.Await("the third has ended", down(3))
		t.Errorf("a third member was taken, and a read now gives %v", c.Clients[0].Get(t.Context(), kept))
	}
}
