package metadata_test

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/etcd/etcdtest"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// onExternalEtcd starts a lab. copyGroup gives what puts a group's keys back by writing them, so the revision never falls.
func onExternalEtcd(t *testing.T) (_ *labtest.Cluster, copyGroup func(name string) (rollBack func())) {
	etcd := etcdtest.Start(t)
	c := labtest.Start(t, append(strings.Fields(fixture.SmallAndEager), "--etcd", "http://"+etcd.Endpoints()[0])...)
	keysOf := func(group string) []*mvccpb.KeyValue {
		r, err := etcd.Get(t.Context(), "\x00", clientv3.WithFromKey())
		c.Must(err)
		return slices.DeleteFunc(r.Kvs, func(kv *mvccpb.KeyValue) bool { return !bytes.Contains(kv.Key, []byte("/"+group+"/")) })
	}
	return c, func(group string) func() {
		copied := slices.DeleteFunc(keysOf(group), func(kv *mvccpb.KeyValue) bool { return kv.Lease != 0 }) // or they would never expire
		return func() {
			for _, kv := range keysOf(group) {
				_, err := etcd.Delete(t.Context(), string(kv.Key))
				c.Must(err)
			}
			for _, kv := range copied {
				_, err := etcd.Put(t.Context(), string(kv.Key), string(kv.Value))
				c.Must(err)
			}
		}
	}
}

func TestAnExternalEtcdGoesBack(t *testing.T) {
	c, copyGroup := onExternalEtcd(t)
	for _, ledgersToo := range []bool{false, true} {
		fixture.PutSmall(t, c, fmt.Sprint("before-", ledgersToo), 5)
		stopped, putBackLedgers := fixture.GatewaysAndHealers(c), func() {}
		if ledgers := c.Processes("ledger", ""); ledgersToo {
			stopped, putBackLedgers = append(stopped, labtest.Names(ledgers)...), c.CopyLedgers(ledgers)
		}
		rollBack := copyGroup("catalog1")
		fixture.PutSmall(t, c, fmt.Sprint("lost-", ledgersToo), 50)

		c.Lab("kill", stopped...)
		rollBack()
		putBackLedgers()
		c.Lab("start", stopped...)
		fixture.RestoreMetadata(c, "--no-backup")
		c.Healed()
		c.Verify(c.Clients)
	}
}

func TestTheMapGoesBackInAnExternalEtcd(t *testing.T) {
	c, copyGroup := onExternalEtcd(t)
	fixture.PutSmall(t, c, "before", 5)
	copied, rollBack := c.Map(), copyGroup("map")
	dead := c.Nodes(c.Sites[0])[:3] // too many for any volume with this site to take writes
	c.Lab("destroy", dead...)
	c.AwaitState("dead", dead...)
	fixture.PutSmall(t, c, "lost", 50)
	c.Lab("start", dead...)
	c.Await("all are up", func(s *report.Status) bool { return s.Healthy && labtest.Node(s, dead[2]).State == "up" })
	if c.Map().NextVolume == copied.NextVolume {
		t.Fatal("no volume was opened")
	}

	c.Lab("kill", fixture.GatewaysAndHealers(c)...)
	rollBack()
	c.Lab("start", fixture.GatewaysAndHealers(c)...)
	c.AwaitFence("map")
	fixture.RestoreMetadata(c, "--no-backup")
	fixture.PutSmall(t, c, "after", 20)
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
