package takeover_test

import (
	"testing"

	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestAPlainDrainTellsNobodyToStartNodes(t *testing.T) {
	labtest.Simulate(t, fixture.TinySites+" --sites 5", func(t *testing.T, c *labtest.Cluster) {
		c.Stored = fixture.PutSmall(t, c, "small", 10)
		drain(c, "a")
		awaitVacated(c, "a")
		if n := c.Logged("may be left only on"); n > 0 {
			t.Errorf("with every node up, %d jobs asked for some to be started", n)
		}
		c.Verify(c.At("b"))
	})
}
