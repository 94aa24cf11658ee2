package restore_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// A lab that would soon free whatever its catalog does not know.
const (
	abandonSoon = 5 * time.Second
	auditOften  = time.Second
)

func startEagerLab(t *testing.T) *labtest.Cluster {
	return labtest.Start(t, "--catalog-groups", "2", "--reclaim-after", "1s",
		"--abandon-after", abandonSoon.String(), "--audit-every", auditOften.String())
}

// describeObjects gives what a client can learn about every key without reading it.
func describeObjects(t *testing.T, c *labtest.Cluster) map[string]string {
	keys, err := c.Clients[0].List(t.Context(), "")
	c.Must(err)
	described := make(map[string]string)
	for _, key := range keys {
		if strings.HasPrefix(key, "odd/") {
			r, err := c.Clients[0].Do(t.Context(), load.Request{Method: http.MethodHead, Key: key})
			c.Must(err)
			r.Body.Close()
			h := r.Header
			described[key] = fmt.Sprint(r.ContentLength, h["Etag"], h["Content-Type"], h["X-Amz-Meta-Band"])
		}
	}
	return described
}

func TestEveryEtcdMemberIsErased(t *testing.T) {
	c := startEagerLab(t)
	ctx, client, backup := t.Context(), c.Clients[0], filepath.Join(t.TempDir(), "backup")

	c.Fill(40e6, labtest.Mixed)
	fixture.WriteOddObjects(t, c, "before")
	deleted, replaced := load.Object{Key: "odd/deleted", Size: 5e6}, load.Object{Key: "odd/replaced", Size: 1e6}
	straddling, unfinished := load.Object{Key: "odd/straddling", Size: 6e6}, load.Object{Key: "odd/unfinished", Size: 11e6}
	c.Must(errors.Join(client.Put(ctx, deleted), client.Delete(ctx, deleted.Key), client.Put(ctx, replaced)))
	begun, err := client.StartUpload(ctx, straddling)
	c.Must(err)
	c.Must(begun.SendParts(ctx, 5<<20))
	keys := c.Run("key", "create", "--read", labtest.Bucket, "--json")
	traffic := c.Load(c.Clients)
	c.Run("backup", backup)
	if r := fixture.RestoreMetadata(c, backup); r.Remapped() {
		t.Fatal("a restore ran over live metadata")
	}

	// Slots move, and volumes open, that the backup knows nothing of.
	dead := c.Nodes(c.Sites[1])[:2]
	c.Lab("destroy", dead...)
	c.AwaitState("dead", dead...)
	c.Healed()
	c.Fill(40e6, labtest.Mixed)
	fixture.WriteOddObjects(t, c, "after")
	replaced.Seed++
	c.Must(errors.Join(client.Put(ctx, replaced), begun.Complete(ctx)))
	c.Stored = append(c.Stored, replaced, straddling)
	open, err := client.StartUpload(ctx, unfinished)
	c.Must(err)
	c.Must(open.SendParts(ctx, 5<<20))
	described := describeObjects(t, c)

	fixture.EraseMembers(c, "")
	erased := time.Now()
	traffic.Stop()
	c.Lab("kill", fixture.GatewaysAndHealers(c)...)
	c.Lab("start", fixture.GatewaysAndHealers(c)...)
	c.Eventually("every site's healer sees that the metadata is lost", func() error {
		for _, site := range c.Sites {
			if !slices.ContainsFunc(c.Processes("healer", site), func(p labtest.Process) bool {
				log, _ := os.ReadFile(filepath.Join(c.Dir, "logs", p.Name+".log"))
				return strings.Contains(string(log), "regrow restore` has run")
			}) {
				return fmt.Errorf("not those of %s", site)
			}
		}
		return nil
	})
	time.Sleep(time.Until(erased.Add(abandonSoon + 3*auditOften))) // the chance to do harm
	for _, err := range []error{client.Get(ctx, replaced), client.Put(ctx, deleted), client.CreateBucket(ctx)} {
		if load.StatusOf(err) != http.StatusServiceUnavailable {
			t.Fatalf("with no metadata, a request got %v", err)
		}
	}
	if _, err := c.Try("backup", backup); err == nil {
		t.Fatal("a good backup was replaced by one of nothing")
	}

	fixture.RestoreMetadata(c, backup)
	restored := time.Now()
	c.Healed()
	c.Verify(c.Clients)
	if got := describeObjects(t, c); !maps.Equal(got, described) {
		t.Fatalf("the objects were\n%v\nand are\n%v", described, got)
	}
	var key struct {
		ID string `json:"access_key"`
	}
	if c.Must(json.Unmarshal(keys, &key)); !strings.Contains(string(c.Run("key", "list")), key.ID) {
		t.Fatal("the S3 key is gone")
	}

	// The cluster works on: it writes, frees only garbage, and what it holds really decodes.
	c.Eventually("writes are taken", func() error { return client.Put(ctx, load.Object{Key: "probe", Size: 1}) })
	c.Must(open.Complete(ctx))
	c.Stored = append(c.Stored, unfinished)
	c.Fill(20e6, labtest.Mixed)
	time.Sleep(time.Until(restored.Add(abandonSoon + 3*auditOften)))
	c.Healed()
	c.VerifyAtTolerance(c.Sites[1])
}

