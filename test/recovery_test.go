package test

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

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/ops/recovery"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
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

func eraseMembers(c *labtest.Cluster, prefix string) {
	members := slices.DeleteFunc(labtest.Names(c.Processes("meta", "")), func(name string) bool {
		return !strings.HasPrefix(name, prefix)
	})
	c.Lab("destroy", members...)
	c.Lab("start", members...)
}

func restoreMetadata(c *labtest.Cluster, args ...string) (r recovery.Report) {
	out := c.Run(append([]string{"restore", "--json"}, args...)...)
	c.Must(json.Unmarshal(out, &r))
	c.Note("restored: %+v", r)
	return r
}

func gatewaysAndHealers(c *labtest.Cluster) []string {
	return labtest.Names(slices.Concat(c.Processes("gateway", ""), c.Processes("healer", "")))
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

// writeOddObjects writes the kinds of object that are recovered in different ways.
func writeOddObjects(t *testing.T, c *labtest.Cluster, when string) {
	ctx, client := t.Context(), c.Clients[0]
	object := func(kind string, size int64) load.Object {
		c.Stored = append(c.Stored, load.Object{Key: "odd/" + when + "-" + kind, Seed: 1, Size: size})
		return c.Stored[len(c.Stored)-1]
	}
	c.Must(client.Put(ctx, object("empty", 0)))
	c.Must(client.Put(ctx, object("two-stripes", 68e6)))
	u, err := client.StartUpload(ctx, object("multipart", 10<<20+99))
	c.Must(err)
	c.Must(errors.Join(u.SendParts(ctx, 5<<20), u.Complete(ctx)))
	o := object("headers", 1000)
	r, err := client.Do(ctx, load.Request{
		Method: http.MethodPut, Key: o.Key, Body: o.Reader(0, o.Size), Size: o.Size,
		Header: http.Header{"Content-Type": {"image/tiff"}, "X-Amz-Meta-Band": {when}},
	})
	c.Must(err)
	r.Body.Close()
}

func TestEveryEtcdMemberIsErased(t *testing.T) {
	c := startEagerLab(t)
	ctx, client, backup := t.Context(), c.Clients[0], filepath.Join(t.TempDir(), "backup")

	c.Fill(40e6, labtest.Mixed)
	writeOddObjects(t, c, "before")
	deleted, replaced := load.Object{Key: "odd/deleted", Size: 5e6}, load.Object{Key: "odd/replaced", Size: 1e6}
	straddling, unfinished := load.Object{Key: "odd/straddling", Size: 6e6}, load.Object{Key: "odd/unfinished", Size: 11e6}
	c.Must(errors.Join(client.Put(ctx, deleted), client.Delete(ctx, deleted.Key), client.Put(ctx, replaced)))
	begun, err := client.StartUpload(ctx, straddling)
	c.Must(err)
	c.Must(begun.SendParts(ctx, 5<<20))
	keys := c.Run("key", "create", "--read", labtest.Bucket, "--json")
	traffic := c.Load(c.Clients)
	c.Run("backup", backup)
	if _, err := c.Try("restore", backup); err == nil {
		t.Fatal("a restore ran over live metadata")
	}

	// Slots move, and volumes open, that the backup knows nothing of.
	dead := c.Nodes(c.Sites[1])[:2]
	c.Lab("destroy", dead...)
	c.AwaitState("dead", dead...)
	c.Healed()
	c.Fill(40e6, labtest.Mixed)
	writeOddObjects(t, c, "after")
	replaced.Seed++
	c.Must(errors.Join(client.Put(ctx, replaced), begun.Complete(ctx)))
	c.Stored = append(c.Stored, replaced, straddling)
	open, err := client.StartUpload(ctx, unfinished)
	c.Must(err)
	c.Must(open.SendParts(ctx, 5<<20))
	described := describeObjects(t, c)

	eraseMembers(c, "")
	erased := time.Now()
	traffic.Stop()
	c.Lab("kill", gatewaysAndHealers(c)...)
	c.Lab("start", gatewaysAndHealers(c)...)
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

	if r := restoreMetadata(c, backup); r.FromBackup == 0 || r.FromFragments == 0 || r.Uploads != 1 || r.Gone != 0 {
		t.Fatalf("%+v", r)
	}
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

func TestOneCatalogGroupIsErasedUnderLoad(t *testing.T) {
	c := startEagerLab(t)
	backup := filepath.Join(t.TempDir(), "backup")
	c.Fill(40e6, labtest.Mixed)
	c.Run("backup", backup)
	traffic := c.Load(c.Clients)
	for _, group := range []string{"catalog2", "catalog1"} { // the latter also holds the buckets
		c.Fill(20e6, labtest.Mixed)
		eraseMembers(c, group)
		time.Sleep(abandonSoon + 3*auditOften) // the chance to do harm
		if r := restoreMetadata(c, backup); !slices.Equal(r.LostGroups, []string{group}) || r.Gone != 0 {
			t.Fatalf("%+v", r)
		}
	}
	c.Fill(20e6, labtest.Mixed)
	traffic.Stop()
	c.Healed()
	c.Verify(c.Clients)
}

func TestRestoreWithNoBackup(t *testing.T) {
	c := startEagerLab(t)
	c.Fill(40e6, labtest.Mixed)
	writeOddObjects(t, c, "only")
	long := load.Object{Key: "odd/many-stripes", Seed: 1, Size: 135e6} // so that some are neither first nor last
	c.Must(c.Clients[0].Put(t.Context(), long))
	c.Stored = append(c.Stored, long)
	described := describeObjects(t, c)
	c.Lab("kill", gatewaysAndHealers(c)...)
	eraseMembers(c, "")

	asleep := slices.Concat(c.Nodes(c.Sites[0]), c.Nodes(c.Sites[1]))
	c.Lab("kill", asleep...)
	if _, err := c.Try("restore", "--no-backup"); err == nil {
		t.Fatal("a restore gave up on data whose nodes were only stopped")
	}
	c.Lab("start", asleep...)

	// One site comes back blank, and its slots are found new homes.
	c.Lab("destroy", c.Nodes(c.Sites[0])...)
	c.Lab("start", c.Nodes(c.Sites[0])...)
	if r := restoreMetadata(c, "--no-backup"); r.FromFragments != len(c.Stored) {
		t.Fatalf("%+v, for %d objects", r, len(c.Stored))
	}
	c.Lab("start", gatewaysAndHealers(c)...)
	c.Healed()
	if got := describeObjects(t, c); !maps.Equal(got, described) {
		t.Fatalf("the objects were\n%v\nand are\n%v", described, got)
	}
	c.VerifyAtTolerance(c.Sites[0])
}

func TestARestoreKeepsWhatItDisplaces(t *testing.T) {
	c := labtest.Start(t, "--reclaim-after", "1h", "--abandon-after", "1h")
	ctx, client, backup := t.Context(), c.Clients[0], filepath.Join(t.TempDir(), "backup")
	deleted, first := load.Object{Key: "deleted", Size: 5e6}, load.Object{Key: "twice", Size: 1e6}
	second := load.Object{Key: "twice", Seed: 1, Size: 1e6}
	c.Must(errors.Join(client.Put(ctx, deleted), client.Delete(ctx, deleted.Key), client.Put(ctx, first)))
	c.Run("backup", backup)
	c.Must(client.Put(ctx, second))

	eraseMembers(c, "catalog")
	if dry, r := restoreMetadata(c, backup, "--dry-run"), restoreMetadata(c, backup); dry.SetAside != 1 || r.SetAside != 1 {
		t.Fatalf("%+v, after a dry run with %+v", r, dry)
	}
	if keys, err := client.List(ctx, ""); err != nil || !slices.Equal(keys, []string{second.Key}) {
		t.Fatalf("keys %v, error %v", keys, err)
	}
	c.Must(client.Get(ctx, second))

	f := c.File()
	aside := load.NewClient(f.Gateways[0].URL, recovery.AsideBucket,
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
	eraseMembers(c, "catalog")
	restoreMetadata(c, backup)
	c.Must(client.Delete(ctx, "was-empty"))
	again := restoreMetadata(c, "--no-backup", "--group", "catalog1")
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

	eraseMembers(c, "catalog")
	if r := restoreMetadata(c, backup); !slices.Equal(r.GoneExamples, []string{labtest.Bucket + "/" + deleted.Key}) {
		t.Fatalf("%+v", r)
	}
	if err := client.Get(ctx, deleted); load.StatusOf(err) != http.StatusNotFound {
		t.Fatalf("the deleted object gives %v", err)
	}
	c.Must(client.Get(ctx, kept))
}

// No gateway runs to tell the backup the time, and its machine's clock is ahead.
func TestABackupFromAClockThatIsAheadHidesNoLaterDelete(t *testing.T) {
	labtest.Simulate(t, smallAndSlowToFree+" --gateways-per-site 1", func(t *testing.T, c *labtest.Cluster) {
		ctx, client, backup := t.Context(), c.Clients[0], filepath.Join(t.TempDir(), "backup")
		deleted, gateways := load.Object{Key: "deleted", Size: 3000}, labtest.Names(c.Processes("gateway", ""))
		c.Must(client.Put(ctx, deleted))
		c.Lab("kill", gateways...)
		c.Must(withSimulatedMetadata(t, c, func(cluster recovery.Cluster) error {
			cluster.Wall = func() time.Time { return time.Now().Add(2 * time.Hour) }
			_, err := recovery.Backup(ctx, cluster, backup, func(string, int, int) {})
			return err
		}))
		c.Lab("start", gateways...)
		c.Eventually("", func() error { return client.Delete(ctx, deleted.Key) })
		eraseMembers(c, "catalog1")
		restoreMetadata(c, backup)
		if err := settledRead(t, c, client, deleted); load.StatusOf(err) != http.StatusNotFound {
			t.Errorf("the deleted object gives %v", err)
		}
	})
}
