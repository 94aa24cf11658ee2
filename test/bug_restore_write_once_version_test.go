package test

import (
	"errors"
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/ops/recovery"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/labtest"
)

// What a restore makes current in a write-once bucket can never be put right, so it must be the version that was locked.
func TestARestoreKeepsTheLockedVersionInAWriteOnceBucket(t *testing.T) {
	bug.Known(t, "restore_write_once_version")
	t.Parallel()
	const flags = "--nodes-per-site 6 --racks-per-site 6 --fragments-per-site 4 --profile mbr --reclaim-after 15s --grace-period 168h"
	locked, other := load.Object{Key: "swath", Seed: 1, Size: 300e3}, load.Object{Key: "swath", Seed: 2, Size: 300e3}
	restoreAndJudge := func(t *testing.T, c *labtest.Cluster, group, backup string) {
		time.Sleep(time.Minute) // well past reclaim_after
		c.Must(c.Clients[0].Get(t.Context(), locked))
		eraseMembers(c, group)
		restoreMetadata(c, backup)
		if err := settledRead(t, c, c.Clients[0], locked); err != nil {
			t.Errorf("the locked version is no longer current: %v. A read of the other gives %v, and writing it again %v",
				err, c.Clients[0].Get(t.Context(), other), c.Clients[0].Put(t.Context(), locked))
		}
	}

	// The sound first group knows that the bucket is write-once, but not that it became so after the second write.
	t.Run("corrected, and then locked", func(t *testing.T) {
		labtest.Simulate(t, flags+" --catalog-groups 2", func(t *testing.T, c *labtest.Cluster) {
			backup := filepath.Join(t.TempDir(), "backup")
			c.Must(withSimulatedMetadata(t, c, func(cluster recovery.Cluster) error {
				if cluster.Catalog.Group(labtest.Bucket, locked.Key) != 1 {
					return errors.New("the key is not in the second group")
				}
				return nil
			}))
			c.Must(c.Clients[0].Put(t.Context(), other))
			c.Run("backup", backup)
			c.Must(c.Clients[0].Put(t.Context(), locked))
			c.Run("bucket", "write-once", labtest.Bucket, "--yes")
			restoreAndJudge(t, c, "catalog2", backup)
		})
	})

	// Only the nodes remember that the bucket is write-once.
	t.Run("locked, and then a later write was refused", func(t *testing.T) {
		labtest.Simulate(t, flags, func(t *testing.T, c *labtest.Cluster) {
			backup := filepath.Join(t.TempDir(), "backup")
			c.Run("backup", backup)
			c.Run("bucket", "write-once", labtest.Bucket, "--yes")
			finishLocked := putHeldAtItsEnd(t, c.Clients[0], locked, nil)
			finishOther := putHeldAtItsEnd(t, c.Clients[0], other, nil)
			c.Must(finishLocked())
			if err := finishOther(); load.StatusOf(err) != http.StatusForbidden {
				t.Fatalf("the second write got %v", err)
			}
			restoreAndJudge(t, c, "catalog1", backup)
		})
	})

	// The backup knows that the bucket is write-once. The write that began first is not the one that won.
	t.Run("locked, and then a slower write was refused", func(t *testing.T) {
		labtest.Simulate(t, flags, func(t *testing.T, c *labtest.Cluster) {
			backup := filepath.Join(t.TempDir(), "backup")
			c.Run("bucket", "write-once", labtest.Bucket, "--yes")
			c.Run("backup", backup)
			finishOther := putHeldAtItsEnd(t, c.Clients[0], other, nil)
			c.Must(c.Clients[0].Put(t.Context(), locked))
			if err := finishOther(); load.StatusOf(err) != http.StatusForbidden {
				t.Fatalf("the slower write got %v", err)
			}
			restoreAndJudge(t, c, "catalog1", backup)
		})
	})
}
