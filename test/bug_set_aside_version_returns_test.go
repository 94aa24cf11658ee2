package test

import (
	"net/http"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/labtest"
)

// A restore sets a deleted object aside, so its stripe stays while the verdict on its delete is freed. The group is then
// lost again, and there is no backup.
func TestAVersionThatWasSetAsideDoesNotReturnInTheNextRestore(t *testing.T) {
	bug.Known(t, "set_aside_version_returns")
	const flags = "--nodes-per-site 6 --racks-per-site 6 --fragments-per-site 4 --profile mbr --reclaim-after 15s --abandon-after 5s --audit-every 2s"
	labtest.Simulate(t, flags, func(t *testing.T, c *labtest.Cluster) {
		ctx, client, o := t.Context(), c.Clients[0], load.Object{Key: "deleted", Size: 3000}
		c.Must(client.Put(ctx, o))
		c.Must(client.Delete(ctx, o.Key))
		for _, restore := range []string{"first", "second"} {
			eraseMembers(c, "catalog1")
			restoreMetadata(c, "--no-backup")
			if err := settledRead(t, c, client, o); load.StatusOf(err) != http.StatusNotFound {
				t.Fatalf("after the %s restore, the deleted object gives %v", restore, err)
			}
			time.Sleep(time.Minute) // in which the verdicts are freed
		}
	})
}
