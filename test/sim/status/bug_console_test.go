package status_test

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/ops/monitor"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// The page keeps its last verdict until the monitor gives the next. It asks 2 s after each answer, and has just had one.
func TestTheConsoleTakesHealthyBackSoonAfterACut(t *testing.T) {
	bug.Known(t, "healthy_outlasts_a_cut")
	labtest.Simulate(t, fewNodes+" --dead-after 1h", func(t *testing.T, c *labtest.Cluster) {
		client, err := c.Sim.Admin()
		c.Must(err)
		defer client.Close()
		m := monitor.New(t.Context(), func(ctx context.Context) (*report.Status, error) { return client.Status(ctx, false) }, 0)
		c.Healed()
		healthy := m.Latest().Verdict().Headline
		c.Lab("cut", "c")
		cut := time.Now()
		for shown := healthy; shown == healthy && time.Since(cut) < time.Minute; {
			time.Sleep(2 * time.Second)
			shown = m.Latest().Verdict().Headline
		}
		fixture.AtMost(t, "seconds for which the verdict stayed "+healthy, time.Since(cut).Seconds(), 3)
	})
}

func TestUploadsThatFailAreNotCountedAsStored(t *testing.T) {
	bug.Known(t, "stored_counts_failed_uploads")
	labtest.Simulate(t, fewNodes+" --dead-after 1h", func(t *testing.T, c *labtest.Cluster) {
		c.Fill(2e6, load.Sizes{Large: 1e6})
		before := c.Healed().StoredBytes
		c.Lab("kill", labtest.Names(c.Processes("ledger", ""))[:3]...)
		var clients sync.WaitGroup
		for i, via := range c.Clients {
			clients.Go(func() {
				if err := via.Put(t.Context(), load.Object{Key: fmt.Sprint("failed", i), Size: 2e6}); load.StatusOf(err) != http.StatusServiceUnavailable {
					t.Errorf("without most ledgers a PUT gives %v", err)
				}
			})
		}
		clients.Wait()
		time.Sleep(30 * time.Second)
		if after := c.Status().StoredBytes; after > before {
			t.Errorf("uploads that all failed raised the stored bytes from %d to %d", before, after)
		}
	})
}
