package test

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/labtest"
)

// Any change was applied from another machine, so this operator's pki folder is one version behind. With a site in
// maintenance already, no further node can be spared, whichever folder the command starts from.
func TestMaintenanceFromAnOldPKIFolderStillRefuses(t *testing.T) {
	bug.Known(t, "maintenance_stale_topology")
	labtest.Simulate(t, "--nodes-per-site 6 --racks-per-site 1 --fragments-per-site 4 --profile mbr --dead-after 1h", func(t *testing.T, c *labtest.Cluster) {
		c.Fill(10e6, labtest.Mixed)
		openOld := copyOperatorsFolder(t, c)
		c.Lab("add-node", "c")
		c.Await("all run the new topology", allRun(2))
		c.Healed()
		c.Run("maintenance", "a", "--for", "1h")

		const rack = "b/b-rack1" // all of its site's nodes
		if _, err := c.Try("maintenance", rack, "--for", "1h"); err == nil {
			t.Fatal("from the current folder, it is allowed")
		}
		if v, err := openOld().Maintain(t.Context(), rack, time.Hour); err == nil && v.Safe {
			t.Errorf("from the older folder, two sites' nodes may be stopped at once: margin %d, writes on %d sites, nodes %v", v.Margin, v.WriteSites, v.Nodes)
		}
	})
}
