package replay_test

import (
	"crypto/rand"
	"encoding/base64"
	"slices"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/placement"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/labtest"
)

// 0.2.0 let clients fill 97% of each disk, however large the catalog was. Here the nodes shrink until they are that full.
func TestAnArchiveThatAnEarlierReleaseFilledGoesOnDeleting(t *testing.T) {
	bug.Known(t, "old_full_archive_cannot_prune")
	labtest.Simulate(t, tiny+" --node-capacity 16MiB --rtt 2ms --reclaim-after 1s", func(t *testing.T, c *labtest.Cluster) {
		empty, name := make([]load.Object, 1600), make([]byte, 720)
		for i := range empty {
			rand.Read(name)
			empty[i].Key = base64.URLEncoding.EncodeToString(name)
		}
		c.Must(c.Clients.PutAll(t.Context(), empty, labtest.Batch).Err())
		time.Sleep(130 * time.Second) // two rounds of merges and checkpoints
		c.Fill(30e6, load.Sizes{Large: 2e6})
		used := make(map[string]int64)
		for _, site := range c.Status().Sites {
			for _, n := range site.Nodes {
				used[n.Name] = n.Used
			}
		}
		for _, site := range c.Sim.Topology().Sites {
			for _, n := range site.Nodes {
				n.Capacity = used[n.Name] * 100 / placement.ClientPercent
			}
		}
		c.Must(c.Sim.RemoveNodes()) // which only publishes that
		c.Lab("restart", c.Nodes("")...)
		c.Await("it is full", func(s *report.Status) bool { return s.WritesRefused != "" })
		done := 0
		for batch := range slices.Chunk(empty, 32) {
			if c.Clients.DeleteAll(t.Context(), batch, labtest.Batch).Err() != nil {
				time.Sleep(130 * time.Second)
				if err := c.Clients[0].Delete(t.Context(), batch[0].Key); err != nil {
					t.Fatalf("after %d deletes, the next keeps getting %d", done, load.StatusOf(err))
				}
			}
			done += len(batch)
		}
	})
}
