package ledger_test

import (
	"context"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// One of three sites stops with a delete under way, so that change is applied and cannot be stored.
func TestAChangeThatCannotBeStoredIsShownToNobodyAndHoldsUpNoOtherKey(t *testing.T) {
	labtest.Simulate(t, fixture.TinySites+" --sites 3", func(t *testing.T, c *labtest.Cluster) {
		doomed, kept := fixture.PutEach(t, c, "doomed/", 1)[0], fixture.PutEach(t, c, "kept/", 20)
		others := slices.Concat(c.Nodes("a"), c.Nodes("b"))
		c.Lab("pause", slices.Concat(others, c.Nodes("c"))...) // so that no attempt at its segment lands
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if err := c.Clients[0].Delete(ctx, doomed.Key); err == nil {
			t.Fatal("a delete was acknowledged while no node ran")
		}
		c.Lab("kill", append(others, "c")...)
		c.Lab("start", others...)
		check := func() {
			t.Helper()
			for _, client := range c.At("a", "b") {
				c.Eventually("a read", func() error { return client.Get(t.Context(), kept[0]) })
				for _, o := range kept {
					c.Must(client.Get(t.Context(), o))
				}
				if keys, err := client.List(t.Context(), "kept/"); err != nil || len(keys) != len(kept) {
					t.Errorf("another folder has %d keys (%v)", len(keys), err)
				}
				if err := client.Get(t.Context(), doomed); load.StatusOf(err) != http.StatusServiceUnavailable {
					t.Errorf("a read of the key gives %v", err)
				}
				if keys, err := client.List(t.Context(), "doomed/"); err == nil {
					t.Errorf("its folder is listed, as %q", keys)
				}
			}
		}
		check()

		ledgers := labtest.Names(slices.Concat(c.Processes("ledger", "a"), c.Processes("ledger", "b")))
		c.Lab("kill", ledgers...)
		c.Lab("start", ledgers...)
		check()

		c.Lab("start", "c")
		c.Healed()
		if err := c.Clients[0].Get(t.Context(), doomed); load.StatusOf(err) != http.StatusNotFound {
			t.Errorf("once the log is stored, a read of the key gives %v", err)
		}
	})
}
