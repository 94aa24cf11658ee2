package metadata_test

import (
	"cmp"
	"fmt"
	"strings"
	"testing"

	"github.com/regrow-archive/regrow/internal/clustermap"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// Nothing that runs after the rollback has seen the map before it, and no volume or epoch is lost. So only tokens can show it.
func TestAMapThatGoesBackWithinATimeWithoutGatewaysIsFenced(t *testing.T) {
	c := labtest.Start(t, strings.Fields(fixture.TinySites+" --dead-after 5m")...)
	gateways, healers := labtest.Names(c.Processes("gateway", "")), labtest.Names(c.Processes("healer", ""))
	c.Lab("kill", gateways...)
	rollBack := c.CopyGroup("map")
	etcd := fixture.DialAs(c, "admin", 0)
	defer etcd.Close()
	var first uint64
	c.Eventually("two later tokens are confirmed", func() error {
		h, err := clustermap.FenceOf(etcd).Read(t.Context(), nil)
		if err != nil {
			return err
		}
		if first = cmp.Or(first, h.Head.Seq); h.Confirmed(len(c.Sites)).Seq < first+2 {
			return fmt.Errorf("the last is number %d", h.Head.Seq)
		}
		return nil
	})
	c.Lab("kill", healers...)
	rollBack()
	c.Lab("start", append(healers, gateways...)...)
	c.AwaitFence("map")
}
