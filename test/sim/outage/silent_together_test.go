package outage_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// Five nodes in each of two sites fall silent just as the reads begin. That is within the tolerance.
func TestAReadDoesNotWaitOutEachSilentNode(t *testing.T) {
	const flags = "--nodes-per-site 12 --racks-per-site 4 --gateways-per-site 1 --rtt 4ms --link 0 --gateway-memory 2GiB --dead-after 300s --in-memory"
	labtest.Simulate(t, flags, func(t *testing.T, c *labtest.Cluster) {
		o, random := load.Object{Key: "large", Size: 64 << 20}, labtest.Seed(t).Rand()
		c.Must(c.Clients[0].Put(t.Context(), o))
		for range 3 {
			var silent []string
			for _, site := range c.Sites[:2] {
				nodes := c.Nodes(site)
				random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
				silent = slices.Concat(silent, nodes[:5])
			}
			c.Lab("pause", silent...)
			began := time.Now()
			var reads sync.WaitGroup
			for _, client := range c.Clients {
				reads.Go(func() {
					if err := client.Get(t.Context(), o); err != nil {
						t.Error(err)
					}
				})
			}
			reads.Wait()
			fixture.AtMost(t, "seconds for the slowest read", time.Since(began).Seconds(), 15)
			c.Lab("resume", silent...)
			time.Sleep(3 * time.Second)
		}
	})
}
