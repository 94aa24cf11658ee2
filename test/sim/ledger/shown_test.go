package ledger_test

import (
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// A delete waits for the nodes to store its segment. A client reads the key meanwhile, and then every ledger is erased.
func TestAChangeThatWasReadOutlastsTheLedgers(t *testing.T) {
	labtest.Simulate(t, fixture.TinySites, func(t *testing.T, c *labtest.Cluster) {
		o, client := fixture.PutEach(t, c, "read/", 1)[0], c.Clients[0]
		nodes := labtest.Names(c.Processes("node", ""))
		c.Lab("pause", nodes...)
		var unanswered sync.WaitGroup
		unanswered.Go(func() { _ = client.Delete(t.Context(), o.Key) })
		time.Sleep(500 * time.Millisecond)
		wasGone := load.StatusOf(client.Get(t.Context(), o)) == http.StatusNotFound

		carriers := slices.Concat(nodes, labtest.Names(c.Processes("gateway", "")))
		c.Lab("kill", carriers...)
		unanswered.Wait()
		fixture.EraseMembers(c, "catalog")
		c.Lab("start", carriers...)
		fixture.RestoreMetadata(c)
		c.Healed()
		if err := client.Get(t.Context(), o); wasGone && load.StatusOf(err) != http.StatusNotFound {
			t.Errorf("a read found the object deleted, and now it is back (%v)", err)
		}
	})
}
