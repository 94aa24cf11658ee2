package security_test

import (
	"slices"
	"testing"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// One node has zeros in the place of its copy, with a manifest to match.
func TestACheckThatReadsFindsJunkWithItsOwnManifest(t *testing.T) {
	bug.Known(t, "junk_passes_the_check")
	labtest.Simulate(t, fixture.TinySites, func(t *testing.T, c *labtest.Cluster) {
		c.Stored = fixture.PutEach(t, c, "kept/", 1)
		_, file := fixture.Stolen(c, "admin")
		ref := fixture.StoredStripes(t, c)[0]
		f := &fixture.Forger{Cluster: c, T: t, File: file, Victim: ref, Was: c.Map().Volumes[ref.Volume]}
		var err error
		f.Manifest, err = f.ManifestAt(0)
		c.Must(err)
		m, err := stripe.ParseManifest(f.Manifest)
		c.Must(err)
		zeros := make([]byte, m.PartSize*f.Was.Code().Parts())
		m.Describe(slices.Repeat([][]byte{zeros}, len(m.Digests)))
		f.ReplaceCopy(0, zeros, m)

		operator, err := c.Admin()
		c.Must(err)
		defer operator.Close()
		result, err := operator.Check(t.Context(), "", "", protocol.OnDisk, func(int64) {})
		c.Must(err)
		if len(result.Degraded) != 1 {
			t.Errorf("the check gives %+v", result)
		}
	})
}
