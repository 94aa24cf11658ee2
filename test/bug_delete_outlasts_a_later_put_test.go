package test

import (
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/labtest"
)

// A key is deleted while a PUT of it is under way, by a gateway whose clock is ahead. The audit frees verdicts by their
// dates, and here it stops between the two. The test frees the earlier one itself, since that takes a rare chance.
func TestARestoreKeepsAPutWhoseVerdictWasFreedBeforeAnEarlierDeletes(t *testing.T) {
	bug.Known(t, "delete_outlasts_a_later_put")
	labtest.Simulate(t, smallAndSlowToFree+" --gateways-per-site 1", func(t *testing.T, c *labtest.Cluster) {
		ctx, o := t.Context(), load.Object{Key: "scene", Size: 100e3}
		c.Must(c.Sim.Skew(4*time.Second, "a-gateway1"))
		time.Sleep(20 * time.Second)
		finish := putHeldAtItsEnd(t, c.At("b")[0], o, nil)
		c.Must(c.At("a")[0].Delete(ctx, o.Key))
		c.Must(finish())
		horizon := time.Now().Add(time.Second)

		_, file := stolen(c, "admin")
		volumes := c.Map().Volumes
		for _, site := range file.Sites {
			identity, _ := stolen(c, site.Healers[0].Name)
			healer := wire.NewClient(func() *topology.Cluster { return file }, site.ID, identity)
			for _, v := range volumes {
				for p := range v.Positions(site.ID).All() {
					l, err := protocol.List.CallNode(ctx, healer, wire.Control, v.Nodes[p], &protocol.ListRequest{Slot: v.Slot(p)})
					c.Must(err)
					for _, e := range l.Entries {
						if e.ID.Verdict() && e.ID.Blob().Time().Before(horizon) {
							_, err := protocol.Free.CallNode(ctx, healer, wire.Control, v.Nodes[p], &protocol.FreeRequest{Slot: v.Slot(p), Stripes: []stripe.ID{e.ID}})
							c.Must(err)
						}
					}
				}
			}
			healer.Close()
		}
		eraseMembers(c, "catalog1")
		restoreMetadata(c, "--no-backup")
		if err := settledRead(t, c, c.Clients[1], o); err != nil {
			t.Errorf("the acknowledged object gives %v", err)
		}
	})
}
