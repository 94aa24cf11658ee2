package outage_test

import (
	"context"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// A client gives up on a gateway that has stalled, and goes on at another. Its requests are still in the first one's sockets.
func TestAGatewayThatWakesUndoesNoLaterWrite(t *testing.T) {
	labtest.Simulate(t, fixture.IdlesCheaply, func(t *testing.T, c *labtest.Cluster) {
		stalled, other, name := c.At(c.Sites[0])[0], c.At(c.Sites[1])[0], c.Processes("gateway", c.Sites[0])[0].Name
		deleted, replaced := load.Object{Key: "deleted", Size: 100}, load.Object{Key: "replaced", Size: 100}
		c.Must(stalled.Put(t.Context(), deleted))
		c.Lab("pause", name)
		for _, change := range []func(context.Context) error{
			func(ctx context.Context) error { return stalled.Delete(ctx, deleted.Key) },
			func(ctx context.Context) error { return stalled.Put(ctx, load.Object{Key: replaced.Key, Size: 7}) },
		} {
			impatient, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
			if change(impatient) == nil {
				t.Fatal("a paused gateway has answered")
			}
			cancel()
		}
		c.Must(other.Put(t.Context(), deleted))
		c.Must(other.Put(t.Context(), replaced))
		c.Lab("resume", name)
		time.Sleep(10 * time.Second)
		c.Must(other.Get(t.Context(), deleted))
		c.Must(other.Get(t.Context(), replaced))
	})
}
