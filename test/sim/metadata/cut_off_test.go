package metadata_test

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// Site d is cut off for all the time that the group loses. The other sites' gateways and healers, which would fence the
// group within seconds, are down until d has answered. Every node runs, and keeps its tokens.
func TestASiteThatWasCutOffDeniesNoWriteThatARollbackLost(t *testing.T) {
	labtest.Simulate(t, fixture.TinySites+" --dead-after 1h", func(t *testing.T, c *labtest.Cluster) {
		ctx, lost := t.Context(), load.Object{Key: "lost", Size: 3000}
		c.Lab("cut", "d")
		rollBack := c.CopyGroup("catalog1")
		c.Eventually("a write without d", func() error { return c.At("a")[0].Put(ctx, lost) })
		c.Stored = append(c.Stored, lost)
		time.Sleep(20 * time.Second) // for tokens that the copy lacks

		others := slices.DeleteFunc(fixture.GatewaysAndHealers(c), func(name string) bool { return strings.HasPrefix(name, "d-") })
		c.Lab("kill", others...)
		rollBack()
		c.Lab("join", "d")
		for joined := time.Now(); time.Since(joined) < fixture.ChanceForHarm; time.Sleep(time.Second) {
			if err := c.At("d")[0].Get(ctx, lost); load.StatusOf(err) == http.StatusNotFound {
				t.Errorf("%v after its site was joined, a gateway answers %v", time.Since(joined), err)
				break
			}
		}

		c.Lab("start", others...)
		fixture.RestoreMetadata(c, "--no-backup")
		c.Healed()
		c.Verify(c.Clients)
	})
}

// The copy is from well after the cut, so it has confirmed tokens that site d's member has never seen. Nobody can reach
// that member or that site's ledger, so they run on.
func TestASiteThatWasCutOffBeforeTheCopyDeniesNoWrite(t *testing.T) {
	withAndWithoutLedgers(t, fixture.TinySites+" --dead-after 1h", func(t *testing.T, c *labtest.Cluster, copyLedgers ledgerCopier) {
		ctx, lost := t.Context(), load.Object{Key: "lost", Size: 3000}
		c.Lab("cut", "d")
		time.Sleep(30 * time.Second)
		putBackLedgers := copyLedgers(slices.DeleteFunc(c.Processes("ledger", ""), func(p labtest.Process) bool { return p.Site == "d" }))
		copied := c.Sim.Etcd("catalog1").Revision()
		c.Eventually("a write without d", func() error { return c.At("a")[0].Put(ctx, lost) })
		time.Sleep(20 * time.Second) // for tokens that the copy lacks

		others := slices.DeleteFunc(fixture.GatewaysAndHealers(c), func(name string) bool { return strings.HasPrefix(name, "d-") })
		c.Lab("kill", others...)
		members := slices.DeleteFunc(c.Processes("meta", ""), func(p labtest.Process) bool {
			return p.Site == "d" || !strings.HasPrefix(p.Name, "catalog1-")
		})
		c.Lab("kill", labtest.Names(members)...)
		c.Sim.Etcd("catalog1").RollBack(copied)
		c.Lab("start", labtest.Names(slices.Concat(members, putBackLedgers()))...)
		c.Lab("join", "d")
		for joined := time.Now(); time.Since(joined) < fixture.ChanceForHarm; time.Sleep(100 * time.Millisecond) {
			if err := c.At("d")[0].Get(ctx, lost); load.StatusOf(err) == http.StatusNotFound {
				t.Fatalf("%v after its site was joined, a gateway answers %v", time.Since(joined), err)
			}
		}
	})
}
