package test

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/labtest"
)

// A PUT has its fragments on three sites, and waits for a fourth whose nodes are frozen. Meanwhile a merge into the
// sound group finds the stripe. The PUT is a correct request: it may succeed or get 503, but must not be blamed.
func TestAPutThatOutlastsAMergeIsNotRefusedAsInvalid(t *testing.T) {
	bug.Known(t, "merge_refused_put_lands")
	labtest.Simulate(t, "--abandon-after 6h", func(t *testing.T, c *labtest.Cluster) {
		ctx, client := t.Context(), c.Clients[2]
		c.Must(client.Put(ctx, load.Object{Key: "scene", Size: 1e6}))
		o := load.Object{Key: "scene", Seed: 1, Size: 1e6}
		frozen := slices.Concat(c.Nodes("d"), labtest.Names(c.Processes("healer", "d")))

		finish, answer := beginHeldPut(ctx, client, o, nil), make(chan error)
		c.Lab("pause", frozen...)
		go func() { answer <- finish() }()
		time.Sleep(500 * time.Millisecond)
		c.Run("restore", "--no-backup", "--group", "catalog1")
		c.Lab("resume", frozen...)
		err := <-answer
		if status := load.StatusOf(err); status >= http.StatusBadRequest && status < http.StatusInternalServerError {
			t.Fatalf("the PUT got %v; it is current all the same: %t", err, client.Get(ctx, o) == nil)
		}
	})
}
