package ledger_test

import (
	"testing"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestTheWarningsRemedyBringsLostObjectsBackOnLedgers(t *testing.T) {
	labtest.Simulate(t, fixture.Eager+" --grace-period 10m", func(t *testing.T, c *labtest.Cluster) {
		c.Stored = fixture.PutEach(t, c, "lost/", 2)
		fixture.LoseRecords(t, c, "lost/", false)
		fixture.AwaitProblem(t, c, report.UnreferencedObjects, "")
		fixture.RestoreMetadata(c, "--lost-objects")
		c.Verify(c.Clients)
	})
}
