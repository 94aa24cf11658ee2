package ledger_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// Only the first site gets the segment, and no read shows its change.
func TestARestoreOpensBesideATornCodedSegmentWithoutOneSitesNodes(t *testing.T) {
	labtest.Simulate(t, fixture.TinySites+" --sites 3 --copies-up-to 0 --dead-after 1h", func(t *testing.T, c *labtest.Cluster) {
		objects := fixture.PutEach(t, c, "kept/", 2)
		time.Sleep(5 * time.Second) // so that no other segment is under way
		unreached, ledgers := slices.Concat(c.Nodes("b"), c.Nodes("c")), ledgersOf(c, "a", "b", "c")
		c.Lab("pause", unreached...)
		ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
		defer cancel()
		c.Note("a delete gives %v", c.At("a")[0].Delete(ctx, objects[0].Key))
		c.Lab("destroy", ledgers...)
		c.Lab("kill", unreached...)
		time.Sleep(10 * time.Second)
		c.Lab("start", append(c.Nodes("c"), ledgers...)...)
		fixture.RestoreMetadata(c)
		c.Eventually("a read", func() error { return c.At("a")[0].Get(t.Context(), objects[1]) })
	})
}
