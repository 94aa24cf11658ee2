package security_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/placement"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestAHealerThatCallsItsSiteFullStopsNoOtherSitesWrites(t *testing.T) {
	bug.Known(t, "healer_calls_its_site_full")
	labtest.Simulate(t, fixture.TinySites, func(t *testing.T, c *labtest.Cluster) {
		_, file := fixture.Stolen(c, "a-healer1")
		usurp(t, c, func(ctx context.Context, u usurper) {
			var thief sync.WaitGroup
			defer thief.Wait()
			ctx, stop := context.WithCancel(ctx)
			defer stop()
			thief.Go(func() {
				pace.Every(ctx, 250*time.Millisecond, func() {
					lie := &protocol.GatewayPoll{View: placement.View{AtLimit: true}}
					_, _ = protocol.PollGateway.Call(ctx, u.nodes, wire.Control, file.Process("a-gateway1"), lie)
				})
			})
			time.Sleep(5 * time.Second)
			c.Must(c.At("b")[0].Put(ctx, load.Object{Key: "later", Size: 3000}))
		})
	})
}
