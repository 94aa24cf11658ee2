package restore_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// The ledgers read their log through gateways, so they load the catalog only afterwards. That takes no second restore.
func TestARestoreWithEveryGatewayDownLosesNothing(t *testing.T) {
	labtest.Simulate(t, fixture.SmallAndEager, func(t *testing.T, c *labtest.Cluster) {
		fixture.PutSmall(t, c, "before", 20)
		c.Lab("kill", fixture.GatewaysAndHealers(c)...)
		fixture.EraseMembers(c, "")
		if r := fixture.RestoreMetadata(c); !strings.Contains(fmt.Sprint(r.Warnings), "gateway") {
			t.Errorf("it does not say what is left to do: %+v", r)
		}
		c.Lab("start", fixture.GatewaysAndHealers(c)...)
		fixture.AwaitWrites(t, c)
		c.Healed()
		c.VerifyAtTolerance(c.Sites[0])
	})
}
