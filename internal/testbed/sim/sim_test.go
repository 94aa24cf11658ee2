package sim_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/labtest"
)

// These clusters are small, so that the race detector can watch every role at once.
const small = "--sites 3 --nodes-per-site 8 --fragments-per-site 4 --profile mbr"

var files = load.Sizes{Large: 300e3, SmallShare: 0.5}

func TestADestroyedNodeIsRebuilt(t *testing.T) {
	labtest.Simulate(t, small+" --disk hdd", func(t *testing.T, c *labtest.Cluster) {
		c.Fill(10e6, files)
		lost := c.Nodes("b")[0]
		held := labtest.Node(c.Healed(), lost).Used
		c.Lab("destroy", lost)
		if rebuilt := c.Healed().Repair.RebuiltBytes; rebuilt < held*8/10 {
			t.Errorf("%d bytes were lost, and %d rebuilt", held, rebuilt)
		}
		c.Verify(c.Clients)
	})
}

func TestPowerCutsLoseNoAcknowledgedWrite(t *testing.T) {
	labtest.Simulate(t, small+" --in-memory", func(t *testing.T, c *labtest.Cluster) {
		random := rand.New(rand.NewPCG(1, 1))
		for round := range uint64(3) {
			writes := c.Clients.Start(t.Context(), load.Mix{Seed: round, WriteRate: 20, Prefix: "racing", Sizes: files})
			time.Sleep(2 * time.Second)
			c.Must(c.Sim.PowerCut(random, c.Sites...))
			acknowledged := writes.Stop().Acknowledged()
			if c.Stored = append(c.Stored, acknowledged...); len(acknowledged) == 0 {
				t.Fatal("no write was acknowledged")
			}
			c.Lab("start", c.Sites...)
			c.Healed()
			c.Verify(c.Clients)
		}
	})
}
