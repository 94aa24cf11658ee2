package restore_test

import (
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/ops/recovery"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// Most of a volume's holders were replaced. All that it held is deleted after the backup, and they come back for the restore.
func TestFormerHoldersOfAnEmptiedVolumeMisleadNoRestore(t *testing.T) {
	t.Parallel()
	for name, groups := range map[string]string{"the catalog is lost": "catalog1", "the map is lost too": ""} {
		t.Run(name, func(t *testing.T) {
			labtest.Simulate(t, fixture.FreesSoon+" --grace-period 10s --nodes-per-site 8 --racks-per-site 8", func(t *testing.T, c *labtest.Cluster) {
				ctx, client, deleted, backup := t.Context(), c.Clients[0], load.Object{Key: "deleted", Size: 300e3}, filepath.Join(t.TempDir(), "backup")
				c.Must(client.Put(ctx, deleted))
				c.Run("backup", backup)
				former := replaceMostHolders(t, c, deleted.Key)
				c.Eventually("", func() error { return client.Delete(ctx, deleted.Key) })
				time.Sleep(time.Minute) // in which all garbage is freed

				fixture.EraseMembers(c, groups)
				c.Lab("start", former...)
				time.Sleep(5 * time.Second)
				fixture.RestoreMetadata(c, backup)
				if err := fixture.SettledRead(t, c, client, deleted); load.StatusOf(err) != http.StatusNotFound {
					t.Errorf("the deleted object gives %v", err)
				}
			})
		})
	}
}

// A slow PUT replaces a version that was written after it began.
func TestARestoreKeepsAnObjectsDate(t *testing.T) {
	labtest.Simulate(t, fixture.FreesSoon+" --abandon-after 20s", func(t *testing.T, c *labtest.Cluster) {
		ctx, client := t.Context(), c.Clients[0]
		first, last := load.Object{Key: "scene", Seed: 1, Size: 100e3}, load.Object{Key: "scene", Seed: 2, Size: 300e3}
		date := func(h http.Header) (string, error) {
			answer, err := client.Do(ctx, load.Request{Method: http.MethodHead, Key: last.Key, Header: h})
			if err != nil {
				return "", err
			}
			return answer.Header.Get("Last-Modified"), answer.Body.Close()
		}
		fixture.PutSmall(t, c, "other", 1)
		finish := fixture.PutHeldAtItsEnd(t, client, last, nil)
		c.Must(client.Put(ctx, first))
		cached, err := date(nil)
		c.Must(err)
		time.Sleep(2 * time.Second)
		c.Must(finish())
		want, err := date(nil)
		c.Must(err)
		time.Sleep(time.Minute) // in which all garbage is freed

		fixture.EraseMembers(c, "catalog")
		fixture.RestoreMetadata(c, "--no-backup")
		c.Must(fixture.SettledRead(t, c, client, last))
		if got, err := date(http.Header{"If-Modified-Since": {cached}}); got != want {
			t.Errorf("the object was of %s. A client that has the version of %s is told %q, %v", want, cached, got, err)
		}
	})
}

// The backup does not even have the delete's entry in the log, which is kept for a day.
func TestWhatWasDeletedLongBeforeTheBackupStaysDeleted(t *testing.T) {
	labtest.Simulate(t, fixture.FreesSoon+" --grace-period 10s --nodes-per-site 8 --racks-per-site 8", func(t *testing.T, c *labtest.Cluster) {
		client, deleted, file := c.Clients[0], load.Object{Key: "deleted", Size: 300e3}, filepath.Join(t.TempDir(), "backup")
		c.Must(client.Put(t.Context(), deleted))
		former := replaceMostHolders(t, c, deleted.Key)
		c.Eventually("", func() error { return client.Delete(t.Context(), deleted.Key) })
		time.Sleep(time.Minute) // in which all garbage is freed
		etcd := fixture.DialAs(c, "admin", 1)
		defer etcd.Close()
		trimmed, err := etcd.Delete(t.Context(), "l", clientv3.WithPrefix())
		if c.Must(err); trimmed.Deleted == 0 {
			t.Fatal("the log is not where it was")
		}
		c.Run("backup", file)

		fixture.EraseMembers(c, "")
		c.Lab("start", former...)
		time.Sleep(5 * time.Second)
		fixture.RestoreMetadata(c, file)
		if err := fixture.SettledRead(t, c, client, deleted); load.StatusOf(err) != http.StatusNotFound {
			t.Errorf("the deleted object gives %v", err)
		}
	})
}

// replaceMostHolders kills three of a coded object's four holders in each site, and has their slots rebuilt.
func replaceMostHolders(t *testing.T, c *labtest.Cluster, key string) (former []string) {
	for site := range slices.Chunk(holdersOfCopies(t, c, key), 4) {
		for _, node := range site[:3] {
			c.Lab("kill", node)
			c.AwaitState("dead", node)
			c.Healed()
		}
		former = append(former, site[:3]...)
	}
	return former
}

func TestABucketAndAnUploadThatEndedLongAfterTheBackupStayEnded(t *testing.T) {
	labtest.Simulate(t, fixture.FreesSoon, func(t *testing.T, c *labtest.Cluster) {
		ctx, file, other := t.Context(), filepath.Join(t.TempDir(), "backup"), fixture.ClientOf(c, "ended", load.Credentials{})
		defer other.Close()
		u, err := c.Clients[0].StartUpload(ctx, load.Object{Key: "ended"})
		c.Must(errors.Join(err, other.CreateBucket(ctx)))
		c.Run("backup", file)
		c.Must(errors.Join(u.Abort(ctx), fixture.SendAndClose(ctx, other, load.Request{Method: http.MethodDelete})))
		time.Sleep(time.Minute) // in which all garbage is freed
		fixture.EraseMembers(c, "catalog")

		fixture.RestoreMetadata(c, file)
		_ = fixture.SettledRead(t, c, c.Clients[0], load.Object{Key: "absent"})
		err = fixture.SendAndClose(ctx, other, load.Request{Method: http.MethodHead})
		if open := fixture.CountOpenUploads(t, c.Clients[0]); open > 0 || load.StatusOf(err) != http.StatusNotFound {
			t.Errorf("%d uploads are open, and the deleted bucket gives %v", open, err)
		}
	})
}

func TestARecordThatWasLostBeforeTheCatalogWasComesBack(t *testing.T) {
	labtest.Simulate(t, fixture.FreesSoon+" --grace-period 1h", func(t *testing.T, c *labtest.Cluster) {
		lost, file := fixture.PutEach(t, c, "lost/", 1)[0], filepath.Join(t.TempDir(), "backup")
		c.Run("backup", file)
		time.Sleep(time.Minute) // in which all garbage is freed
		fixture.LoseRecords(t, c, "lost/", true)
		time.Sleep(10 * time.Second)
		fixture.EraseMembers(c, "catalog")
		fixture.RestoreMetadata(c, file, "--lost-objects")
		c.Must(fixture.SettledRead(t, c, c.Clients[0], lost))
	})
}

func TestNewSettingsAreRestoredAndNoBackupHasASecretInTheClear(t *testing.T) {
	labtest.Simulate(t, fixture.FreesSoon+" --audit-every 24h", func(t *testing.T, c *labtest.Cluster) {
		ctx, o := t.Context(), fixture.PutSmall(t, c, "scene", 1)[0]
		key := catalog.NewAccessKey("", map[string]catalog.Access{labtest.Bucket: catalog.ReadOnly})
		for _, change := range []func(recovery.Cluster) error{
			func(r recovery.Cluster) error { return r.Catalog.CreateAccessKey(ctx, key) },
			func(r recovery.Cluster) error {
				return r.Catalog.Configure(ctx, labtest.Bucket, func(s *catalog.Settings) { s.Quota = 1e9 })
			},
		} {
			c.Must(fixture.WithSimulatedMetadata(t, c, change))
			time.Sleep(15 * time.Second)
		}
		file := filepath.Join(t.TempDir(), "backup")
		c.Run("backup", file)
		if text := inflate(c, file); strings.Contains(text, key.Secret) || !strings.Contains(text, "Buckets") {
			t.Errorf("the backup holds %q", text)
		}
		fixture.EraseMembers(c, "")

		fixture.RestoreMetadata(c)
		keyed := fixture.ClientOf(c, labtest.Bucket, load.Credentials{AccessKey: key.ID, SecretKey: key.Secret})
		defer keyed.Close()
		c.Eventually("the key works", func() error { return keyed.Get(ctx, o) })
		c.Must(fixture.WithSimulatedMetadata(t, c, func(r recovery.Cluster) error {
			buckets, err := r.Catalog.Buckets(ctx)
			if len(buckets) != 1 || buckets[0].Settings.Quota != 1e9 {
				t.Errorf("the buckets are %+v", buckets)
			}
			return err
		}))
	})
}

// inflate gives all that a backup holds: the archive's files as they are, and its header.
func inflate(c *labtest.Cluster, file string) string {
	data, err := os.ReadFile(file)
	c.Must(err)
	header := binary.BigEndian.Uint64(data[len(data)-8:])
	zipped, err := gzip.NewReader(bytes.NewReader(data[header : len(data)-8]))
	c.Must(err)
	text, err := io.ReadAll(zipped)
	c.Must(err)
	return string(data[:header]) + string(text)
}
