package outage_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/ops/monitor"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// One site loses its healers and some nodes, as when racks lose power or their switch, while its gateways still
// answer. That is less than the loss of the site, so the other sites must go on writing.
func TestWritesGoOnWhenASiteLosesItsHealersAndSomeNodes(t *testing.T) {
	t.Parallel()
	for _, loss := range []struct {
		name, fault string
		nodes       int
	}{
		{"two racks die", "kill", 4},
		{"every node dies", "kill", 16},
		{"every node is frozen", "pause", 16},
		{"the disks of two racks fail", "fail", 4},
	} {
		t.Run(loss.name, func(t *testing.T) {
			labtest.Simulate(t, "", func(t *testing.T, c *labtest.Cluster) {
				client := c.At("b")[0]
				c.Must(client.Put(t.Context(), load.Object{Key: "before", Size: 1e6}))
				nodes, healers := c.Nodes("d")[:loss.nodes], labtest.Names(c.Processes("healer", "d"))
				if loss.fault == "fail" {
					c.Lab("kill", healers...)
					healers = nil
				}
				c.Lab(loss.fault, slices.Concat(nodes, healers)...)
				time.Sleep(15 * time.Second) // three times dead_after

				ctx, cancel := context.WithTimeout(t.Context(), 40*time.Second)
				defer cancel()
				for _, size := range []int64{1e6, 1e3} {
					if err := client.Put(ctx, load.Object{Key: "after", Size: size}); err != nil {
						t.Fatalf("a PUT of %d bytes in another site failed: %v", size, err)
					}
				}
			})
		})
	}
}

// Gateways of site d answer everybody, and cannot reach their nodes, which their healer does.
func TestWritesGoOnWhenASitesGatewaysCannotReachItsNodes(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]struct {
		gateways int
		silently bool
	}{"both are refused": {2, false}, "both get no answer": {2, true}, "one is refused": {1, false}} {
		t.Run(name, func(t *testing.T) {
			labtest.Simulate(t, fixture.TinySites+" --gateways-per-site 2", func(t *testing.T, c *labtest.Cluster) {
				client, cut := c.At("b")[0], labtest.Names(c.Processes("gateway", "d"))[:fault.gateways]
				c.Stored = fixture.PutEach(t, c, "before/", 1)
				c.Must(c.Sim.Bar(cut, c.Nodes("d"), fault.silently))
				for began := time.Now(); time.Since(began) < 20*time.Second; time.Sleep(200 * time.Millisecond) {
					_ = client.Put(t.Context(), load.Object{Key: "meanwhile", Size: 1e3})
				}

				ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
				defer cancel()
				for i, size := range []int64{1e6, 1e3} {
					c.Stored = append(c.Stored, load.Object{Key: fmt.Sprint("after/", i), Size: size})
					if err := client.Put(ctx, c.Stored[len(c.Stored)-1]); err != nil {
						t.Fatalf("a PUT of %d bytes in another site failed: %v", size, err)
					}
				}
				c.Must(client.Delete(ctx, "meanwhile"))
				fixture.AwaitProblem(t, c, "requests-fail", cut[0])

				c.Must(c.Sim.Bar(cut, nil, false))
				c.Await("all is well", func(s *report.Status) bool { return s.Healthy && len(s.Problems) == 0 })
				c.Verify(c.Clients)
			})
		})
	}
}

// The nodes answer later than a gateway's probes wait, and soon enough for their healers. Their gateways do reach them.
func TestSlowNodesPutNoSiteOut(t *testing.T) {
	labtest.Simulate(t, fixture.TinySites, func(t *testing.T, c *labtest.Cluster) {
		c.Must(c.Sim.Slow(2*time.Second, slices.Concat(c.Nodes("b"), c.Nodes("c"))...))
		for began := time.Now(); time.Since(began) < 40*time.Second; time.Sleep(time.Second) {
			_ = c.At("a")[0].Put(t.Context(), load.Object{Key: "meanwhile", Size: 1e3})
		}
		c.Stored = fixture.PutEach(t, c, "after/", 4)
		if s := c.Status(); fixture.Warns(s, "no-gateway") {
			t.Errorf("the problems are %+v", s.Problems)
		}
	})
}

