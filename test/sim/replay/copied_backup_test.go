package replay_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/backup"
	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/ops/recovery"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

func usageOf(t *testing.T, c *labtest.Cluster) (usage catalog.Usage) {
	fixture.EditCatalog(c, func(cat *catalog.Catalog) error {
		all, err := cat.Usage(t.Context())
		usage = all[labtest.Bucket]
		return err
	})
	return usage
}

func TestABackupIsACopyOfTheLogAndFollowsItsObjectsIntoPacks(t *testing.T) {
	backUpPackAndLoad(t, true)
}

func TestABackupFromBeforeTheUpgradeListsEntriesAndStillLoads(t *testing.T) {
	backUpPackAndLoad(t, false)
}

// The log has a checkpoint, and segments after it. The small objects are packed after the backup, and their first stripes erased.
func backUpPackAndLoad(t *testing.T, archived bool) {
	labtest.Simulate(t, fixture.SmallSites+" --pack-after 20s --reclaim-after 5s", func(t *testing.T, c *labtest.Cluster) {
		ctx, client, file := t.Context(), c.Clients[0], filepath.Join(t.TempDir(), "backup")
		objects := fixture.PutEach(t, c, "early", 4)
		bloat(t, c)
		c.Eventually("a checkpoint", func() error {
			if stored, _ := files(t, c); len(stored[checkpoint]) == 0 {
				time.Sleep(10 * time.Second)
				return errors.New("there is none")
			}
			return nil
		})
		objects = append(objects, fixture.PutEach(t, c, "a-secret-name", 64)...)
		c.Must(client.Delete(ctx, objects[0].Key))
		_, err := client.StartUpload(ctx, load.Object{Key: "open"})
		c.Must(err)
		usage, copied := usageOf(t, c), c.Healed().CopiedBytes
		var saved *backup.Saved
		c.Must(fixture.WithSimulatedMetadata(t, c, func(cluster recovery.Cluster) (err error) {
			if archived {
				saved, err = recovery.Backup(ctx, cluster, file, func(string, int, int) {})
			} else {
				saved, err = fixture.BackUpEntries(ctx, cluster, file)
			}
			return err
		}))
		content, err := os.ReadFile(file)
		c.Must(err)
		b, err := backup.Open(bytes.NewReader(content), int64(len(content)))
		c.Must(err)
		if (b.Header.Archived != nil) != archived || bytes.Contains(content, []byte("a-secret-name")) {
			t.Fatal("the backup is of the wrong kind, or shows a key")
		} else if saved.Objects != int(usage.Objects) || saved.Uploads != 1 {
			t.Fatalf("a backup of %d objects and an upload has %+v", usage.Objects, saved)
		}

		c.Eventually("the objects are packed", func() error {
			if left := c.Status().CopiedBytes; 2*left >= copied { // fewer than stripe.Crowd may be left to wait for more
				time.Sleep(10 * time.Second)
				return fmt.Errorf("%d of %d bytes are whole copies", left, copied)
			}
			return nil
		})
		loseAllOfTheLog(t, c)
		time.Sleep(20 * time.Second)
		content[len(content)/3] ^= 1
		damaged := filepath.Join(t.TempDir(), "damaged")
		c.Must(os.WriteFile(damaged, content, 0o600))
		if r, err := fixture.LoadBackup(t, c, damaged); err == nil {
			t.Fatalf("a damaged backup gives %+v", r)
		}
		if r, err := fixture.LoadBackup(t, c, file); err != nil || r.Objects != usage.Objects {
			t.Fatalf("it gives %+v, %v", r, err)
		}
		for _, o := range objects[1:] {
			c.Must(fixture.SettledRead(t, c, client, o))
		}
		if keys, err := client.List(ctx, "early"); err != nil || slices.Contains(keys, objects[0].Key) {
			t.Errorf("the bucket has %q (%v)", keys, err)
		}
		if now, open := usageOf(t, c), fixture.CountOpenUploads(t, client); now != usage || open != 1 {
			t.Errorf("the bucket holds %+v and %d uploads, and held %+v and one", now, open, usage)
		}
		if archived && client.Delete(ctx, objects[1].Key) == nil { // the earlier kind asks the nodes whether any has
			t.Error("a bucket that may have become write-once allows a delete")
		}
	})
}

func TestABackupThatCannotReadTheLogSaysWhyAndLeavesTheLastOne(t *testing.T) {
	labtest.Simulate(t, fixture.TinySites, func(t *testing.T, c *labtest.Cluster) {
		file := filepath.Join(t.TempDir(), "backup")
		c.Run("backup", file)
		good, err := os.ReadFile(file)
		c.Must(err)
		c.Lab("kill", labtest.Names(c.Processes("gateway", ""))...)
		if _, err := c.Try("backup", file); !strings.Contains(fmt.Sprint(err), "a gateway must be running") {
			t.Errorf("with no gateway it gives %v", err)
		}
		if now, err := os.ReadFile(file); err != nil || !bytes.Equal(now, good) {
			t.Errorf("the last backup has changed (%v)", err)
		}
	})
}
