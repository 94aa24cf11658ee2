package outage_test

import (
	"fmt"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// Every open volume has a node in the rack, and an attempt finds out about only that one.
func TestNoWriteFailsWhenALargeRackDies(t *testing.T) {
	const flags = "--sites 3 --profile mbr --fragments-per-site 4 --racks-per-site 4 --nodes-per-site 64 --gateways-per-site 1 --dead-after 1h"
	labtest.Simulate(t, flags, func(t *testing.T, c *labtest.Cluster) {
		c.Fill(10e6, labtest.Mixed)
		c.Lab("kill", c.Rack("a", 0)...)
		began := time.Now()
		var writes errgroup.Group
		for i, size := range []int64{200e3, 200e3, 1000} {
			o := load.Object{Key: fmt.Sprint("scene-", i), Size: size}
			c.Stored = append(c.Stored, o)
			writes.Go(func() error { return c.Clients[i].Put(t.Context(), o) })
		}
		c.Must(writes.Wait())
		fixture.AtMost(t, "seconds until all are acknowledged", time.Since(began).Seconds(), 10)
		fixture.AtMost(t, "attempts in vain for each", float64(c.Logged("a stripe is written again"))/3, 8)
		c.Verify(c.Clients)
	})
}
