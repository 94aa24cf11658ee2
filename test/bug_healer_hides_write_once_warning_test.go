package test

import (
	"context"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/labtest"
)

// A healer's certificate cannot "have another site erase a write-once object before the grace period has passed, with a warning".
// Here it forges the deaths, and then reports more reprieves for its own site than the others have.
func TestOneHealerCannotHideTheOtherSitesWriteOnceWarning(t *testing.T) {
	bug.Known(t, "healer_hides_write_once_warning")
	t.Parallel()
	for name, madeUp := range map[string]int{"honest list": 0, "longer list": 11} {
		t.Run(name, func(t *testing.T) {
			labtest.Simulate(t, forgeable, func(t *testing.T, c *labtest.Cluster) {
				refs := writeOnce(t, c)
				const thief = "a-healer1"
				lie := &protocol.SiteReport{Site: labtest.Site(c.Healed(), "a")}
				for i := range madeUp {
					lie.Reprieved = append(lie.Reprieved, protocol.QuarantinedStripe{Ref: stripe.Ref{ID: stripe.ID{byte(i)}, Volume: refs[0].Volume}})
				}
				defer takeOver(t, c, thief, func(s *wire.Server) {
					protocol.SiteStatus.Handle(s, func(context.Context, *protocol.StatusRequest) (*protocol.SiteReport, error) { return lie, nil })
				})()
				c.Lab("kill", "a-healer2") // for a moment, since a gateway goes on asking the healer that answered last
				for range 2 * len(c.Sites) {
					c.Status()
				}
				c.Lab("start", "a-healer2")

				forgeDeaths(t, c, thief, refs, "r")
				var warned bool
				for forged := time.Now(); time.Since(forged) < 2*grace; time.Sleep(5 * time.Second) {
					warned = warned || warns(c.Status(), report.ErasingWriteOnce)
				}
				if lost := unreadable(t, c); lost > 0 && !warned {
					t.Errorf("%d of %d write-once objects are erased, and the status never warned", lost, len(c.Stored))
				}
			})
		})
	}
}
