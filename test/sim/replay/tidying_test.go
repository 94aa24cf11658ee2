package replay_test

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/ledger/server"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// firstLedger is the one that tidies the log, unless it fails to.
func firstLedger(c *topology.Cluster) *topology.Process {
	return slices.MinFunc(c.Ledgers.Members, func(a, b *topology.Process) int { return cmp.Compare(server.IDOf(a), server.IDOf(b)) })
}

func TestTheLogIsTidiedIfTheFirstLedgerReachesNoGateway(t *testing.T) {
	labtest.Simulate(t, small, func(t *testing.T, c *labtest.Cluster) {
		cluster := c.Sim.Topology()
		first := firstLedger(cluster)
		c.Must(c.Sim.Bar([]string{first.Name}, gateways(c), false))
		churn := fixture.StartChurn(t, c.At(cluster.Sites[(first.Site+1)%4].Name), 1, time.Second)
		time.Sleep(4 * time.Minute)
		churn.Stop()
		byKind, _ := files(t, c)
		if n := len(byKind[stripe.FirstLedgerByte]); int64(n) > churn.Acknowledged()/2 {
			t.Errorf("after %d changes, %d segments are not merged", churn.Acknowledged(), n)
		}
		c.Await("a warning", func(s *report.Status) bool {
			return slices.ContainsFunc(s.Problems, func(p report.Problem) bool { return p.Kind == report.LogUntidy })
		})
		c.Must(c.At(cluster.Sites[first.Site].Name)[0].Delete(t.Context(), "any"))
	})
}
