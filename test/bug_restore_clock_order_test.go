package test

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/labtest"
)

// One gateway's clock is ahead by less than anything warns of. The second write begins a second after the first was
// acknowledged, so there is no doubt which is the later.
func TestARestoreOrdersOverwritesWhateverTheClocksSay(t *testing.T) {
	bug.Known(t, "restore_clock_order")
	t.Parallel()
	for name, ahead := range map[string]time.Duration{"right clocks": 0, "one is 3 s ahead": 3 * time.Second} {
		t.Run(name, func(t *testing.T) {
			labtest.Simulate(t, smallAndSlowToFree, func(t *testing.T, c *labtest.Cluster) {
				ctx, backup := t.Context(), filepath.Join(t.TempDir(), "backup")
				first, second := load.Object{Key: "latest", Seed: 1, Size: 3000}, load.Object{Key: "latest", Seed: 2, Size: 3000}
				c.Must(c.Sim.Skew(ahead, "a-gateway1"))
				time.Sleep(time.Minute)
				c.Run("backup", backup)
				c.Must(c.At("a")[0].Put(ctx, first))
				time.Sleep(time.Second)
				c.Must(c.At("b")[0].Put(ctx, second))
				if s := c.Healed(); len(s.Problems) > 0 {
					t.Fatalf("the status warns: %+v", s.Problems)
				}

				eraseMembers(c, "catalog")
				restoreMetadata(c, backup)
				if err := settledRead(t, c, c.Clients[0], second); err != nil {
					t.Errorf("the last acknowledged write is not current: %v (a read of the one before gives %v)", err, c.Clients[0].Get(ctx, first))
				}
			})
		})
	}
}
