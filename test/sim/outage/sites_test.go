package outage_test

import (
	"errors"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestOneSiteCutOff(t *testing.T) {
	// a warm cache is the likeliest source of a stale answer
	labtest.Simulate(t, "--cache 64MiB", func(t *testing.T, c *labtest.Cluster) {
		ctx := t.Context()
		c.Fill(150e6, labtest.Mixed)
		out := c.Sites[3]
		majority, minority := c.At(c.Sites[:3]...), c.At(out)[0]
		replaced, deleted := load.Object{Key: "replaced", Size: 1e6}, load.Object{Key: "deleted", Size: 1e6}
		for _, o := range []load.Object{replaced, deleted} {
			c.Must(minority.Put(ctx, o))
			c.Must(minority.Get(ctx, o))
		}

		// A write that is under way as the links go may fail. Reads may not, and nor may later writes.
		traffic := c.Load(majority)
		time.Sleep(time.Second)
		c.Lab("cut", out)
		cutAt := time.Now()
		c.Verify(majority)
		c.Eventually("a write on three sites", func() error { return majority[0].Put(ctx, load.Object{Key: "probe", Size: 1e6}) })
		c.Must(traffic.Stop().Only(load.Read).Err())
		traffic = c.Load(majority)
		written := load.TotalSize(c.FillAt(majority, 100e6, labtest.Mixed))
		if got := c.Status().ThreeSiteBytes; got < written {
			t.Errorf("status shows %d bytes on three sites, but %d were written there", got, written)
		}

		replaced.Seed++
		created := load.Object{Key: "created", Size: 1e6}
		c.Must(errors.Join(majority[0].Put(ctx, replaced), majority[1].Delete(ctx, deleted.Key), majority[2].Put(ctx, created)))
		c.Stored = append(c.Stored, replaced, created)
		allRefused(t, map[string]func() error{
			"read of a replaced key": func() error { return minority.Get(ctx, replaced) },
			"read of a deleted key":  func() error { return minority.Get(ctx, deleted) },
			"read of a new key":      func() error { return minority.Get(ctx, created) },
			"list":                   func() error { _, err := minority.List(ctx, ""); return err },
			"write":                  func() error { return minority.Put(ctx, load.Object{Key: "refused", Size: 1000}) },
		})

		time.Sleep(time.Until(cutAt.Add(4 * fixture.DeadAfter)))
		c.Lab("join", out)
		c.Healed()
		time.Sleep(fixture.DeadAfter)
		traffic.StopClean()
		if rebuilt := c.Healed().Repair.RebuiltBytes; rebuilt > 0 {
			t.Errorf("no fragment was lost, yet %d bytes were rebuilt", rebuilt)
		}
		c.Verify(load.Clients{minority})
	})
}

// With one site gone, a read needs every other. One that is late for a moment must be waited for.
func TestReadsOutlastAStallInASiteThatTheyNeed(t *testing.T) {
	labtest.Simulate(t, "", func(t *testing.T, c *labtest.Cluster) {
		c.Fill(100e6, labtest.Mixed)
		late := labtest.Names(c.Processes("gateway", c.Sites[2]))
		c.Lab("cut", c.Sites[3])
		c.Verify(c.At(c.Sites[0]))
		c.Lab("pause", late...)
		read := make(chan error)
		clients := c.At(c.Sites[0])
		for _, pause := range []time.Duration{3 * time.Second, time.Second} { // the second reads begin when the site is known to be silent
			go func() { read <- clients.GetAll(t.Context(), c.Stored, labtest.Batch).Err() }()
			time.Sleep(pause)
		}
		c.Lab("resume", late...)
		c.Must(errors.Join(<-read, <-read))
	})
}

func TestTwoSitesOutRefuseWrites(t *testing.T) {
	labtest.Simulate(t, "", func(t *testing.T, c *labtest.Cluster) {
		c.Fill(50e6, labtest.Mixed)
		refused := load.Object{Key: "refused", Size: 1000}
		put := func() error { return c.Clients[0].Put(t.Context(), refused) }

		// With only their nodes gone the catalog still works, so it is placement that must refuse.
		gone := slices.Concat(c.Nodes(c.Sites[2]), c.Nodes(c.Sites[3]))
		c.Lab("kill", gone...)
		allRefused(t, map[string]func() error{"write as the nodes die": put})
		c.Await("why writes are refused", func(s *report.Status) bool { return s.WritesRefused != "" })
		allRefused(t, map[string]func() error{"write without placement": put})
		if err := put(); err == nil || !strings.Contains(err.Error(), "site") {
			t.Errorf("the refusal does not say why: %v", err)
		}
		c.Lab("start", gone...)
		c.Healed()
		if err := c.Clients[1].Get(t.Context(), refused); load.StatusOf(err) != http.StatusNotFound {
			t.Errorf("a refused write left something: %v", err)
		}

		c.Lab("cut", c.Sites[2])
		c.Lab("cut", c.Sites[3])
		allRefused(t, map[string]func() error{"write with two sites cut off": put})
		c.Lab("join", c.Sites[2])
		c.Lab("join", c.Sites[3])
		c.Eventually("writes again", put)
		c.Healed()
		c.Verify(c.Clients)
	})
}

// allRefused makes requests side by side. Each must get a 503, long before a client would give up.
func allRefused(t *testing.T, requests map[string]func() error) {
	t.Helper()
	const promptly = 20 * time.Second
	done := make(chan struct{})
	for what, request := range requests {
		go func() {
			defer func() { done <- struct{}{} }()
			start := time.Now()
			err := request()
			if took := time.Since(start); load.StatusOf(err) != http.StatusServiceUnavailable || took > promptly {
				t.Errorf("%s: got %v after %s, want a prompt 503", what, err, took)
			} else {
				t.Logf("%s: %v after %s", what, err, took)
			}
		}()
	}
	for range requests {
		<-done
	}
}

func TestAnErasedSiteIsRebuiltWithinTheBudget(t *testing.T) {
	const budget = 5e6 // at which the rebuild outlasts the 5 s that are judged
	labtest.Simulate(t, "", func(t *testing.T, c *labtest.Cluster) {
		c.Fill(250e6, labtest.Mixed)
		site := c.Sites[3]
		held := labtest.Site(c.Healed(), site).Used
		fixture.SetBudget(c, budget)
		traffic := c.Load(c.At(c.Sites[:3]...))
		everything := labtest.Names(c.Processes("", site))
		c.Lab("destroy", everything...)
		time.Sleep(2 * fixture.DeadAfter)
		readings := []labtest.Reading{fixture.RepairReading(c)} // the next status may take seconds
		c.Lab("start", everything...)

		s := c.Await("healthy", func(s *report.Status) bool {
			readings = append(readings, fixture.RepairReading(c))
			return s.Healthy
		})
		c.Must(traffic.Stop().Only(load.Read).Err())
		fixture.AtMost(t, "repair's share of its budget in the busiest 5 s", fixture.Busiest(t, readings)/budget, 1.05)
		fixture.AtMost(t, "bytes lost per byte rebuilt", fixture.PerRebuilt(s.Repair.Totals, held), 1.05)
		c.VerifyAtTolerance(site)
	})
}

func TestFullDisks(t *testing.T) {
	labtest.Simulate(t, "--node-capacity 16MiB --reclaim-after 2s", func(t *testing.T, c *labtest.Cluster) {
		ctx := t.Context()
		traffic := c.Clients.PutAll(ctx, c.Fresh(64*16<<20, load.Sizes{Large: 4e6}), labtest.Batch)
		c.Stored = traffic.Acknowledged()
		for _, s := range traffic {
			if s.Err != nil && load.StatusOf(s.Err) != http.StatusInsufficientStorage {
				t.Fatalf("want 507 from a full cluster, got %v", s.Err)
			}
		}
		if len(c.Stored) == len(traffic) {
			t.Fatal("the cluster took more than it can hold")
		}
		// Attempts that failed take room until they are reclaimed, so a burst can be refused a little early.
		// Repair fills a node to 98%, and twelve nodes of sixteen must be unable to hold what the site has.
		const siteShare, repairRoom = 1.6 / 4, 12 * 0.98 * (16 << 20)
		c.Note("the burst stored %d bytes", load.TotalSize(c.Stored))
		if stored := load.TotalSize(c.Stored); stored < 492e6 {
			t.Errorf("the archive said that it was full at %d bytes, of about 570 MB", stored)
		}
		c.Eventually("more than twelve nodes can hold", func() error {
			for float64(load.TotalSize(c.Stored))*siteShare <= repairRoom {
				o := c.Fresh(4e6, load.Sizes{Large: 4e6})[0]
				err := c.Clients[0].Put(ctx, o)
				if load.StatusOf(err) == http.StatusInsufficientStorage {
					return err
				}
				c.Must(err)
				c.Stored = append(c.Stored, o)
			}
			return nil
		})
		c.Verify(c.Clients)

		site := c.Sites[0]
		lost := slices.Concat(c.Rack(site, 0), c.Rack(site, 1))
		c.Lab("destroy", lost...)
		waiting := func(s *report.Status) bool { return !s.Healthy && strings.Contains(s.Repair.LimitedBy, "room") }
		c.Await("repair waiting for room", waiting)
		c.Verify(c.Clients)
		for _, n := range labtest.Site(c.Await("repair still waiting", waiting), site).Nodes {
			if n.Used > n.Capacity {
				t.Errorf("%s holds %d bytes, over its capacity of %d", n.Name, n.Used, n.Capacity)
			}
		}

		half := len(c.Stored) / 2
		c.Must(c.Clients.DeleteAll(ctx, c.Stored[half:], labtest.Batch).Err())
		c.Stored = c.Stored[:half]
		c.Healed()
		c.Eventually("writes again", func() error { return c.Clients[0].Put(ctx, load.Object{Key: "after", Size: 1e6}) })
		c.VerifyAtTolerance(site)
	})
}
