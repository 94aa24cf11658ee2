package restore_test

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/ops/recovery"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// A dry run holds no erasing back, so a deleted object can leave the nodes between its listing and its reading.
func TestADrySearchDoubtsNothingThatIsErasedUnderIt(t *testing.T) {
	labtest.Simulate(t, "--reclaim-after 20s", func(t *testing.T, c *labtest.Cluster) {
		ctx, client := t.Context(), c.Clients[0]
		objects := c.Fill(3e6, labtest.Mixed)
		once := fixture.ClientOf(c, "once", load.Credentials{})
		defer once.Close()
		c.Must(once.CreateBucket(ctx))
		c.Run("bucket", "write-once", "once", "--yes") // which has the search read what was deleted too
		for _, o := range objects {
			c.Must(client.Delete(ctx, o.Key))
		}
		read := false
		waitForErasing := func(step string, done, total int) {
			if step == "listing the volumes" && done == total {
				time.Sleep(time.Minute)
			}
			read = read || step == "reading the stripes that nothing refers to"
		}
		c.Must(fixture.WithSimulatedMetadata(t, c, func(cluster recovery.Cluster) error {
			r, err := recovery.Restore(ctx, cluster, recovery.Options{LostObjects: true, DryRun: true, Progress: waitForErasing})
			if err == nil && (!read || r.ReadBytes > 0) {
				t.Errorf("nothing was erased under the search: %+v", r)
			}
			if err == nil && len(r.Doubts)+r.Unreadable+r.FromFragments+r.SetAside > 0 {
				t.Errorf("in a sound cluster: %+v", r)
			}
			return err
		}))
	})
}
