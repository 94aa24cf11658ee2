package test

import (
	"net/http"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/labtest"
)

// Two PUTs of a key overlap in the time that a rollback loses, and the one that began first commits first or last.
// After the restore, a read must give what it gave before.
func TestARestoreKeepsTheAcknowledgedWriteCurrent(t *testing.T) {
	bug.Known(t, "restore_picks_wrong_write")
	first, second := load.Object{Key: "scene", Seed: 1, Size: 1e6}, load.Object{Key: "scene", Seed: 2, Size: 1e6}
	races := map[string]func(*testing.T, *labtest.Cluster){
		"the other got 412": func(t *testing.T, c *labtest.Cluster) {
			create := http.Header{"If-None-Match": {"*"}}
			finishFirst := beginHeldPut(t.Context(), c.Clients[0], first, create)
			finishSecond := beginHeldPut(t.Context(), c.Clients[2], second, create)
			c.Must(finishFirst())
			if err := finishSecond(); load.StatusOf(err) != http.StatusPreconditionFailed {
				t.Fatalf("the second write got %v", err)
			}
		},
		"the other was overwritten": func(t *testing.T, c *labtest.Cluster) {
			finishFirst := beginHeldPut(t.Context(), c.Clients[0], first, nil)
			c.Must(c.Clients[2].Put(t.Context(), second))
			c.Must(finishFirst())
		},
	}
	t.Parallel()
	for name, race := range races {
		t.Run(name, func(t *testing.T) {
			labtest.Simulate(t, "--reclaim-after 15m", func(t *testing.T, c *labtest.Cluster) {
				ctx, client, other := t.Context(), c.Clients[0], load.Object{Key: "other", Size: 1e3}
				rollBack := c.CopyGroup("catalog1")
				c.Eventually("writes work", func() error { return client.Put(ctx, other) })
				race(t, c)
				c.Must(client.Get(ctx, first))
				time.Sleep(10 * time.Second)

				rollBack()
				c.AwaitFence("catalog1")
				c.Run("restore", "--no-backup")
				c.Healed()
				c.Eventually("reads work", func() error { return client.Get(ctx, other) })
				if err := client.Get(ctx, first); err != nil {
					t.Fatalf("the last acknowledged write is not current: %v; the other is: %t", err, client.Get(ctx, second) == nil)
				}
			})
		})
	}
}
