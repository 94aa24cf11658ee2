package test

import (
	"net/http"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/labtest"
)

// Two PUTs race for a key of a write-once bucket. The one that began first ends last, and gets 403. Its stripes
// outlast reclaim_after by a grace period, as all of that bucket do. A restore must not put it in the winner's place.
func TestARestoreDoesNotReplaceAWriteOnceObjectByTheWriteThatLost(t *testing.T) {
	bug.Known(t, "restore_write_once_version")
	labtest.Simulate(t, "--reclaim-after 5s --grace-period 168h", func(t *testing.T, c *labtest.Cluster) {
		ctx, client := t.Context(), c.Clients[0]
		c.Run("bucket", "write-once", labtest.Bucket, "--yes")
		rollBack := c.CopyGroup("catalog1")
		c.Eventually("writes work", func() error { return client.Put(ctx, load.Object{Key: "other", Size: 1e3}) })

		loser, winner := load.Object{Key: "scene", Seed: 1, Size: 1e6}, load.Object{Key: "scene", Seed: 2, Size: 1e6}
		finish := beginHeldPut(ctx, client, loser, nil)
		c.Must(c.Clients[2].Put(ctx, winner))
		if err := finish(); load.StatusOf(err) != http.StatusForbidden {
			t.Fatalf("the second write to end got %v", err)
		}
		c.Must(client.Get(ctx, winner))
		time.Sleep(30 * time.Second) // far longer than reclaim_after

		rollBack()
		c.AwaitFence("catalog1")
		c.Run("restore", "--no-backup")
		c.Healed()
		c.Eventually("reads work", func() error { return client.Get(ctx, load.Object{Key: "other", Size: 1e3}) })
		if err := client.Get(ctx, winner); err != nil {
			t.Fatalf("the acknowledged write-once object is gone: %v; the refused write is there: %t", err, client.Get(ctx, loser) == nil)
		}
	})
}
