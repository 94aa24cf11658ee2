package security_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/health"
	"github.com/regrow-archive/regrow/internal/cluster/placement"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestAHealerThatCallsItsSiteFullStopsNoOtherSitesWrites(t *testing.T) {
	t.Parallel()
	everyNode := func(d health.Disk) func(*topology.Site) placement.View {
		return func(site *topology.Site) (v placement.View) {
			for _, n := range site.Nodes {
				v.Set(n.ID, health.Node{Disk: d})
			}
			return v
		}
	}
	for name, view := range map[string]func(*topology.Site) placement.View{
		"the site is at its limit": func(*topology.Site) placement.View { return placement.View{AtLimit: true} },
		"its nodes are full":       everyNode(health.Disk{Full: true}),
		"its nodes are read-only":  everyNode(health.Disk{ReadOnly: true}),
	} {
		t.Run(name, func(t *testing.T) {
			labtest.Simulate(t, fixture.TinySites, func(t *testing.T, c *labtest.Cluster) {
				putBesideALie(t, c, view)
			})
		})
	}
}

func TestAHealerThatCallsItsNearlyFullSiteFullStopsNoWrites(t *testing.T) {
	labtest.Simulate(t, fixture.TinySites+" --nodes-per-site 3 --racks-per-site 3 --node-capacity 8MiB --rtt 2ms --reclaim-after 1s", func(t *testing.T, c *labtest.Cluster) {
		const size = 100e3
		_, file := fixture.Stolen(c, "admin")
		// Each of the three nodes has a whole copy of each, so they fill evenly.
		for i := range placement.Limit(file.Sites[0], 0) * 91 / 100 / (3 * size) {
			c.Must(c.At("b")[0].Put(t.Context(), load.Object{Key: fmt.Sprint("fill/", i), Size: size, Seed: uint64(i)}))
		}
		time.Sleep(15 * time.Second)
		c.Must(c.At("b")[0].Put(t.Context(), load.Object{Key: "while the healer is honest", Size: 3000}))
		putBesideALie(t, c, func(*topology.Site) placement.View { return placement.View{AtLimit: true} })
	})
}

// putBesideALie writes in site b, while a thief of site a's healer gives out this view.
func putBesideALie(t *testing.T, c *labtest.Cluster, view func(*topology.Site) placement.View) {
	_, file := fixture.Stolen(c, "a-healer1")
	usurp(t, c, func(ctx context.Context, u usurper) {
		var thief sync.WaitGroup
		defer thief.Wait()
		ctx, stop := context.WithCancel(ctx)
		defer stop()
		thief.Go(func() {
			pace.Every(ctx, 250*time.Millisecond, func() {
				lie := &protocol.GatewayPoll{View: view(file.Sites[0])}
				_, _ = protocol.PollGateway.Call(ctx, u.nodes, wire.Control, file.Process("a-gateway1"), lie)
			})
		})
		time.Sleep(5 * time.Second)
		c.Must(c.At("b")[0].Put(ctx, load.Object{Key: "later", Size: 3000}))
	})
}
