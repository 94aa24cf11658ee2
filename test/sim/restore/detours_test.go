package restore_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestWritesGoToAllSitesAfterARestoreWithARackDead(t *testing.T) {
	labtest.Simulate(t, "--nodes-per-site 14 --racks-per-site 7 --gateways-per-site 1", func(t *testing.T, c *labtest.Cluster) {
		c.Fill(2e6, labtest.Mixed)
		c.Lab("kill", c.Rack("a", 0)...)
		fixture.EraseMembers(c, "")
		var clients sync.WaitGroup
		for i := range 8 {
			clients.Go(func() {
				o := load.Object{Key: fmt.Sprint("new", i), Size: []int64{2000, 1.1e6}[i/4]}
				for c.Clients[i%4].Put(t.Context(), o) != nil && pace.Sleep(t.Context(), time.Second) == nil {
				}
			})
		}
		fixture.RestoreMetadata(c)
		clients.Wait()
		for _, v := range c.Map().Volumes {
			if v.Detour {
				t.Errorf("volume %d is a detour, on the sites %v", v.ID, v.Sites)
			}
		}
	})
}
