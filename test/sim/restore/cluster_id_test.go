package restore_test

import (
	"errors"
	"os"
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

// Two disks in each of two sites stay from a pilot. They have its tokens, and in the second round its data and its log too.
func TestDisksFromAnEarlierClusterFenceNothing(t *testing.T) {
	labtest.Simulate(t, fixture.SmallAndSlowToFree+" --gateways-per-site 1", func(t *testing.T, c *labtest.Cluster) {
		disks := slices.Concat(c.Processes("node", "a")[:2], c.Processes("node", "b")[:2])
		left, all := labtest.Names(disks), slices.Concat(fixture.GatewaysAndHealers(c), c.Nodes(""), fixture.Metadata(c))
		wiped := slices.DeleteFunc(slices.Clone(all), func(name string) bool { return slices.Contains(left, name) })
		for _, withData := range []bool{false, true} {
			time.Sleep(20 * time.Second) // in which tokens go round the nodes
			c.Lab("kill", all...)
			c.Lab("destroy", wiped...)
			for i := 0; i < len(disks) && !withData; i++ { // with data no cluster is founded, so those start later
				file := filepath.Join(disks[i].Dir, "witness.b")
				tokens, err := os.ReadFile(file)
				c.Lab("destroy", left[i])
				c.Must(errors.Join(err, os.MkdirAll(disks[i].Dir, 0o700), os.WriteFile(file, tokens, 0o600)))
				c.Lab("start", left[i])
			}
			c.Lab("start", wiped...)
			c.Eventually("a new cluster", func() error { return c.Clients[0].CreateBucket(t.Context()) })
			c.Lab("start", left...)
			c.Stored = nil
			c.Healed()
			fixture.PutSmall(t, c, "new", 100)
			time.Sleep(10 * time.Second)
			if s := c.Healed(); !fixture.MembersUp(5)(s) {
				t.Fatalf("%+v", s.Metadata)
			}
			c.Verify(c.Clients)
		}
	})
}
