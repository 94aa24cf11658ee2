package test

import (
	"slices"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/labtest"
)

// A PUT has its fragments on three of its four sites when a merge into the sound group finds them. The fourth site then
// dies, and the PUT is written again to a volume of three sites. If it is acknowledged, it must survive losing one of those.
func TestAPutThatOutlastsAMergeIsAcknowledgedOnlyWithAllItsFragments(t *testing.T) {
	bug.Known(t, "merge_adopts_failed_attempt")
	labtest.Simulate(t, "--abandon-after 6h", func(t *testing.T, c *labtest.Cluster) {
		ctx, client := t.Context(), c.At("b")[0]
		c.Must(client.Put(ctx, load.Object{Key: "other", Size: 1e6}))
		o := load.Object{Key: "scene", Size: 1e6}

		finish, answer := beginHeldPut(ctx, client, o, nil), make(chan error)
		c.Lab("pause", slices.Concat(c.Nodes("d"), labtest.Names(c.Processes("healer", "d")))...)
		go func() { answer <- finish() }()
		time.Sleep(500 * time.Millisecond)
		c.Run("restore", "--no-backup", "--group", "catalog1")
		c.Lab("destroy", "d")
		if err := <-answer; err != nil {
			t.Logf("the PUT was not acknowledged: %v", err)
			return
		}
		control := load.Object{Key: "control", Size: 1e6}
		c.Must(client.Put(ctx, control))

		c.Lab("destroy", c.Nodes("c")...)
		c.Eventually("a write made just afterwards is read", func() error { return client.Get(ctx, control) })
		if err := client.Get(ctx, o); err != nil {
			t.Fatalf("an acknowledged object did not survive the loss of one site: %v", err)
		}
	})
}
