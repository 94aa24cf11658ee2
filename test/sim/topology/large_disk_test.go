package topology_test

import (
	"regexp"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/test/labtest"
)

// Every volume has a slot on each of the twelve nodes, so the small disks decide what fits.
func TestOneLargeDiskAddsNothingToASitesRoom(t *testing.T) {
	labtest.Simulate(t, "--nodes-per-site 12 --racks-per-site 12 --node-capacity 1GB", func(t *testing.T, c *labtest.Cluster) {
		before := labtest.Site(c.Healed(), "a")
		c.Must(applyToSimulated(t, c, func(text string) string {
			return regexp.MustCompile(`(name: "`+before.Nodes[0].Name+`".*capacity: )\w+`).ReplaceAllString(text, "${1}20GB")
		}))
		time.Sleep(20 * time.Second)
		after := labtest.Site(c.Healed(), "a")
		if after.Nodes[0].Capacity != 20e9 || after.Room > before.Room+1e6 || after.Room < before.Room-10e6 {
			t.Errorf("a disk of %d bytes takes the room from %d to %d", after.Nodes[0].Capacity, before.Room, after.Room)
		}
	})
}
