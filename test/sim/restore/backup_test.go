package restore_test

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/backup"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/meta/catalog"
	"github.com/regrow-archive/regrow/internal/ops/recovery"
	"github.com/regrow-archive/regrow/internal/rpc/pki"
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
				now := time.Now()
				c.Await("none of its verdicts", func(*report.Status) bool { return !fixture.KeepsVerdictsBefore(t, c, now, 4) })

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

// A slow PUT replaces a version that was written after it began. The catalog is lost when its verdict has been freed.
func TestARestoreKeepsAnObjectsDateWithoutAVerdict(t *testing.T) {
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
		now := time.Now()
		c.Await("none of those verdicts", func(*report.Status) bool { return !fixture.KeepsVerdictsBefore(t, c, now, 4) })

		fixture.EraseMembers(c, "catalog1")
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
		awaitVerdictsFreed(t, c)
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

func awaitVerdictsFreed(t *testing.T, c *labtest.Cluster) {
	now := time.Now()
	c.Await("none of the verdicts so far", func(*report.Status) bool { return !fixture.KeepsVerdictsBefore(t, c, now, 4) })
}

func TestABucketAndAnUploadThatEndedLongAfterTheBackupStayEnded(t *testing.T) {
	labtest.Simulate(t, fixture.FreesSoon, func(t *testing.T, c *labtest.Cluster) {
		ctx, file, other := t.Context(), filepath.Join(t.TempDir(), "backup"), fixture.ClientOf(c, "ended", load.Credentials{})
		defer other.Close()
		u, err := c.Clients[0].StartUpload(ctx, load.Object{Key: "ended"})
		c.Must(errors.Join(err, other.CreateBucket(ctx)))
		c.Run("backup", file)
		c.Must(errors.Join(u.Abort(ctx), fixture.SendAndClose(ctx, other, load.Request{Method: http.MethodDelete})))
		awaitVerdictsFreed(t, c)
		fixture.EraseMembers(c, "catalog1")

		gateways := labtest.Names(c.Processes("gateway", ""))
		c.Lab("kill", gateways...)
		if _, err := c.Try("restore", file); !strings.Contains(fmt.Sprint(err), "Start the gateways") {
			t.Fatalf("with no later backup in reach, the restore gives %v", err)
		}
		for _, g := range c.Processes("gateway", "")[:3] {
			files, _ := filepath.Glob(filepath.Join(g.Dir, "backups", "*"))
			for _, rotten := range files {
				data, err := os.ReadFile(rotten)
				c.Must(err)
				data[30] ^= 4 // in the group's section
				c.Must(os.WriteFile(rotten, data, 0o600))
			}
		}
		c.Lab("start", gateways...)
		time.Sleep(time.Second)
		if r := fixture.RestoreMetadata(c, file); !strings.HasSuffix(r.Backup, gateways[3]) {
			t.Errorf("it started from %s", r.Backup)
		}
		_ = fixture.SettledRead(t, c, c.Clients[0], load.Object{Key: "absent"})
		err = fixture.SendAndClose(ctx, other, load.Request{Method: http.MethodHead})
		if open := fixture.CountOpenUploads(t, c.Clients[0]); open > 0 || load.StatusOf(err) != http.StatusNotFound {
			t.Errorf("%d uploads are open, and the deleted bucket gives %v", open, err)
		}
	})
}

// The scheduled backups lack the record, so only the older one can give the object its key back.
func TestATrustedBackupBringsBackARecordThatWasLostSince(t *testing.T) {
	labtest.Simulate(t, fixture.FreesSoon+" --grace-period 1h", func(t *testing.T, c *labtest.Cluster) {
		lost, file := fixture.PutEach(t, c, "lost/", 1)[0], filepath.Join(t.TempDir(), "backup")
		c.Run("backup", file)
		fixture.PutEach(t, c, "later/", len(c.Clients)) // or a gateway would miss its last write, and fence the group
		awaitVerdictsFreed(t, c)
		fixture.LoseRecords(t, c, "lost/", true)
		time.Sleep(10 * time.Second)
		fixture.EraseMembers(c, "catalog1")
		if r := fixture.RestoreMetadata(c, file, "--trust-backup"); r.Backup != file || len(r.Warnings) != 1 {
			t.Errorf("it started from %s, and warns of %q", r.Backup, r.Warnings)
		}
		c.Must(fixture.SettledRead(t, c, c.Clients[0], lost))
	})
}

func TestVerdictsWaitForTheBackupsOfTwoSites(t *testing.T) {
	labtest.Simulate(t, fixture.FreesSoon, func(t *testing.T, c *labtest.Cluster) {
		gateways := c.Processes("gateway", "")
		fixture.LoseBackups(c, gateways[1:]...)
		began := time.Now()
		fixture.PutSmall(t, c, "scene", 1)
		ended := time.Now()
		count := func() (copies int) {
			fixture.FreeAsHealers(t, c, func(id stripe.ID, _ topology.SiteID, _ code.Position) bool {
				if fixture.VerdictBefore(id, ended) && !fixture.VerdictBefore(id, began) {
					copies++
				}
				return false
			})
			return copies
		}
		before := count()
		time.Sleep(time.Minute)
		if after, s := count(), c.Status(); before == 0 || after < before || !fixture.Warns(s, report.NoRecentBackup) {
			t.Fatalf("with one site's backups, %d of %d copies are left, and the problems are %+v", after, before, s.Problems)
		}
		c.Must(os.Remove(filepath.Join(gateways[1].Dir, "backups")))
		awaitVerdictsFreed(t, c)
	})
}

// No verdict tells of an S3 key or a quota, and the next scheduled backup is a day away.
func TestNewSettingsAreBackedUpAtOnceAndWithNoSecretInTheClear(t *testing.T) {
	labtest.Simulate(t, fixture.FreesSoon+" --audit-every 24h", func(t *testing.T, c *labtest.Cluster) {
		ctx, o := t.Context(), fixture.PutSmall(t, c, "scene", 1)[0]
		c.Await("the first backup", func(s *report.Status) bool { return s.Backup != nil })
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
		if text := inflate(c, c.Status().Backup.File); strings.Contains(text, key.Secret) || !strings.Contains(text, "Buckets") {
			t.Errorf("the backup holds %q", text)
		}
		fixture.EraseMembers(c, "")

		rootKey := pki.RootKeyFile(c.PKI())
		c.Must(errors.Join(os.Rename(rootKey, rootKey+".old"), os.WriteFile(rootKey, []byte(`{"version": 1, "access_key": "A", "secret_key": "B"}`), 0o600)))
		if _, err := c.Try("restore"); !strings.Contains(fmt.Sprint(err), backup.ErrOtherRootKey.Error()) {
			t.Fatalf("with another root key, the restore gives %v", err)
		}
		c.Must(os.Rename(rootKey+".old", rootKey))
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

// inflate gives all that a backup's sections hold.
func inflate(c *labtest.Cluster, file string) string {
	data, err := os.ReadFile(file)
	c.Must(err)
	_, sections, _ := bytes.Cut(data[:len(data)-8], []byte("\n"))
	zipped, err := gzip.NewReader(bytes.NewReader(sections))
	c.Must(err)
	text, err := io.ReadAll(zipped)
	c.Must(err)
	return string(text)
}
