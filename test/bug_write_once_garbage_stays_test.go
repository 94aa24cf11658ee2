package test

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/labtest"
)

// With the default grace period of a week, this is a site whose healers' machines are patched and rebooted every five days.
func TestGarbageInAWriteOnceBucketGoesAlthoughHealersRestartWithinEachGracePeriod(t *testing.T) {
	bug.Known(t, "write_once_garbage_stays")
	const grace = 28 * time.Second
	labtest.Simulate(t, idlesCheaply+" --grace-period 28s --audit-every 5s --abandon-after 5s --reclaim-after 1s --scrub-rate 0", func(t *testing.T, c *labtest.Cluster) {
		c.Run("bucket", "write-once", labtest.Bucket, "--yes")
		time.Sleep(3 * time.Second)
		u, err := c.Clients[0].StartUpload(t.Context(), load.Object{Key: "aborted", Size: 6e6})
		c.Must(err)
		c.Must(u.SendParts(t.Context(), 6e6))
		c.Must(u.Abort(t.Context()))
		for range 6 {
			time.Sleep(grace * 5 / 7)
			c.Lab("restart", labtest.Names(c.Processes("healer", "a"))...)
		}
		time.Sleep(5 * time.Second)
		s := c.Status()
		if calm, restarted := labtest.Site(s, "b").Used, labtest.Site(s, "a").Used; restarted > calm+500e3 {
			t.Errorf("after four grace periods site b holds %d bytes, and site a still %d", calm, restarted)
		}
	})
}