// A site that has no gateway counts as out: nothing can read its fragments, or repair from them.
func TestASiteWithoutAGatewayCountsAsOutInTheStatus(t *testing.T) {
	labtest.Simulate(t, fixture.IdlesCheaply, func(t *testing.T, c *labtest.Cluster) {
		objects := c.Fill(20e6, fixture.SmallFiles)
		c.Healed()

		c.Lab("kill", labtest.Names(c.Processes("gateway", "d"))...)
		time.Sleep(30 * time.Second)
		s := c.Status()
		if margin, _ := monitor.LowestMargin(s); s.Healthy || margin > 2 {
			t.Errorf("with one site out the status says %q: healthy is %t, the margins are %v, and the problems %v",
				monitor.Judge(s).Headline, s.Healthy, s.StripesByMargin, s.Problems)
		}

		c.Lab("kill", labtest.Names(c.Processes("gateway", "c"))...)
		time.Sleep(30 * time.Second)
		read := c.At("a").GetAll(t.Context(), objects, labtest.Batch).Summary()
		if s = c.Status(); s.Healthy {
			t.Errorf("with two sites out %d of %d reads fail, and yet healthy is true, the margins are %v, and the problems %v",
				read.Failed, read.Requests, s.StripesByMargin, s.Problems)
		}
	})
}

func TestTheStatusNamesASiteWithoutAHealerOrAGateway(t *testing.T) {
	labtest.Simulate(t, fixture.IdlesCheaply, func(t *testing.T, c *labtest.Cluster) {
		for _, role := range []string{"healer", "gateway"} {
			names := labtest.Names(c.Processes(role, "d"))
			c.Lab("kill", names...)
			c.Await("its name", func(s *report.Status) bool {
				return !s.Healthy && slices.ContainsFunc(s.Problems, func(p report.Problem) bool {
					return string(p.Kind) == "no-"+role && p.Subject == "d"
				})
			})
			c.Lab("start", names...)
			c.Await("no problem", func(s *report.Status) bool { return s.Healthy && len(s.Problems) == 0 })
		}
	})
}

// Whatever else it misses, the status is not healthy while a gateway fails its clients.
func TestTheStatusNamesAGatewayWhoseRequestsFail(t *testing.T) {
	labtest.Simulate(t, "--gateways-per-site 1", func(t *testing.T, c *labtest.Cluster) {
		gone := slices.Concat(c.Nodes("c"), c.Nodes("d"))
		c.Lab("kill", gone...)
		c.Await("a refusal", func(s *report.Status) bool { return s.WritesRefused != "" })
		for range 8 {
			if err := c.At("a")[0].Put(t.Context(), load.Object{Key: "refused", Size: 1e3}); err == nil {
				t.Fatal("two sites took a write")
			}
		}
		if s := c.Status(); !fixture.Warns(s, "requests-fail") {
			t.Errorf("the problems are %+v", s.Problems)
		}
		c.Lab("start", gone...)
		c.Healed()
	})
}

// Its requests are too few, and too far apart, to show by themselves that most fail.
func TestTheStatusNamesALittleUsedGatewayThatReachesNoMember(t *testing.T) {
	labtest.Simulate(t, fixture.TinySites, func(t *testing.T, c *labtest.Cluster) {
		c.Stored = fixture.PutEach(t, c, "kept/", 1)
		cut := []string{"d-gateway1"}
		members := slices.DeleteFunc(labtest.Names(c.Processes("meta", "")), func(name string) bool { return !strings.HasPrefix(name, "catalog1-") })
		c.Must(c.Sim.Bar(cut, append(members, labtest.Names(c.Processes("ledger", ""))...), false))
		time.Sleep(10 * time.Second)
		if c.At("d")[0].Get(t.Context(), c.Stored[0]) == nil {
			t.Fatal("it reads without the catalog")
		}
		time.Sleep(10 * time.Second)
		if s := c.Status(); s.Healthy || !fixture.Warns(s, "requests-fail") {
			t.Errorf("healthy is %t, with %+v", s.Healthy, s.Problems)
		}
		c.Must(c.Sim.Bar(cut, nil, false))
		c.Healed()
	})
}
