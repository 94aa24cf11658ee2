package test

import (
	"slices"
	"testing"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/node/store"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/labtest"
)

// A repair takes each manifest from one helper. This one has the true bytes and the true digests, so every piece is
// right, but its manifest names an impossible part size. The other 23 holders have the true one.
func TestOneHelpersMalformedManifestStopsNoRepair(t *testing.T) {
	bug.Known(t, "malformed_manifest_stops_repair")
	t.Parallel()
	for name, alter := range map[string]func(*stripe.Manifest){
		"sound":     func(*stripe.Manifest) {},
		"malformed": func(m *stripe.Manifest) { m.PartSize = 1 << 30 },
	} {
		t.Run(name, func(t *testing.T) {
			labtest.Simulate(t, "--nodes-per-site 8 --fragments-per-site 4 --gateways-per-site 1", func(t *testing.T, c *labtest.Cluster) {
				c.Fill(1e6, load.Sizes{Large: 1e6})
				c.Healed()
				ref := storedStripes(t, c)[0]
				_, file := stolen(c, "admin")
				v := c.Map().Volumes[ref.Volume]
				helper, lost := file.Node(v.Nodes[0]), file.Node(v.Nodes[3])

				c.Lab("kill", helper.Name)
				nodes := c.Processes("node", "")
				dir := nodes[slices.IndexFunc(nodes, func(p labtest.Process) bool { return p.Name == helper.Name })].Dir
				var s *store.Store
				c.Eventually("its folder is free", func() (err error) {
					s, err = store.Open(dir, store.Options{Cluster: file.Name, Node: helper.Name, Capacity: helper.Capacity})
					return err
				})
				stored, err := s.Manifest(v.Slot(0), ref.ID)
				c.Must(err)
				m, err := stripe.ParseManifest(stored)
				c.Must(err)
				f := store.Fragment{Slot: v.Slot(0), Stripe: ref.ID, PartSize: m.PartSize, Data: make([]byte, m.PartSize*v.Code().Parts())}
				c.Must(s.Read(f.Data, f.Slot, f.Stripe, len(f.Data), []store.Span{{Length: len(f.Data)}}))
				alter(m)
				f.Manifest = m.Marshal()
				c.Must(s.Install(t.Context(), f))
				c.Must(s.Close())
				c.Lab("start", helper.Name)
				c.AwaitState("up", helper.Name)

				c.Lab("destroy", lost.Name)
				c.Await("the lost fragment rebuilt", func(s *report.Status) bool { return s.Healthy && s.Repair.RebuiltFragments > 0 })
			})
		})
	}
}
