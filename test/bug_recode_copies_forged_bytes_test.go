package test

import (
	"fmt"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/labtest"
)

// One node may spoil its own fragments, but not the other nodes'. Once it is gone, every object must be as it was written.
func TestRecodingSpreadsNoForgedBytes(t *testing.T) {
	bug.Known(t, "recode_copies_forged_bytes")
	labtest.Simulate(t, thiefsSites+" --reclaim-after 1s --grace-period 1m", func(t *testing.T, c *labtest.Cluster) {
		ctx, out, majority := t.Context(), c.Sites[3], c.At(c.Sites[:3]...)
		c.Run("bucket", "write-once", labtest.Bucket, "--yes")
		c.Lab("cut", out)
		c.Eventually("a write on three sites", func() error { return majority[0].Put(ctx, load.Object{Key: "probe", Size: 1}) })
		for i := range 300 {
			c.Stored = append(c.Stored, load.Object{Key: fmt.Sprint("kept/", i), Seed: uint64(i), Size: 2000})
			c.Must(majority[i%len(majority)].Put(ctx, c.Stored[i]))
		}
		_, file := stolen(c, "admin")
		v := c.Map().Volumes[storedStripes(t, c)[0].Volume]
		hostile := file.Node(v.Nodes[v.Index(0)*v.Width()])
		c.Note("%s has spoilt its copies of %d objects", hostile.Name, spoilOwnCopies(t, c, hostile))

		c.Lab("join", out)
		var warned bool
		for joined := time.Now(); time.Since(joined) < 3*time.Minute; time.Sleep(5 * time.Second) {
			warned = warned || warns(c.Status(), report.ErasingWriteOnce)
		}
		c.Lab("destroy", hostile.Name)
		c.AwaitState("dead", hostile.Name)
		s := c.Healed()
		if wrong := wrongAtAll(t, c, c.Clients); wrong > 0 {
			t.Errorf("the hostile node is gone, and %d of %d write-once objects have other bytes at every site; %d bytes of the old copies are left; warned: %v",
				wrong, len(c.Stored), s.ThreeSiteBytes, warned)
		}
	})
}
