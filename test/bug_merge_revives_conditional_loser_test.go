package test

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/labtest"
)

// A PUT with If-None-Match is stored after its rival was acknowledged, and hears 503 since the catalog is down. Its
// gateway then dies. The group has lost nothing, so a merge into it must leave the rival current.
func TestAMergeIntoASoundGroupKeepsTheWinnerOfAConditionalRace(t *testing.T) {
	bug.Known(t, "restore_group_conditional")
	labtest.Simulate(t, "--abandon-after 6h", func(t *testing.T, c *labtest.Cluster) {
		ctx, reader, create := t.Context(), c.Clients[2], http.Header{"If-None-Match": {"*"}}
		members := slices.DeleteFunc(labtest.Names(c.Processes("meta", "")), func(name string) bool {
			return !strings.HasPrefix(name, "catalog")
		})
		other := load.Object{Key: "other", Size: 1e3}
		c.Must(reader.Put(ctx, other))

		winner, loser := load.Object{Key: "scene", Seed: 1, Size: 1e4}, load.Object{Key: "scene", Seed: 2, Size: 1e4}
		finishWinner := beginHeldPut(ctx, reader, winner, create)
		finishLoser := beginHeldPut(ctx, c.Clients[0], loser, create)
		c.Must(finishWinner())
		c.Lab("kill", members...)
		if err := finishLoser(); load.StatusOf(err) != http.StatusServiceUnavailable {
			t.Fatalf("without a catalog, the second write got %v", err)
		}
		c.Lab("kill", "a-gateway1")
		c.Lab("start", append(members, "a-gateway1")...)
		c.Healed()
		c.Eventually("the winner is current", func() error { return reader.Get(ctx, winner) })

		c.Run("restore", "--no-backup", "--group", "catalog1")
		c.Eventually("reads work", func() error { return reader.Get(ctx, other) })
		if err := reader.Get(ctx, winner); err != nil {
			t.Fatalf("the winner is not current: %v; the write whose condition failed is: %t", err, reader.Get(ctx, loser) == nil)
		}
	})
}
