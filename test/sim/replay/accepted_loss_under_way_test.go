package replay_test

import (
	"encoding/binary"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/etcd/etcdport"
	"github.com/regrow-archive/regrow/internal/ledger/consensus"
	"github.com/regrow-archive/regrow/internal/ledger/kv"
	"github.com/regrow-archive/regrow/internal/ledger/ledgertest"
	"github.com/regrow-archive/regrow/internal/ops/recovery"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// firstEntryWith gives the one after which the catalog has so many rows of a kind.
func firstEntryWith(t *testing.T, c *labtest.Cluster, kind byte, rows int64) (index uint64) {
	store, err := kv.Open(vfs.NewMem(), "store", slog.New(slog.DiscardHandler), kv.Options{CacheBytes: 4 << 20})
	c.Must(err)
	defer store.Close()
	count := ledgertest.Txn(&pb.RangeRequest{Key: append([]byte(etcdport.LedgerNamespace(0)), kind), RangeEnd: append([]byte(etcdport.LedgerNamespace(0)), kind+1)})
	withMetadata(t, c, func(cluster recovery.Cluster) error {
		survey, err := cluster.Survey(t.Context())
		c.Must(err)
		return survey.Replay(t.Context(), consensus.Position{}, func(entries []consensus.Entry) error {
			for i := 0; i < len(entries) && index == 0; i++ {
				_, err := store.Apply(entries[i : i+1])
				c.Must(err)
				found, err := store.Read(count)
				if c.Must(err); found.Responses[0].GetResponseRange().Count >= rows {
					index = entries[i].Index
				}
			}
			return nil
		})
	})
	return index
}

// giveUpLogAfter loses the ledgers, and the segments that begin from an entry on, all but the last. It accepts that.
func giveUpLogAfter(t *testing.T, c *labtest.Cluster, index uint64) {
	c.Lab("destroy", ledgers(c)...)
	all, _ := files(t, c)
	last := slices.MaxFunc(all[segment], func(a, b stripe.File) int { return a.Ref.ID.Compare(b.Ref.ID) })
	fixture.FreeAsHealers(t, c, func(id stripe.ID, _ topology.SiteID, _ code.Position) bool {
		return id.Ledger() && id != last.Ref.ID && binary.BigEndian.Uint64(id[:])<<8>>16 >= index
	})
	c.Lab("start", ledgers(c)...)
	fixture.RestoreMetadata(c, "--accept-loss")
}

// The runs of a pack count as given up from before its write until its commits, and the log is cut in between.
func TestAPackOutlastsTheLossOfItsCommits(t *testing.T) {
	labtest.Simulate(t, fixture.SmallSites+" --pack-after 10s --reclaim-after 2s --abandon-after 1m --grace-period 1h", func(t *testing.T, c *labtest.Cluster) {
		const releases = 'l'
		objects := fixture.PutEach(t, c, "tile", 64)
		time.Sleep(40 * time.Second)
		giveUpLogAfter(t, c, firstEntryWith(t, c, releases, 1))
		time.Sleep(30 * time.Second) // for the healers, who must leave it alone
		if r := fixture.RestoreMetadata(c, "--lost-objects"); r.Mended == 0 || r.SetAside > 0 {
			t.Errorf("the search gives %+v", r)
		}
		for _, o := range objects {
			c.Must(c.Clients[0].Get(t.Context(), o))
		}
	})
}

func TestAnUploadThatIsOpenAgainIsNotCompletedFromErasedParts(t *testing.T) {
	labtest.Simulate(t, fixture.SmallSites+" --reclaim-after 2s", func(t *testing.T, c *labtest.Cluster) {
		const parts = 'p'
		ctx, client := t.Context(), c.Clients[0]
		start := func(o load.Object) *load.Upload {
			u, err := client.StartUpload(ctx, o)
			c.Must(err)
			c.Must(u.SendParts(ctx, o.Size))
			return u
		}
		kept := load.Object{Key: "kept", Seed: 1, Size: 100e3}
		open, aborted := start(kept), start(load.Object{Key: "aborted", Seed: 2, Size: 100e3})
		c.Must(aborted.Abort(ctx))
		time.Sleep(30 * time.Second)
		c.Must(client.Delete(ctx, "absent"))
		giveUpLogAfter(t, c, firstEntryWith(t, c, parts, 2))
		c.Eventually("an upload with all its parts is completed", func() error { return open.Complete(ctx) })
		c.Must(client.Get(ctx, kept))
		if err := aborted.Complete(ctx); load.StatusOf(err) != 400 {
			t.Errorf("one whose part was erased gets %v", err)
		}
	})
}
