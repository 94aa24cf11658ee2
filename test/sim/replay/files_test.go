package replay_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/node"
	"github.com/regrow-archive/regrow/internal/ops/recovery"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// The kinds of file, by the first byte of their ids.
const segment, merged, checkpoint, piece = stripe.FirstLedgerByte, stripe.FirstLedgerByte + 1, stripe.FirstLedgerByte + 2, stripe.FirstLedgerByte + 3

const tiny = onLedgers + " --nodes-per-site 5 --racks-per-site 5 --fragments-per-site 4 --profile mbr"

func withMetadata(t *testing.T, c *labtest.Cluster, f func(recovery.Cluster) error) {
	client, err := c.Admin()
	c.Must(err)
	defer client.Close()
	c.Must(client.WithMetadata(t.Context(), f))
}

// files gives the archive's by kind, and their bytes.
func files(t *testing.T, c *labtest.Cluster) (byKind map[byte][]stripe.File, bytes int) {
	byKind = make(map[byte][]stripe.File)
	withMetadata(t, c, func(cluster recovery.Cluster) error {
		answer, err := protocol.ListFiles.Call(t.Context(), cluster.Via(0), wire.Bulk, cluster.File.Sites[0].Gateways[0], new(protocol.FilesPage))
		if err != nil {
			return err
		}
		found, err := answer.Value()
		for _, f := range found.All {
			byKind[f.Ref.ID[0]], bytes = append(byKind[f.Ref.ID[0]], f), bytes+int(f.Bytes)
		}
		return err
	})
	return byKind, bytes
}

// bloat logs 400 KB, and leaves the catalog no larger.
func bloat(t *testing.T, c *labtest.Cluster) {
	noise := make([]byte, 400_000)
	rand.Read(noise)
	fixture.EditCatalog(c, func(cat *catalog.Catalog) error {
		key := &catalog.AccessKey{ID: rand.Text(), Secret: string(noise)}
		if err := cat.CreateAccessKey(t.Context(), key); err != nil {
			return err
		}
		return cat.RevokeAccessKey(t.Context(), key.ID)
	})
}

// The audit would erase garbage within seconds, so it has many chances to take a file for that.
func TestTheLogStaysBoundedAndOutlivesEveryDiskThatItWasWrittenTo(t *testing.T) {
	labtest.Simulate(t, tiny+" --reclaim-after 1s --abandon-after 5s --audit-every 20s --grace-period 1s", func(t *testing.T, c *labtest.Cluster) {
		c.Fill(1e5, fixture.SmallObjects)
		for range 4 {
			bloat(t, c)
			time.Sleep(time.Minute)
		}
		time.Sleep(time.Minute)
		all, bytes := files(t, c)
		t.Logf("%d segments, %d merged, %d checkpoints and %d pieces have %d bytes", len(all[segment]), len(all[merged]), len(all[checkpoint]), len(all[piece]), bytes)
		if len(all[segment]) > 3 || len(all[merged]) > 3 || len(all[checkpoint]) != 2 || bytes > 1e6 {
			t.Error("that is too much")
		}
		for i, site := range c.Sites {
			if i%2 == 0 {
				fixture.SwapDisks(t, c, c.Nodes(site)...)
			} else {
				c.Run("drain", c.Nodes(site)[0])
				time.Sleep(5 * time.Second)
				fixture.SwapDisks(t, c, c.Nodes(site)[1:]...)
			}
			time.Sleep(5 * time.Second)
			c.Healed()
		}
		all, _ = files(t, c)
		for _, f := range slices.Concat(slices.Collect(maps.Values(all))...) {
			if !f.Whole {
				t.Errorf("%v is not whole", f.Ref)
			}
		}
		loseMetadata(c)
		fixture.RestoreMetadata(c)
		c.Healed()
		c.Verify(c.Clients)
	})
}

func TestDeletesGoOnWhenTheDisksAreFullAndOutliveARestore(t *testing.T) {
	labtest.Simulate(t, tiny+" --node-capacity 8MiB --reclaim-after 1h", func(t *testing.T, c *labtest.Cluster) {
		var stored []load.Object
		for _, size := range []int64{2e6, 100e3} {
			stored = append(stored, c.Clients.PutAll(t.Context(), c.Fresh(60*size, load.Sizes{Large: size}), labtest.Batch).Acknowledged()...)
		}
		c.Await("it is full", func(s *report.Status) bool { return s.WritesRefused != "" })
		other := fixture.ClientOf(c, "another", load.Credentials{})
		defer other.Close()
		if err := other.CreateBucket(t.Context()); load.StatusOf(err) != 507 {
			t.Errorf("a new bucket gets %v", err)
		}
		c.Must(c.Clients.DeleteAll(t.Context(), stored[1:], labtest.Batch).Err())
		loseMetadata(c)
		fixture.RestoreMetadata(c)
		c.Eventually("", func() error { return c.Clients[0].Delete(t.Context(), stored[0].Key) })
		if keys, err := c.Clients[0].List(t.Context(), ""); err != nil || len(keys) > 0 {
			t.Errorf("it lists %v: %v", keys, err)
		}
	})
}

