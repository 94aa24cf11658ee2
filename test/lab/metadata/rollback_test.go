package metadata_test

import (
	"bytes"
	"errors"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/meta/metatest"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// The keys are put back by writing them, so the revision never falls.
func TestAnExternalEtcdGoesBack(t *testing.T) {
	etcd := metatest.Start(t)
	c := labtest.Start(t, append(strings.Fields(fixture.SmallAndEager), "--etcd", "http://"+etcd.Endpoints()[0])...)
	catalog := func() (all []*mvccpb.KeyValue) {
		r, err := etcd.Get(t.Context(), "\x00", clientv3.WithFromKey())
		c.Must(err)
		return slices.DeleteFunc(r.Kvs, func(kv *mvccpb.KeyValue) bool { return !bytes.Contains(kv.Key, []byte("/catalog1/")) })
	}
	fixture.PutSmall(t, c, "before", 5)
	copied := catalog()
	fixture.PutSmall(t, c, "lost", 50)

	c.Lab("kill", fixture.GatewaysAndHealers(c)...)
	for _, kv := range catalog() {
		_, err := etcd.Delete(t.Context(), string(kv.Key))
		c.Must(err)
	}
	for _, kv := range copied {
		_, err := etcd.Put(t.Context(), string(kv.Key), string(kv.Value))
		c.Must(err)
	}
	c.Lab("start", fixture.GatewaysAndHealers(c)...)
	fixture.RestoreMetadata(c, "--no-backup")
	c.Healed()
	c.Verify(c.Clients)
}

// On real members. The backup is older than the copy, and both are older than the restrictions.
func TestARestoreNeverWidensAccess(t *testing.T) {
	c := labtest.Start(t, strings.Fields(fixture.SmallAndEager)...)
	ctx, root, backup := t.Context(), c.Clients[0], filepath.Join(t.TempDir(), "backup")
	forbidden := func(what string, err error) {
		t.Helper()
		if load.StatusOf(err) != http.StatusForbidden {
			t.Errorf("%s got %v", what, err)
		}
	}
	scratch, temporary := fixture.ClientOf(c, "scratch", load.Credentials{}), load.Object{Key: "temporary", Size: 10}
	defer scratch.Close()
	c.Must(errors.Join(scratch.CreateBucket(ctx), scratch.Put(ctx, temporary)))
	kept := fixture.PutSmall(t, c, "before", 5)[0]
	revokedID, revoked := fixture.NewKey(t, c)
	_, good := fixture.NewKey(t, c)
	c.Run("bucket", "public", labtest.Bucket)
	c.Run("backup", backup)
	rollBack := c.CopyGroup("catalog1")
	fixture.PutSmall(t, c, "lost", 200)
	c.Run("key", "revoke", revokedID)
	c.Run("bucket", "private", labtest.Bucket)
	c.Run("bucket", "write-once", labtest.Bucket, "--yes")

	for _, lose := range []func(){rollBack, func() { fixture.EraseMembers(c, "catalog") }} {
		lose()
		fixture.RestoreMetadata(c, backup)
		c.Healed()
		c.Verify(c.Clients)
		forbidden("the revoked key", revoked.Get(ctx, kept))
		if r, err := http.Head(c.File().Gateways[0].URL + "/" + labtest.Bucket + "/" + kept.Key); err != nil || r.StatusCode != http.StatusForbidden {
			t.Errorf("a request with no key got %v, %v", r, err)
		}
		forbidden("a delete in the write-once bucket", root.Delete(ctx, kept.Key))
		c.Must(errors.Join(good.Get(ctx, kept), scratch.Put(ctx, temporary)))
		forbidden("the revoked key", revoked.Get(ctx, kept))
		forbidden("a delete in the write-once bucket", good.Delete(ctx, kept.Key))
	}
}
