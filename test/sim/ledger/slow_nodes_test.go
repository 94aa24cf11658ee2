package ledger_test

import (
	"cmp"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// With a fourth site, writes would go round the late one.
const needsEverySite = fixture.IdlesCheaply + " --sites 3 --dead-after 1h"

func TestASiteWhoseNodesAreAllVeryLateOnlyDelaysAWrite(t *testing.T) {
	labtest.Simulate(t, needsEverySite, func(t *testing.T, c *labtest.Cluster) {
		slowSite(c)
		began := time.Now()
		err := put(t.Context(), c.Clients[0], "k", "text", nil)
		t.Logf("it took %v", time.Since(began))
		c.Must(err)
		if s := c.Status(); !s.Healthy {
			t.Errorf("it takes writes, and the status says %+v", s.Problems)
		}
	})
}

func TestTheStatusSaysAtOnceThatTheLogCannotBeStored(t *testing.T) {
	labtest.Simulate(t, fixture.IdlesCheaply, func(t *testing.T, c *labtest.Cluster) {
		c.Must(c.Sim.Bar(labtest.Names(c.Processes("ledger", "")), labtest.Names(c.Processes("gateway", "")), false))
		if s := c.Status(); !fixture.Warns(s, report.NotWritable) {
			t.Errorf("the problems are %+v", s.Problems)
		}
	})
}

func slowSite(c *labtest.Cluster) {
	for _, by := range []string{"2s", "5s"} {
		c.Lab("slow", append(c.Nodes("b"), "--by", by)...)
		time.Sleep(20 * time.Second)
	}
}

// Now a change waits for others' segments too, and so does each step of one that takes several.
func TestEveryKindOfChangeOutwaitsAVeryLateSite(t *testing.T) {
	makeEveryKindOfChange(t, needsEverySite)
}

func TestEveryKindOfChangeSucceedsBesideAVeryLateFourthSite(t *testing.T) {
	makeEveryKindOfChange(t, fixture.IdlesCheaply+" --dead-after 1h")
}

func makeEveryKindOfChange(t *testing.T, flags string) {
	labtest.Simulate(t, flags, func(t *testing.T, c *labtest.Cluster) {
		slowSite(c)
		ctx := t.Context()
		var clients sync.WaitGroup
		for i, via := range c.Clients {
			clients.Go(func() {
				time.Sleep(time.Duration(i) * time.Second)
				key := fmt.Sprint("k", i)
				err := cmp.Or(put(ctx, via, key, "first", nil), put(ctx, via, key, "second", nil), via.Delete(ctx, key))
				if err != nil {
					t.Error(err)
				}
			})
		}
		for _, r := range []load.Request{{Method: http.MethodDelete, Query: url.Values{"cors": {""}}}, {Method: http.MethodPost, Key: "big", Query: url.Values{"uploads": {""}}}} {
			began := time.Now()
			answer, err := c.Clients[0].Do(ctx, r)
			if t.Logf("%s %v took %v", r.Method, r.Query, time.Since(began)); err != nil {
				t.Error(err)
				break
			}
			answer.Body.Close()
		}
		clients.Wait()
	})
}

// The delete is applied at once, and its segment is on its way to the late site when the outage begins.
func TestAChangeThatWaitsForTheArchiveIsRefusedInTimeIfAnOutageBegins(t *testing.T) {
	ledgers := func(c *labtest.Cluster) []string { return labtest.Names(c.Processes("ledger", "")) }
	nodes := func(c *labtest.Cluster) []string { return slices.Concat(c.Nodes("b"), c.Nodes("c")) }
	const patience, segmentFails = 5500 * time.Millisecond, 15 * time.Second
	for name, outage := range map[string]struct {
		begin  func(*labtest.Cluster)
		within time.Duration
	}{
		"the ledgers are paused": {func(c *labtest.Cluster) { c.Lab("pause", ledgers(c)...) }, patience},
		"the site is cut off":    {func(c *labtest.Cluster) { c.Lab("cut", "a") }, patience},
		// Nodes that are known to be late get longer before they count as silent.
		"the nodes are paused": {func(c *labtest.Cluster) { c.Lab("pause", nodes(c)...) }, segmentFails},
	} {
		t.Run(name, func(t *testing.T) {
			labtest.Simulate(t, needsEverySite, func(t *testing.T, c *labtest.Cluster) {
				via := c.At("a")[0]
				c.Must(put(t.Context(), via, "k", "text", nil))
				slowSite(c)
				var client sync.WaitGroup
				client.Go(func() {
					began := time.Now()
					err := via.Delete(t.Context(), "k")
					took := time.Since(began)
					if t.Log(took, err); load.StatusOf(err) != http.StatusServiceUnavailable || took > outage.within {
						t.Errorf("after %v: %v", took, err)
					}
				})
				time.Sleep(time.Second)
				outage.begin(c)
				client.Wait()
			})
		})
	}
}
