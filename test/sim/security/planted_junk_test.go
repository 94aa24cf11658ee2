package security_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// The junk is stored with a gateway's certificate, on every node that could be the target of the move.
func TestADrainKeepsNoJunkInThePlaceOfATrueFragment(t *testing.T) {
	labtest.Simulate(t, fixture.Eager, func(t *testing.T, c *labtest.Cluster) {
		c.Stored = fixture.PutEach(t, c, "kept/", 1)
		f, _ := forgerOfFirst(t, c)
		truth, _ := f.CopyOn(0)
		drained := f.File.Node(f.Was.Nodes[0])
		for _, n := range f.File.Sites[drained.Site].Nodes {
			if !slices.Contains(f.Was.Nodes, n.ID) {
				f.Plant(n.ID, 0, alike)
			}
		}
		c.Run("drain", drained.Name)
		c.Await("the slot has moved", func(*report.Status) bool { return c.Map().Volumes[f.Was.ID].Nodes[0] != drained.ID })
		time.Sleep(30 * time.Second)

		_, dropped := f.ManifestAt(0)
		f.Was = c.Map().Volumes[f.Was.ID]
		if data, _ := f.CopyOn(0); !bytes.Equal(data, truth) {
			t.Errorf("the new holder has junk; the old one says: %v", dropped)
		}
	})
}
