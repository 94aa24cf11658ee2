package test

import (
	"log/slog"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/meta"
	"github.com/regrow-archive/regrow/internal/ops/recovery"
	"github.com/regrow-archive/regrow/internal/rpc/pki"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/labtest"
)

// An object of over 256 parts keeps its extents in part records, which a healer's certificate may delete. In a
// write-once bucket, a merge is to record every object's stripes again.
func TestAMergeMendsALargeObjectWhosePartRecordsWereDeleted(t *testing.T) {
	bug.Known(t, "restore_paged_parts")
	labtest.Simulate(t, smallAndSlowToFree+" --squeeze --link 0", func(t *testing.T, c *labtest.Cluster) {
		const partSize = 5 << 20
		ctx, client := t.Context(), c.Clients[0]
		c.Run("bucket", "write-once", labtest.Bucket, "--yes")
		o := load.Object{Key: "mosaic", Seed: 1, Size: 256*partSize + 1, Thin: true}
		u, err := client.StartUpload(ctx, o)
		c.Must(err)
		c.Must(u.SendParts(ctx, partSize))
		c.Must(u.Complete(ctx))
		readSome := func() error {
			_, err := client.GetRange(ctx, o, 3*partSize, 64<<10)
			return err
		}
		c.Must(readSome())

		c.Must(withSimulatedMetadata(t, c, func(cluster recovery.Cluster) error {
			id, err := pki.Load(c.PKI(), "a-healer1")
			c.Must(err)
			etcd, err := meta.Dial(cluster.File, cluster.File.Groups[1], 0, id, slog.New(slog.DiscardHandler))
			c.Must(err)
			defer etcd.Close()
			_, err = etcd.Delete(ctx, "p", clientv3.WithPrefix())
			return err
		}))
		r := restoreMetadata(c, "--no-backup", "--group", "catalog1")
		_ = settledRead(t, c, client, load.Object{Key: "absent"})
		if err := readSome(); err != nil {
			t.Errorf("the object gives %v, after a restore that counted %d as kept, %d set aside and doubts %q", err, r.Kept, r.SetAside, r.Doubts)
		}
	})
}
