package ledger_test

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// Either could close a catalog group of 0.1 in this way.
func TestNeitherAHealerNorAGatewayCanFenceTheLedgers(t *testing.T) {
	labtest.Simulate(t, fixture.TinySites, func(t *testing.T, c *labtest.Cluster) {
		for name, mayWrite := range map[string]bool{"a-healer1": false, "a-gateway1": true} {
			thief := fixture.DialAs(c, name, 1)
			defer thief.Close()
			if err := catalog.FenceOf(thief).Fence(t.Context(), 0, "a theft"); (err == nil) != mayWrite {
				t.Fatalf("%s gets %v", name, err)
			}
			time.Sleep(5 * time.Second)
			c.Stored = append(c.Stored, fixture.PutEach(t, c, name, len(c.Clients))...)
		}
		c.Verify(c.Clients)
	})
}
