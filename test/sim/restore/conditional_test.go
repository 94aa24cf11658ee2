package restore_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// The key is deleted while a slow PUT with If-Match arrives, whose gateway then dies before the commit. In either order of
// the two, the key ends up absent.
func TestSeekingLostObjectsRevivesNoWriteWhoseConditionFailed(t *testing.T) {
	t.Parallel()
	for name, size := range map[string]int64{"small": 1e4, "large": 3e6} {
		t.Run(name, func(t *testing.T) {
			labtest.Simulate(t, fixture.SmallAndSlowToFree+" --gateways-per-site 1 --abandon-after 1m --grace-period 1h --pack-after 1h", func(t *testing.T, c *labtest.Cluster) {
				ctx, client, late := t.Context(), c.At("b")[0], load.Object{Key: "scene", Seed: 1, Size: size}
				c.Must(client.Put(ctx, load.Object{Key: late.Key}))
				finish := fixture.BeginHeldPut(ctx, c.At("a")[0], late, http.Header{"If-Match": {`"d41d8cd98f00b204e9800998ecf8427e"`}})
				c.Must(client.Delete(ctx, late.Key))
				time.Sleep(12 * time.Second) // more than clocks may differ
				members, answer := catalogMembers(c), make(chan error, 1)
				c.Lab("kill", members...)
				go func() { answer <- finish() }()
				time.Sleep(time.Second)
				c.Lab("kill", "a-gateway1")
				c.Note("the PUT got %v", <-answer)
				c.Lab("start", append(members, "a-gateway1")...)
				time.Sleep(2 * time.Minute)
				r := fixture.RestoreMetadata(c, "--lost-objects")
				if err := fixture.SettledRead(t, c, client, late); load.StatusOf(err) != http.StatusNotFound || r.SetAside != 1 {
					t.Errorf("the deleted key gives %v, after %+v", err, r)
				}
			})
		})
	}
}
