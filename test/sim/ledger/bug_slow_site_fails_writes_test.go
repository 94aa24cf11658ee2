package ledger_test

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestASiteWhoseNodesAreAllVeryLateOnlyDelaysAWrite(t *testing.T) {
	bug.Known(t, "slow_site_fails_writes")
	labtest.Simulate(t, fixture.IdlesCheaply+" --dead-after 1h --catalog ledger", func(t *testing.T, c *labtest.Cluster) {
		for _, by := range []string{"2s", "5s"} {
			c.Lab("slow", append(c.Nodes("b"), "--by", by)...)
			time.Sleep(20 * time.Second)
		}
		began := time.Now()
		err := put(t.Context(), c.Clients[0], "k", "text", nil)
		t.Logf("it took %v", time.Since(began))
		c.Must(err)
	})
}
