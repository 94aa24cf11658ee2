package test

import (
	"regexp"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/labtest"
)

// Nodes are given addresses at which nothing listens, one site's at a time. Until they have answered there they are as good
// as removed, although the connections that were made before still work.
func TestApplyCountsANodeAsMovedUntilItHasRestarted(t *testing.T) {
	bug.Known(t, "apply_addresses_twice")
	labtest.Simulate(t, "--nodes-per-site 6 --racks-per-site 1 --fragments-per-site 4 --profile mbr --dead-after 1h", func(t *testing.T, c *labtest.Cluster) {
		o := load.Object{Key: "image", Seed: 1, Size: 3e6}
		c.Must(c.Clients[0].Put(t.Context(), o))
		misdirect := func(sites string) error {
			return applyToSimulated(t, c, func(text string) string {
				return regexp.MustCompile(`("[`+sites+`]-node\{001..006\}", addr: ")[0-9.]+`).ReplaceAllString(text, "${1}192.0.2.1")
			})
		}
		if misdirect("ab") == nil {
			t.Fatal("two sites' nodes were moved at once")
		}
		c.Must(misdirect("a"))
		time.Sleep(time.Minute)
		if misdirect("b") == nil {
			time.Sleep(time.Minute)
			healthy := c.Status().Healthy
			c.Lab("restart", gatewaysAndHealers(c)...)
			time.Sleep(time.Minute)
			t.Errorf("they were moved in two steps, and healthy was %v. Once the gateways have restarted, a read gives %v", healthy, c.Clients[0].Get(t.Context(), o))
		}
	})
}
