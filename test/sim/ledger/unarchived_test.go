package ledger_test

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/etcd/access"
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
	for name, flags := range map[string]string{"copies": "", "coded": " --copies-up-to 0", "with a node more": " --copies-up-to 0 --nodes-per-site 3 --racks-per-site 3"} {
		t.Run(name, func(t *testing.T) {
			labtest.Simulate(t, fixture.TinySites+" --sites 3"+flags, func(t *testing.T, c *labtest.Cluster) {
				var dead []string
				if len(c.Nodes("a")) == 3 { // so that it is in every volume
					dead = c.Nodes("a")[:1]
				}
				doomed, kept := strandDelete(t, c, dead)
				if len(dead) > 0 { // no volume is left whose holders all run
					for began := time.Now(); time.Since(began) < 45*time.Second; time.Sleep(time.Second) {
						if err := c.Clients[0].Get(t.Context(), doomed); load.StatusOf(err) != http.StatusServiceUnavailable {
							t.Fatalf("a read of the key gives %v", err)
						}
					}
					c.Must(c.Clients[0].Get(t.Context(), kept[0]))
					c.Lab("start", dead...)
				}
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

// The disks of a second site take no writes, so not even two sites can store the segment.
func TestAChangeThatCannotBeStoredIsShownToNobodyAndHoldsUpNoOtherKey(t *testing.T) {
	labtest.Simulate(t, fixture.TinySites+" --sites 3", func(t *testing.T, c *labtest.Cluster) {
		setReadOnly := func(readOnly bool) {
			for _, node := range c.Nodes("a") {
				c.Sim.Disk(node).SetReadOnly(readOnly)
			}
		}
		doomed, kept := strandDelete(t, c, nil)
		setReadOnly(true)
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

		setReadOnly(false)
		c.Lab("kill", c.Nodes("a")...)
		c.Lab("start", append(c.Nodes("a"), "c")...)
		c.Healed()
		c.Must(isGone(t, c.Clients[0], doomed)())
	})
}

func TestReadsGoOnSoonWhenOneOfThreeSitesFallsSilentUnderWrites(t *testing.T) {
	labtest.Simulate(t, fixture.TinySites+" --sites 3", func(t *testing.T, c *labtest.Cluster) {
		doomed := fixture.PutEach(t, c, "doomed/", 1)[0]
		c.Lab("cut", "c")
		began := time.Now()
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		c.Note("a delete gives %v", c.At("a")[0].Delete(ctx, doomed.Key))
		time.Sleep(3 * time.Second) // which is time to apply it, if a leader must be elected first
		for _, client := range c.At("a", "b") {
			c.Eventually("a listing", func() error { _, err := client.List(t.Context(), ""); return err })
		}
		fixture.AtMost(t, "seconds until both sites list the bucket", time.Since(began).Seconds(), 10)
	})
}

// The ledgers begin a new epoch when they restart.
func TestAChangeInALaterEpochIsShownWithOneOfThreeSitesOut(t *testing.T) {
	labtest.Simulate(t, fixture.TinySites+" --sites 3", func(t *testing.T, c *labtest.Cluster) {
		_, kept := strandDelete(t, c, nil)
		c.Lab("kill", ledgersOf(c, "a", "b")...)
		c.Lab("start", ledgersOf(c, "a", "b")...)
		ledgers := fixture.DialAs(c, "admin", 1)
		defer ledgers.Close()
		records := catalog.New([]*clientv3.Client{ledgers})
		c.Eventually("a delete is applied", func() error {
			return records.Delete(access.Unarchived(t.Context()), labtest.Bucket, kept[0].Key, catalog.Condition{})
		})
		for _, client := range c.At("a", "b") {
			c.Eventually("the delete", isGone(t, client, kept[0]))
		}
		c.Lab("destroy", ledgersOf(c, "a", "b", "c")...)
		c.Lab("start", append(ledgersOf(c, "a", "b"), "c")...)
		c.Healed()
		c.Must(isGone(t, c.Clients[0], kept[0])())
	})
}