func TestTheCatalogIsErasedUnderLoad(t *testing.T) {
	c := startEagerLab(t)
	backup := filepath.Join(t.TempDir(), "backup")
	c.Fill(40e6, labtest.Mixed)
	c.Run("backup", backup)
	traffic := c.Load(c.Clients)
	for _, group := range []string{"catalog1", "catalog"} { // the log's etcd group, and then the ledgers too
		c.Fill(20e6, labtest.Mixed)
		fixture.EraseMembers(c, group)
		time.Sleep(abandonSoon + 3*auditOften) // the chance to do harm
		fixture.RestoreMetadata(c, backup)
	}
	c.Fill(20e6, labtest.Mixed)
	traffic.Stop()
	c.Healed()
	c.Verify(c.Clients)
}

func TestRestoreWithNoBackup(t *testing.T) {
	c := startEagerLab(t)
	c.Fill(40e6, labtest.Mixed)
	fixture.WriteOddObjects(t, c, "only")
	long := load.Object{Key: "odd/many-stripes", Seed: 1, Size: 135e6} // so that some are neither first nor last
	c.Must(c.Clients[0].Put(t.Context(), long))
	c.Stored = append(c.Stored, long)
	described := describeObjects(t, c)
	c.Lab("kill", fixture.GatewaysAndHealers(c)...)
	fixture.EraseMembers(c, "")

	asleep := slices.Concat(c.Nodes(c.Sites[0]), c.Nodes(c.Sites[1]))
	c.Lab("kill", asleep...)
	if _, err := c.Try("restore", "--no-backup"); err == nil {
		t.Fatal("a restore gave up on data whose nodes were only stopped")
	}
	c.Lab("start", asleep...)

	// One site comes back blank, and its slots are found new homes.
	c.Lab("destroy", c.Nodes(c.Sites[0])...)
	c.Lab("start", c.Nodes(c.Sites[0])...)
	fixture.RestoreMetadata(c, "--no-backup")
	c.Lab("start", fixture.GatewaysAndHealers(c)...)
	c.Healed()
	if got := describeObjects(t, c); !maps.Equal(got, described) {
		t.Fatalf("the objects were\n%v\nand are\n%v", described, got)
	}
	c.VerifyAtTolerance(c.Sites[0])
}

func TestALostObjectWhoseKeyWasWrittenAgainIsSetAside(t *testing.T) {
	c := labtest.Start(t, "--reclaim-after", "1h", "--abandon-after", "1h")
	ctx, client, backup := t.Context(), c.Clients[0], filepath.Join(t.TempDir(), "backup")
	deleted, first := load.Object{Key: "deleted", Size: 5e6}, load.Object{Key: "twice", Size: 1e6}
	second := load.Object{Key: "twice", Seed: 1, Size: 1e6}
	c.Must(errors.Join(client.Put(ctx, deleted), client.Delete(ctx, deleted.Key), client.Put(ctx, first)))
	c.Run("backup", backup)
	fixture.LoseRecords(t, c, first.Key, false)
	c.Must(client.Put(ctx, second))

	if dry, r := fixture.RestoreMetadata(c, "--lost-objects", "--dry-run"), fixture.RestoreMetadata(c, "--lost-objects"); dry.SetAside != 1 || r.SetAside != 1 {
		t.Fatalf("%+v, after a dry run with %+v", r, dry)
	}
	if keys, err := client.List(ctx, ""); err != nil || !slices.Equal(keys, []string{second.Key}) {
		t.Fatalf("keys %v, error %v", keys, err)
	}
	c.Must(client.Get(ctx, second))

	f := c.File()
	aside := load.NewClient(f.Gateways[0].URL, catalog.AsideBucket,
		load.Credentials{AccessKey: f.AccessKey, SecretKey: f.SecretKey, Region: f.Region})
	defer aside.Close()
	keys, err := aside.List(ctx, labtest.Bucket+"/"+first.Key)
	if err != nil || len(keys) != 1 {
		t.Fatalf("set aside %v, error %v", keys, err)
	}
	r, err := aside.Do(ctx, load.Request{Method: http.MethodGet, Key: keys[0]})
	c.Must(err)
	defer r.Body.Close()
	c.Must(first.Verify(r.Body, 0, first.Size))

	// A restore leaves nothing that the next takes for lost: no empty version, and nothing deleted before the backup.
	c.Must(errors.Join(client.Put(ctx, load.Object{Key: "was-empty"}), client.Put(ctx, load.Object{Key: "was-empty", Size: 100})))
	fixture.EraseMembers(c, "catalog")
	fixture.RestoreMetadata(c, backup)
	c.Eventually("", func() error { return client.Delete(ctx, "was-empty") })
	again := fixture.RestoreMetadata(c, "--no-backup", "--group", "catalog1")
	if keys, err := client.List(ctx, ""); err != nil || !slices.Equal(keys, []string{second.Key}) {
		t.Fatalf("keys %v, error %v, after %+v", keys, err, again)
	}
}

func TestARestoreLeavesOutWhatWasFreedSinceTheBackup(t *testing.T) {
	c := startEagerLab(t)
	ctx, client, backup := t.Context(), c.Clients[0], filepath.Join(t.TempDir(), "backup")
	kept, deleted := load.Object{Key: "kept", Size: 1e6}, load.Object{Key: "deleted", Size: 1e6}
	c.Must(errors.Join(client.Put(ctx, kept), client.Put(ctx, deleted)))
	c.Run("backup", backup)
	c.Must(client.Delete(ctx, deleted.Key))
	c.Await("its stripe is freed", func(s *report.Status) bool { return s.Healthy && s.StripesByMissing[0] == 1 })

	fixture.EraseMembers(c, "catalog")
	fixture.RestoreMetadata(c, backup)
	if err := fixture.SettledRead(t, c, client, deleted); load.StatusOf(err) != http.StatusNotFound {
		t.Fatalf("the deleted object gives %v", err)
	}
	c.Must(client.Get(ctx, kept))
}
