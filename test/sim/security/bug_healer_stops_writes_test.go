package security_test

import (
	"log/slog"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/meta"
	"github.com/regrow-archive/regrow/internal/meta/clustermap"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// It does not use fixture.DialAs, which would turn the members' rules off.
func TestAHealerStopsNoOtherSitesClients(t *testing.T) {
	bug.Known(t, "healer_stops_writes")
	labtest.Simulate(t, fixture.TinySites, func(t *testing.T, c *labtest.Cluster) {
		identity, file := fixture.Stolen(c, "a-healer1")
		etcd, err := meta.Dial(file, file.Groups[0], 0, identity, slog.New(slog.DiscardHandler))
		c.Must(err)
		defer etcd.Close()
		history := clustermap.FenceOf(etcd)
		h, err := history.Read(t.Context(), nil)
		c.Must(err)
		c.Note("a fence with no evidence gives: %v", history.Fence(t.Context(), h.Head.Era, "for no reason"))
		time.Sleep(5 * time.Second)
		c.Must(c.At("b")[0].Put(t.Context(), load.Object{Key: "later", Size: 3000}))
	})
}
