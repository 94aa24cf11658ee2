package ledger_test

import (
	"testing"

	"github.com/regrow-archive/regrow/internal/meta/catalog"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// No restore would open it again.
func TestAHealerCannotFenceTheLedgers(t *testing.T) {
	labtest.Simulate(t, fixture.TinySites, func(t *testing.T, c *labtest.Cluster) {
		c.Stored = fixture.PutEach(t, c, "kept/", 1)
		healer := fixture.DialAs(c, "a-healer1", 1)
		defer healer.Close()
		history := catalog.FenceOf(healer)
		h, err := history.Read(t.Context(), nil)
		c.Must(err)
		if history.Fence(t.Context(), h.Head.Era, "a theft") == nil {
			t.Fatal("it has fenced them")
		}
		c.Verify(c.Clients)
	})
}
