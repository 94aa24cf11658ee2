package ledger_test

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// strandDelete has one of three sites stop with a delete under way, which is then applied and cannot be stored.
// Some other nodes stop too.
func strandDelete(t *testing.T, c *labtest.Cluster, alsoDead []string) (doomed load.Object, kept []load.Object) {
	doomed, kept = fixture.PutEach(t, c, "doomed/", 1)[0], fixture.PutEach(t, c, "kept/", 20)
	others := slices.Concat(c.Nodes("a"), c.Nodes("b"))
	c.Lab("pause", slices.Concat(others, c.Nodes("c"))...) // so that no attempt at its segment lands
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if err := c.Clients[0].Delete(ctx, doomed.Key); err == nil {
		t.Fatal("a delete was acknowledged while no node ran")
	}
	c.Lab("kill", append(others, "c")...)
	c.Lab("start", slices.DeleteFunc(others, func(name string) bool { return slices.Contains(alsoDead, name) })...)
	return doomed, kept
}

func ledgersOf(c *labtest.Cluster, sites ...string) (names []string) {
	for _, site := range sites {
		names = append(names, labtest.Names(c.Processes("ledger", site))...)
	}
	return names
}

func isGone(t *testing.T, client *load.Client, o load.Object) func() error {
	return func() error {
		if err := client.Get(t.Context(), o); load.StatusOf(err) != http.StatusNotFound {
			return fmt.Errorf("a read of the deleted key gives %v", err)
		}
		return nil
	}
}

func TestAChangeThatWasUnderWayWhenOneOfThreeSitesStoppedIsShownAndStays(t *testing.T) {
	for name, flags := range map[string]string{"copies": "", "coded": " --copies-up-to 0"} {
		t.Run(name, func(t *testing.T) {
			labtest.Simulate(t, fixture.TinySites+" --sites 3"+flags, func(t *testing.T, c *labtest.Cluster) {
				doomed, kept := strandDelete(t, c, nil)
				began := time.Now()
				for _, client := range c.At("a", "b") {
					c.Eventually("the delete", isGone(t, client, doomed))
					if keys, err := client.List(t.Context(), ""); err != nil || len(keys) != len(kept) {
						t.Errorf("the bucket has %d keys (%v)", len(keys), err)
					}
				}
				fixture.AtMost(t, "seconds until both sites show it", time.Since(began).Seconds(), 45)
				if err := c.Clients[0].Delete(t.Context(), kept[0].Key); err == nil {
					t.Error("a delete was acknowledged in two sites")
				}

				c.Lab("destroy", ledgersOf(c, "a", "b", "c")...)
				c.Lab("start", append(ledgersOf(c, "a", "b"), "c")...)
				c.Healed()
				c.Must(isGone(t, c.Clients[0], doomed)())
			})
		})
	}
}

// Every volume lacks a holder in a second site too, so not even a deposit can be made.
func TestAChangeThatCannotBeStoredIsShownToNobodyAndHoldsUpNoOtherKey(t *testing.T) {
	labtest.Simulate(t, fixture.TinySites+" --sites 3", func(t *testing.T, c *labtest.Cluster) {
		doomed, kept := strandDelete(t, c, c.Nodes("a")[:3])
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

		ledgers := ledgersOf(c, "a", "b")
		c.Lab("kill", ledgers...)
		c.Lab("start", ledgers...)
		check()

		c.Lab("start", append(c.Nodes("a")[:3], "c")...)
		c.Healed()
		c.Must(isGone(t, c.Clients[0], doomed)())
	})
}
