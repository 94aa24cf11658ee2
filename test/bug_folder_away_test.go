package test

import (
	"os"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/labtest"
)

// Two sites lose sight of their disks for a moment, and then have them back with every byte on them. Reads fail
// meanwhile, but nothing may be lost, whether the disks gave errors or their folders were not there.
func TestDisksThatAreOnlyAwayLoseNoObject(t *testing.T) {
	bug.Known(t, "folder_away")
	t.Parallel()
	for _, way := range []string{"errors", "no folder"} {
		t.Run(way, func(t *testing.T) {
			flags := "--nodes-per-site 6 --fragments-per-site 4 --gateways-per-site 1 --dead-after 10m --scrub-rate 0 --rtt 1ms --link 0"
			labtest.Simulate(t, flags, func(t *testing.T, c *labtest.Cluster) {
				c.Fill(12e6, labtest.Mixed)
				c.Healed()
				away := append(c.Processes("node", "a"), c.Processes("node", "b")...)
				c.Lab("restart", labtest.Names(away)...) // so that their indexes are saved, as after any 256 MiB
				c.Healed()
				c.Verify(c.Clients)

				for _, node := range away {
					if way == "errors" {
						c.Sim.Disk(node.Name).SetFailed(true)
					} else {
						c.Must(os.Rename(node.Dir, node.Dir+".away"))
					}
				}
				c.Clients.GetAll(t.Context(), c.Stored, labtest.Batch) // which may fail
				for _, node := range away {
					if way == "errors" {
						c.Sim.Disk(node.Name).SetFailed(false)
					} else {
						c.Must(os.Rename(node.Dir+".away", node.Dir))
					}
				}
				time.Sleep(time.Minute)
				c.Verify(c.Clients)
			})
		})
	}
}
