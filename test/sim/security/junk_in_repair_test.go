package security_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// The first holder is hostile, and has junk with a manifest to match. test/races has the hostile worker.
func TestAHelperPutsNoJunkOnItsNeighbour(t *testing.T) {
	t.Parallel()
	t.Run("drained", func(t *testing.T) { repairBesideJunk(t) })
	t.Run("a neighbour is lost", func(t *testing.T) { repairBesideJunk(t, 1) })
}

func TestASitesLastHolderPutsNoJunkOnItsNeighbours(t *testing.T) { repairBesideJunk(t, 1, 2) }

func TestAHolderWhoseNeighboursLackAStripeLeavesNoJunkToItsSuccessor(t *testing.T) {
	repairBesideJunkAndGaps(t, fixture.SmallSites, []code.Position{1, 2})
}

// repairBesideJunk has some positions rebuilt, or else the first one moved.
func repairBesideJunk(t *testing.T, lost ...code.Position) {
	repairBesideJunkAndGaps(t, fixture.SmallSites, nil, lost...)
}

func repairBesideJunkAndGaps(t *testing.T, flags string, lacking []code.Position, lost ...code.Position) {
	labtest.Simulate(t, flags, func(t *testing.T, c *labtest.Cluster) {
		c.Stored = fixture.PutEach(t, c, "kept/", 1)
		f, _ := forgerOfFirst(t, c)
		truth, _ := f.CopyOn(0)
		m, err := stripe.ParseManifest(f.Manifest)
		c.Must(err)
		junk := make([]byte, len(truth))
		m.Describe(slices.Repeat([][]byte{junk}, len(m.Digests)))
		f.ReplaceCopy(0, junk, m)
		for _, p := range lacking {
			holder := fixture.Victim{Forger: f, At: p, Node: f.Was.Nodes[p]}
			c.Must(holder.Free(f.File.Sites[f.Was.SiteOf(p)].Healers[0].Name, m.ID))
		}

		moved := lost
		for _, p := range lost {
			c.Lab("destroy", f.File.NodeName(f.Was.Nodes[p]))
		}
		if lost == nil {
			moved = []code.Position{0}
			c.Run("drain", f.File.NodeName(f.Was.Nodes[0]))
		}
		c.Await("the slots have moved", func(*report.Status) bool {
			return !slices.ContainsFunc(moved, func(p code.Position) bool { return c.Map().Volumes[f.Was.ID].Nodes[p] == f.Was.Nodes[p] })
		})
		f.Was = c.Map().Volumes[f.Was.ID]
		for _, p := range moved {
			if data, _ := f.CopyOn(p); !bytes.Equal(data, truth) {
				t.Errorf("the new holder of position %d has junk", p)
			}
		}
	})
}
