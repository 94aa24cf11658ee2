package test

import (
	"sync"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/ops/recovery"
	"github.com/regrow-archive/regrow/internal/rpc/census"
	"github.com/regrow-archive/regrow/internal/rpc/pki"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/labtest"
)

// A refused write of a write-once bucket comes to the end of its grace period just as a merge begins. The healers have
// decided to erase it, and their calls arrive after the merge has listed it. The test makes those calls, to force the order.
func TestAMergeSetsNothingAsideThatIsBeingErased(t *testing.T) {
	bug.Known(t, "set_aside_of_erased_stripes")
	labtest.Simulate(t, smallAndSlowToFree, func(t *testing.T, c *labtest.Cluster) {
		ctx, o := t.Context(), load.Object{Key: "raced", Size: 300e3}
		c.Run("bucket", "write-once", labtest.Bucket, "--yes")
		finish := putHeldAtItsEnd(t, c.Clients[0], o, nil)
		winnerBegan := stripe.NewBlob(0, time.Now().Add(-time.Second/2)).Stripe(0)
		if c.Must(c.Clients[1].Put(ctx, o)); finish() == nil {
			t.Fatal("a write-once object was overwritten")
		}
		time.Sleep(10 * time.Second)

		c.Must(withSimulatedMetadata(t, c, func(cluster recovery.Cluster) error {
			erase := sync.OnceFunc(func() {
				for _, h := range census.Take(ctx, cluster.File.Sites, cluster.Via).Holdings {
					l, err := protocol.List.Call(ctx, cluster.Via(h.Node.Site), wire.Control, h.Node, &protocol.ListRequest{Slot: h.Slot, Limit: 1})
					if c.Must(err); len(l.Entries) == 0 || l.Entries[0].ID.Compare(winnerBegan) > 0 {
						continue
					}
					identity, err := pki.Load(c.PKI(), cluster.File.Sites[h.Node.Site].Healers[0].Name)
					c.Must(err)
					healer := wire.NewClient(func() *topology.Cluster { return cluster.File }, h.Node.Site, identity)
					_, err = protocol.Free.Call(ctx, healer, wire.Control, h.Node, &protocol.FreeRequest{Slot: h.Slot, Stripes: []stripe.ID{l.Entries[0].ID}})
					healer.Close()
					c.Must(err)
				}
			})
			r, err := recovery.Restore(ctx, cluster, recovery.Options{Merge: []string{"catalog1"}, Progress: func(step string, _, _ int) {
				if step == "filling the catalog" {
					erase()
				}
			}})
			if err == nil && r.SetAside > 0 {
				t.Errorf("%d objects in %s are on no node", r.SetAside, recovery.AsideBucket)
			}
			return err
		}))
	})
}
