package restore_test

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// A PUT has its fragments on three of its four sites when a merge into the sound group finds them. The fourth site then
// dies, and the PUT is written again to a volume of three sites. If it is acknowledged, it must survive losing one of those.
func TestAPutThatOutlastsAMergeIsAcknowledgedOnlyWithAllItsFragments(t *testing.T) {
	labtest.Simulate(t, "--abandon-after 6h", func(t *testing.T, c *labtest.Cluster) {
		ctx, client := t.Context(), c.At("b")[0]
		c.Must(client.Put(ctx, load.Object{Key: "other", Size: 1e6}))
		o := load.Object{Key: "scene", Size: 1e6}

		if err := putAcrossAMerge(t, c, o); err != nil {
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

// putAcrossAMerge makes a PUT whose first attempt reaches all sites but d, which then dies. The healers are stopped, so it has no
// volume of three sites for its next attempt until lost objects are being sought.
func putAcrossAMerge(t *testing.T, c *labtest.Cluster, o load.Object) error {
	healers := labtest.Names(slices.Concat(c.Processes("healer", "a"), c.Processes("healer", "b"), c.Processes("healer", "c")))
	finish, answer := fixture.BeginHeldPut(t.Context(), c.At("b")[0], o, nil), make(chan error, 1)
	c.Lab("kill", healers...)
	c.Lab("pause", c.Nodes("d")...)
	go func() { answer <- finish() }()
	time.Sleep(200 * time.Millisecond)
	c.Lab("pause", labtest.Names(c.Processes("gateway", "d"))...)
	time.Sleep(2200 * time.Millisecond) // until the writer knows that d is out
	c.Lab("destroy", "d")
	c.Lab("start", healers...)
	c.Eventually("a volume takes the log", func() error { _, err := c.Try("restore", "--lost-objects"); return err })
	return <-answer
}

// A PUT has its fragments on three sites, and the fourth dies. Meanwhile a merge into the
// sound group finds the stripe. The PUT is a correct request: it may succeed or get 503, but must not be blamed.
func TestAPutThatOutlastsAMergeIsNotRefusedAsInvalid(t *testing.T) {
	labtest.Simulate(t, "--abandon-after 6h", func(t *testing.T, c *labtest.Cluster) {
		ctx, client := t.Context(), c.Clients[2]
		c.Must(client.Put(ctx, load.Object{Key: "scene", Size: 1e6}))
		o := load.Object{Key: "scene", Seed: 1, Size: 1e6}
		err := putAcrossAMerge(t, c, o)
		t.Log("the PUT got:", err)
		if status := load.StatusOf(err); status >= http.StatusBadRequest && status < http.StatusInternalServerError {
			t.Fatalf("the PUT got %v; it is current all the same: %t", err, client.Get(ctx, o) == nil)
		}
	})
}
