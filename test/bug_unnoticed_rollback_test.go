package test

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/labtest"
)

// The group goes back by one write, and all gateways restart on their own folders. The healers are stopped just before,
// so that no token is made in the lost time, as happens by chance in any second.
func TestARollbackThatLosesNoTokenIsNoticedByRestartedGateways(t *testing.T) {
	bug.Known(t, "unnoticed_rollback")
	labtest.Simulate(t, smallAndSlowToFree, func(t *testing.T, c *labtest.Cluster) {
		ctx, lost := t.Context(), load.Object{Key: "lost", Size: 3000}
		putSmall(t, c, "before", 5)
		c.Lab("kill", labtest.Names(c.Processes("healer", ""))...)
		rollBack := c.CopyGroup("catalog1")
		c.Must(c.Clients[0].Put(ctx, lost))
		c.Stored = append(c.Stored, lost)
		c.Lab("kill", labtest.Names(c.Processes("gateway", ""))...)
		rollBack()
		c.Lab("start", gatewaysAndHealers(c)...)

		if err := c.Clients[0].Get(ctx, lost); load.StatusOf(err) == http.StatusNotFound {
			t.Errorf("the gateway that acknowledged the object answers %v", err)
		}
		time.Sleep(fenceWithin)
		if s := c.Status(); !slices.ContainsFunc(s.Metadata, func(g report.Group) bool { return g.Fenced }) {
			t.Fatalf("%v after the rollback nothing is fenced, healthy is %t, and the acknowledged object gives %v",
				fenceWithin, s.Healthy, c.Clients[1].Get(ctx, lost))
		}
		restoreMetadata(c, "--no-backup")
		c.Healed()
		c.Verify(c.Clients)
	})
}
