package test

import (
	"strings"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/labtest"
)

// A rack is stopped for maintenance, and gets a new name meanwhile. Either that is refused, or its nodes stay in maintenance.
func TestRenamingARackDoesNotEndItsMaintenance(t *testing.T) {
	bug.Known(t, "apply_rack_in_maintenance")
	labtest.Simulate(t, "--nodes-per-site 6 --racks-per-site 3 --fragments-per-site 4 --profile mbr", func(t *testing.T, c *labtest.Cluster) {
		c.Fill(10e6, labtest.Mixed)
		c.Run("maintenance", "a/a-rack1", "--for", "4h")
		c.Lab("kill", c.Rack("a", 0)...)
		time.Sleep(30 * time.Second)
		if s := c.Status(); s.Repair.RebuiltBytes > 0 {
			t.Fatalf("%d bytes were rebuilt in maintenance", s.Repair.RebuiltBytes)
		}
		_ = applyToSimulated(t, c, func(text string) string { return strings.Replace(text, `"a-rack1"`, `"a-row1"`, 1) })
		time.Sleep(30 * time.Second)
		if s := c.Status(); s.Repair.RebuiltBytes > 0 || len(s.Maintenance) == 0 {
			t.Errorf("with almost four hours to go, the windows are %v, and %d bytes have been rebuilt", s.Maintenance, s.Repair.RebuiltBytes)
		}
	})
}
