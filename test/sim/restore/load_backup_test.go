package restore_test

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/ops/recovery"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestAMigrationRefusesABackupOfAnEarlierCluster(t *testing.T) {
	labtest.Simulate(t, fixture.SmallAndSlowToFree+" --gateways-per-site 1", func(t *testing.T, c *labtest.Cluster) {
		backup, all := filepath.Join(t.TempDir(), "backup"), slices.Concat(fixture.GatewaysAndHealers(c), c.Nodes(""))
		c.Run("backup", backup)
		c.Lab("destroy", all...)
		fixture.EraseMembers(c, "")
		c.Lab("start", all...)
		c.Eventually("a bucket", func() error { return c.Clients[0].CreateBucket(t.Context()) })
		if r, err := fixture.LoadBackup(t, c, backup); !strings.Contains(fmt.Sprint(err), "earlier cluster") {
			t.Errorf("%+v, error %v", r, err)
		}
	})
}

// One object is replaced after the backup by another of the same size, and all are then packed.
func TestABackupsRecordsFollowTheirObjectsIntoPacks(t *testing.T) {
	labtest.Simulate(t, fixture.SmallSites+" --pack-after 20s", func(t *testing.T, c *labtest.Cluster) {
		ctx, objects := t.Context(), fixture.PutEach(t, c, "tile", 64)
		records := func() (all []catalog.Entry) {
			fixture.EditCatalog(c, func(cat *catalog.Catalog) error {
				for _, o := range objects {
					record, err := cat.Lookup(ctx, labtest.Bucket, o.Key)
					c.Must(err)
					all = append(all, catalog.Entry{Bucket: labtest.Bucket, Object: record})
				}
				return nil
			})
			return all
		}
		began, saved := time.Now(), records()
		replaced := saved[0].Extents()
		c.Must(c.Clients[0].Put(ctx, load.Object{Key: objects[0].Key, Seed: 99, Size: objects[0].Size}))
		time.Sleep(time.Minute)
		var copies *recovery.Copies
		c.Must(fixture.WithSimulatedMetadata(t, c, func(cluster recovery.Cluster) (err error) {
			copies, err = cluster.CopiesSince(ctx, began, time.Now(), func(string, int, int) {})
			return err
		}))
		moved := 0
		for i, now := range records() {
			want := now.Extents()
			if i == 0 {
				want = replaced
			} else if !slices.Equal(saved[i].Extents(), want) {
				moved++
			}
			if copies.Follow(saved[i]); !slices.Equal(saved[i].Extents(), want) {
				t.Errorf("the backup's %s lists %v, and not %v", now.Key(), saved[i].Extents(), want)
			}
		}
		if moved == 0 {
			t.Error("nothing was packed")
		}
	})
}
