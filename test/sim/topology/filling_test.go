package topology_test

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestANewHealerMovesNothingIntoASiteThatIsFullEnough(t *testing.T) {
	const flags = "--sites 5 --nodes-per-site 10 --racks-per-site 5 --fragments-per-site 3 --profile mbr --gateways-per-site 1 --node-capacity 256MiB"
	labtest.Simulate(t, flags, func(t *testing.T, c *labtest.Cluster) {
		c.Fill(300e6, load.Sizes{Large: 3e6})
		time.Sleep(time.Minute)
		c.Lab("add-node", "e", "--count", "2")
		time.Sleep(time.Minute)
		before := c.Healed()
		c.Lab("restart", labtest.Site(before, "e").Healer)
		time.Sleep(time.Minute)
		if taken := c.Healed().Repair.TakenBytes - before.Repair.TakenBytes; taken > 0 {
			t.Errorf("it has taken %d bytes", taken)
		}
	})
}
