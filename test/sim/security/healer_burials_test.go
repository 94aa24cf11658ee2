package security_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// A healer of site a sees on its own nodes the stripes of a write that is under way in site b, and buries them.
func TestAHealerStopsNoOtherSitesClients(t *testing.T) {
	labtest.Simulate(t, fixture.TinySites, func(t *testing.T, c *labtest.Cluster) {
		finish := fixture.PutHeldAtItsEnd(t, c.At("b")[0], load.Object{Key: "slow", Size: 80e6}, nil)
		time.Sleep(5 * time.Second)
		var seen []stripe.ID
		fixture.FreeAsHealers(t, c, func(id stripe.ID, site topology.SiteID, _ code.Position) bool {
			if site == 0 && !id.Reserved() {
				seen = append(seen, id)
			}
			return false
		})
		ledgers := fixture.DialAs(c, "a-healer1", 1)
		defer ledgers.Close()
		dead, err := catalog.New([]*clientv3.Client{ledgers}).Settle(t.Context(), seen, time.Time{})
		c.Note("of %d fragments under way, the healer buries %d stripes (%v)", len(seen), len(dead), err)
		c.Must(finish())
	})
}

// The healer keeps burying all that its nodes have, and the next attempts of the same writes.
func TestAHealerThatBuriesAllItSeesFailsNoWrite(t *testing.T) {
	labtest.Simulate(t, fixture.TinySites, func(t *testing.T, c *labtest.Cluster) {
		ledgers := fixture.DialAs(c, "a-healer1", 1)
		defer ledgers.Close()
		records, nodes, volumes := catalog.New([]*clientv3.Client{ledgers}), nodesAsHealer(t, c), c.Map().Volumes
		var thief, clients sync.WaitGroup
		defer thief.Wait()
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		thief.Go(func() {
			for seen := make(map[stripe.ID]bool); ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
				for _, ref := range listIn(ctx, nodes, volumes) {
					if id := ref.ID; !seen[id] {
						seen[id] = true
						for next := range uint16(3) {
							thief.Go(func() { _, _ = records.Settle(ctx, []stripe.ID{id.Blob().Stripe(id.Seq() + next)}, time.Time{}) })
						}
					}
				}
			}
		})
		for i, size := range []int64{2000, 2000, 2000, 2e6, 12e6, 80e6} {
			o := load.Object{Key: fmt.Sprint("whole", i), Size: size}
			c.Stored = append(c.Stored, o)
			clients.Go(func() {
				if err := c.At("b")[0].Put(ctx, o); err != nil {
					t.Errorf("a PUT of %d bytes gives %v", size, err)
				}
			})
		}
		clients.Wait()
		o := load.Object{Key: "in parts", Size: 15 << 20}
		upload, err := c.At("c")[0].StartUpload(ctx, o)
		c.Must(err)
		c.Must(upload.SendParts(ctx, 5<<20))
		c.Must(upload.Complete(ctx))
		stop()
		c.Stored = append(c.Stored, o)
		c.Verify(c.At("d"))
	})
}

func TestAHealerFillsNoLedgerWithTombstones(t *testing.T) {
	const capacity = 16 << 20
	labtest.Simulate(t, fixture.TinySites+" --ledger-capacity 16MiB", func(t *testing.T, c *labtest.Cluster) {
		ledgers := fixture.DialAs(c, "a-healer1", 1)
		defer ledgers.Close()
		for i := range 200 {
			blob := stripe.NewBlob(0, time.Now().AddDate(i%2, 0, 0))
			var madeUp []stripe.ID
			for seq := range uint16(1000) {
				madeUp = append(madeUp, blob.Stripe(seq))
			}
			_, _, _ = catalog.New([]*clientv3.Client{ledgers}).SettleToErase(t.Context(), madeUp, time.Time{})
		}
		marks, err := ledgers.Get(t.Context(), "m", clientv3.WithPrefix())
		c.Must(err)
		bytes := 0
		for _, kv := range marks.Kvs {
			bytes += len(kv.Value)
		}
		fixture.AtMost(t, "percent of a ledger in tombstones", 100*float64(bytes)/capacity, 0.5)
	})
}

// A node loses its fragment of a write that is under way. The healer takes the stripe for torn, and may not bury it.
func TestARepairRebuildsAStripeThatItMayNotBury(t *testing.T) {
	labtest.Simulate(t, fixture.TinySites, func(t *testing.T, c *labtest.Cluster) {
		o := load.Object{Key: "slow", Size: 80e6}
		finish := fixture.PutHeldAtItsEnd(t, c.At("b")[0], o, nil)
		time.Sleep(5 * time.Second)
		ref := listIn(t.Context(), nodesAsHealer(t, c), c.Map().Volumes)[0]
		v := c.Map().Volumes[ref.Volume]
		fixture.FreeAsHealers(t, c, func(id stripe.ID, _ topology.SiteID, p code.Position) bool {
			return id == ref.ID && int(p) == v.Index(0)*v.Width()
		})
		lost := c.Holders(v.ID, "a")[1]
		c.Lab("destroy", lost)
		c.AwaitState("dead", lost)
		c.Eventually("the stripe is whole again", func() error {
			if v := c.Map().Volumes[v.ID]; !v.Open() || c.Holders(v.ID, "a")[1] == lost || fixture.FragmentsOf(t, c, ref, v) < len(v.Nodes) {
				return fmt.Errorf("the volume is %+v", v)
			}
			return nil
		})
		c.Must(finish())
		c.Must(c.At("a")[0].Get(t.Context(), o))
	})
}

// nodesAsHealer calls the nodes of site a as its healer.
func nodesAsHealer(t *testing.T, c *labtest.Cluster) *wire.Client {
	identity, file := fixture.Stolen(c, "a-healer1")
	client := wire.NewClient(func() *topology.Cluster { return file }, 0, identity)
	t.Cleanup(func() { client.Close() })
	return client
}

// listIn gives the clients' stripes that site a has in some volumes.
func listIn(ctx context.Context, nodes *wire.Client, volumes map[volume.ID]*volume.Volume) (refs []stripe.Ref) {
	for _, v := range volumes {
		p := code.Position(v.Index(0) * v.Width())
		l, err := protocol.List.CallNode(ctx, nodes, wire.Control, v.Nodes[p], &protocol.ListRequest{Slot: v.Slot(p)})
		if err != nil {
			continue
		}
		for _, e := range l.Entries {
			if !e.ID.Reserved() {
				refs = append(refs, stripe.Ref{ID: e.ID, Volume: v.ID})
			}
		}
	}
	return refs
}
