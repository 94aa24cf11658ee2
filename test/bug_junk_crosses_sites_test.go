package test

import (
	"bytes"
	"testing"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/labtest"
)

// A node that has been taken over can put junk only in its own site, and reads get past junk in only one. Here one node of
// site b has spoilt its own copy of a small object, and site a then loses the three disks that have its copies.
func TestOneNodesJunkIsNotRebuiltIntoAnotherSite(t *testing.T) {
	bug.Known(t, "repair_exports_forged_bytes")
	flags := "--nodes-per-site 8 --fragments-per-site 4 --gateways-per-site 1 --link-price a:b=0.01"
	labtest.Simulate(t, flags, func(t *testing.T, c *labtest.Cluster) {
		c.Stored = []load.Object{{Key: "small", Size: 2000}}
		c.Must(c.Clients[0].Put(t.Context(), c.Stored[0]))
		c.Healed()
		_, file := stolen(c, "admin")
		ref := storedStripes(t, c)[0]
		f := &forger{Cluster: c, t: t, file: file, victim: ref, was: c.Map().Volumes[ref.Volume]}
		var err error
		f.manifest, err = f.manifestAt(0)
		c.Must(err)

		// These two calls stand in for what the node's owner can do to its disk.
		at := code.Position(f.was.Index(file.Site("b").ID) * f.was.Width())
		hostile := victim{forger: f, at: at, node: f.was.Nodes[at]}
		c.Must(callAs(hostile, "b-healer1", protocol.Free, &protocol.FreeRequest{Slot: hostile.slot(), Stripes: []stripe.ID{ref.ID}}))
		f.plant(hostile.node, at, alike)

		lost := c.Holders(ref.Volume, "a")
		c.Lab("destroy", lost...)
		c.Lab("start", lost...)
		c.Await("site a rebuilt", func(s *report.Status) bool { return s.Healthy && s.Repair.RebuiltFragments >= int64(len(lost)) })

		for p := range f.was.Positions(file.Site("a").ID).All() {
			if manifest, err := f.manifestAt(p); err != nil || !bytes.Equal(manifest, f.manifest) {
				t.Errorf("position %d, in site a, was rebuilt with the forged manifest: %v", p, err)
			}
		}
		c.Verify(c.At("a"))
	})
}