// inventor lists files far ahead of the log, of every kind, and none of its own.
type inventor struct{ node.Inventory }

func (i inventor) ListArrivals(slot volume.Slot, after stripe.ID, limit int) (entries []stripe.Entry, arrivals []uint64, _ error) {
	if after != (stripe.ID{stripe.FirstLedgerByte}) {
		return i.Inventory.ListArrivals(slot, after, limit)
	}
	for n := range 200 {
		name := stripe.Blob{0: segment + byte(n/40), 4: byte(n % 2), 8: 9, 15: byte(n)}
		entries = append(entries, stripe.Entry{ID: name.Stripe(stripe.FirstReserved), Length: 960})
	}
	return entries, make([]uint64, len(entries)), nil
}

func TestASiteThatMakesFilesUpOrSpoilsThemMisleadsNoRestore(t *testing.T) {
	labtest.Simulate(t, tiny, func(t *testing.T, c *labtest.Cluster) {
		churn := fixture.StartChurn(t, c.Clients, 1, 50*time.Millisecond)
		churn.AwaitMore(c, 30)
		churn.Stop()
		for _, liar := range c.Nodes("b") {
			c.Sim.Misstate(liar, func(truth node.Inventory) node.Inventory { return inventor{truth} })
		}
		c.Lab("restart", c.Nodes("b")...)
		time.Sleep(5 * time.Second)
		all, _ := files(t, c)
		volumes := c.Map().Volumes
		for _, f := range all[segment] {
			if v := volumes[f.Ref.Volume]; f.Sure {
				for p := range v.Positions(1).All() {
					spoil(t, c, v, p, f)
				}
			}
		}
		c.Lab("destroy", ledgers(c)...)
		c.Lab("start", ledgers(c)...)
		time.Sleep(10 * time.Second)
		if s := c.Status(); !fixture.MembersUp(5)(s) {
			t.Fatalf("%+v", s.Metadata)
		}
		churn.Verify(c.Clients)
	})
}

// spoil gives a node other bytes under a file's id, with the right checksums.
func spoil(t *testing.T, c *labtest.Cluster, v *volume.Volume, p code.Position, f stripe.File) {
	as := func(role topology.Role) *wire.Client {
		identity, cluster := fixture.Stolen(c, c.Processes(string(role), "b")[0].Name)
		return wire.NewClient(func() *topology.Cluster { return cluster }, 1, identity)
	}
	healer, gateway := as(topology.Healer), as(topology.Gateway)
	defer healer.Close()
	defer gateway.Close()
	junk := make([]byte, f.Length)
	stripe.SealRun(f.Ref.ID, junk, 0, stripe.Label{Length: 40})
	m := stripe.Manifest{ID: f.Ref.ID, PartSize: int(f.Length) / v.Code().Parts(), Shape: v.Shape}
	m.Describe(slices.Repeat([][]byte{junk}, len(v.Nodes)))
	c.Must(labtest.Free(t.Context(), healer, v.Nodes[p], v.Slot(p), f.Ref.ID))
	q := &protocol.WriteRequest{Payload: wire.Payload{Chunks: [][]byte{junk}}, Slot: v.Slot(p), Epoch: v.Epoch, Manifest: m.Marshal()}
	if written, err := protocol.Store.CallNode(t.Context(), gateway, wire.Bulk, v.Nodes[p], q); err != nil || written.Outcome != protocol.Durable {
		t.Fatal(written, err)
	}
}

// Deletes of absent keys are commits with no data, so all that the disks and the links do for them is the catalog's.
func TestOneWriterStoresTheWholeClustersLog(t *testing.T) {
	labtest.Simulate(t, small+" --disk hdd", func(t *testing.T, c *labtest.Cluster) {
		const each, seconds = 25, 4
		var commits int
		cost := fixture.DiskCost(c, func() {
			ctx, cancel := context.WithTimeout(t.Context(), seconds*time.Second)
			defer cancel()
			var mu sync.Mutex
			var clients sync.WaitGroup
			for w := range each * len(c.Clients) {
				clients.Go(func() {
					for n := 0; ctx.Err() == nil; n++ {
						c.Must(c.Clients[w%len(c.Clients)].Delete(t.Context(), fmt.Sprint(w, "-", n)))
						mu.Lock()
						commits++
						mu.Unlock()
					}
				})
			}
			clients.Wait()
		})
		t.Logf("%d commits a second, of %.0f ms each", commits/seconds, float64(each*len(c.Clients)*seconds*1000)/float64(commits))
		// Twelve copies, and a segment for each round trip and two syncs: its own, and that of its mark, which takes 16 ms.
		fixture.AtMost(t, "syncs a second", cost.Syncs/seconds, 2*12/0.056)
	})
}
