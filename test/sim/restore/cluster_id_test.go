package restore_test

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// Healers that start without a map know no id, and go on handing the catalog's tokens to the nodes.
func TestTheClusterKeepsItsIDThroughALostMap(t *testing.T) {
	labtest.Simulate(t, "--nodes-per-site 6 --racks-per-site 6 --fragments-per-site 4 --profile mbr --gateways-per-site 1", func(t *testing.T, c *labtest.Cluster) {
		c.Fill(2e6, load.Sizes{Large: 1e6})
		time.Sleep(20 * time.Second)
		was, backup := c.Map().Cluster(), filepath.Join(t.TempDir(), "backup")
		c.Run("backup", backup)
		var members []string
		for _, p := range c.Processes("meta", "") {
			if strings.HasPrefix(p.Name, "map") {
				members = append(members, p.Name)
			}
		}
		servers := labtest.Names(slices.Concat(c.Processes("gateway", ""), c.Processes("healer", "")))
		c.Lab("destroy", members...)
		c.Lab("kill", servers...)
		c.Lab("start", slices.Concat(members, servers)...)
		time.Sleep(2 * time.Minute)
		fixture.RestoreMetadata(c, backup)
		if now := c.Map().Cluster(); now != was || was == 0 {
			t.Errorf("the id was %x, and is %x", was, now)
		}
	})
}
