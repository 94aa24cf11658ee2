package security_test

import (
	"bytes"
	"testing"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// The stripe has no proofs, as if 0.1.0 had written it. Its first holder has junk with the true digest, and is drained.
func TestJunkWithTheTrueDigestOfAnOldStripeIsNotRebuiltWithinASite(t *testing.T) {
	bug.Known(t, "old_junk_is_rebuilt_within_a_site")
	labtest.Simulate(t, fixture.TinySites, func(t *testing.T, c *labtest.Cluster) {
		c.Stored = fixture.PutEach(t, c, "kept/", 1)
		f, m := forgerOfFirst(t, c)
		truth, _ := f.CopyOn(0)
		m.Proofs = nil
		for p := range f.Was.Everywhere().All() {
			f.ReplaceCopy(p, truth, m)
		}
		f.ReplaceCopy(0, sameXXH3(truth), m)
		c.Run("drain", f.File.NodeName(f.Was.Nodes[0]))
		c.Await("the slot has moved", func(*report.Status) bool { return c.Map().Volumes[f.Was.ID].Nodes[0] != f.Was.Nodes[0] })
		f.Was = c.Map().Volumes[f.Was.ID]
		if data, _ := f.CopyOn(0); !bytes.Equal(data, truth) {
			t.Error("the new holder has junk")
		}
	})
}
