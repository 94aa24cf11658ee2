package restore_test

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// All attempts at a write share one reference, so one that failed must not be set aside beside the one that was committed.
func TestSeekingLostObjectsLeavesAWriteThatWasTriedTwiceAlone(t *testing.T) {
	labtest.Simulate(t, fixture.SmallSites+" --abandon-after 15s --reclaim-after 1s --audit-every 5s --grace-period 40s --dead-after 1m", func(t *testing.T, c *labtest.Cluster) {
		c.Run("bucket", "write-once", labtest.Bucket, "--yes")
		time.Sleep(5 * time.Second)
		c.Lab("pause", c.Nodes("c")...)
		c.Fill(100e3, load.Sizes{Large: 10e3})
		c.Lab("resume", c.Nodes("c")...)
		time.Sleep(2 * time.Second)
		if r := fixture.RestoreMetadata(c, "--lost-objects"); r.SetAside > 0 || r.ReadBytes == 0 {
			t.Errorf("with no object lost, and failed attempts to read, the search gives %+v", r)
		}
		time.Sleep(2 * time.Minute)
		c.Verify(c.Clients)
	})
}
