package replay_test

import (
	"strings"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

var small = strings.Fields("--nodes-per-site 6 --racks-per-site 6 --fragments-per-site 4 --profile mbr --gateways-per-site 1 --rtt 0")

func TestRealProcessesGiveBackAllThatWasAcknowledged(t *testing.T) {
	c := labtest.Start(t, small...)
	c.Fill(5e6, labtest.Mixed)
	_, keyed := fixture.NewKey(t, c)
	churn := fixture.StartChurn(t, c.Clients, 2, 10*time.Millisecond)
	churn.AwaitMore(c, 200)
	c.Lab("destroy", fixture.Metadata(c)...)
	c.Lab("start", fixture.Metadata(c)...)
	c.Await("the map has a leader", func(s *report.Status) bool { return len(s.Metadata) > 0 && s.Metadata[0].Quorum })
	fixture.KillAtEachStep(t, c, "restore")
	churn.AwaitMore(c, 200)
	c.Healed()
	churn.Verify(c.Clients)
	c.Verify(c.Clients)
	c.Must(keyed.Get(t.Context(), c.Stored[0]))
}
