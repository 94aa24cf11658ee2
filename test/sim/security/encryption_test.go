package security_test

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/keyring"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/ops/admin"
	"github.com/regrow-archive/regrow/internal/ops/recovery"
	"github.com/regrow-archive/regrow/internal/rpc/pki"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

const quickToErase = fixture.TinySites + " --dead-after 5s --reclaim-after 1s --abandon-after 30s"

func ofEachKind(prefix string) []load.Object {
	return []load.Object{
		{Key: prefix + "empty"}, {Key: prefix + "small", Seed: 1, Size: 2000}, {Key: prefix + "coded", Seed: 2, Size: 5e6},
		{Key: prefix + "in parts", Seed: 3, Size: 9e6, Parts: load.Together},
	}
}

func exposure(t *testing.T, c *labtest.Cluster, operator *admin.Client) *admin.Exposure {
	x, err := operator.Exposure(t.Context(), func(string, int, int) {})
	c.Must(err)
	return x
}

// Some of the objects are copies already when they are encrypted. Their labels must still lead a search back to their clients' writes.
func TestOldDataIsEncryptedOnRequestWithinItsBillAndCanStillBeFound(t *testing.T) {
	labtest.Simulate(t, quickToErase+" --pack-after 2s --unencrypted", func(t *testing.T, c *labtest.Cluster) {
		ctx, client := t.Context(), c.Clients[0]
		put := func(objects []load.Object) {
			c.Eventually("writes work", func() error { return c.Clients[:1].PutAll(ctx, objects, labtest.Batch).Err() })
			c.Stored = append(c.Stored, objects...)
		}
		c.Lab("kill", "d-gateway1")
		time.Sleep(10 * time.Second)
		put(ofEachKind("lost/recoded/"))
		c.Lab("start", "d-gateway1")
		c.Await("it is recoded", func(s *report.Status) bool { return s.Healthy && s.ThreeSiteBytes == 0 })
		put(ofEachKind("lost/"))
		var packed []load.Object
		for i := range 2 * stripe.Crowd {
			packed = append(packed, load.Object{Key: fmt.Sprint("packed/", i), Seed: uint64(i), Size: 1000})
		}
		put(packed)
		key := catalog.NewAccessKey("", map[string]catalog.Access{labtest.Bucket: catalog.ReadOnly})
		fixture.EditCatalog(c, func(cat *catalog.Catalog) error { return cat.CreateAccessKey(ctx, key) })
		time.Sleep(20 * time.Second)

		operator, err := c.Admin()
		c.Must(err)
		defer operator.Close()
		gateways := labtest.Names(c.Processes("gateway", ""))
		c.Lab("kill", gateways...)
		c.Sim.Encrypt()
		c.Lab("start", gateways...)
		time.Sleep(time.Minute)
		bill := exposure(t, c, operator)
		if bill.Exposed != int64(len(c.Stored)) || bill.Bytes < 28e6 || bill.Dollars <= 0 {
			t.Fatalf("before anybody has asked, %d objects give %+v", len(c.Stored), bill)
		}
		before := c.Meter()
		c.Must(operator.AskForEncryption(ctx, true))
		c.Eventually("all is encrypted", func() error {
			if x := exposure(t, c, operator); x.Exposed > 0 {
				return fmt.Errorf("%+v", x)
			}
			return nil
		})
		after := c.Meter()
		sent := float64(after.Total-before.Total) / float64(bill.CrossSiteBytes)
		if t.Logf("it sent %.2f of its bill", sent); sent > 1 || sent < 0.6 {
			t.Error("the bill is wrong")
		}
		c.Verify(c.Clients)

		time.Sleep(time.Minute) // for the originals to be erased
		fixture.LoseRecords(t, c, "lost/", true)
		if r := fixture.RestoreMetadata(c, "--lost-objects"); r.FromFragments != 8 || r.SetAside+r.Malformed > 0 {
			t.Errorf("the search gives %+v", r)
		}
		c.Verify(c.Clients)

		c.Lab("kill", "a-gateway1") // which prunes as it starts
		c.Lab("start", "a-gateway1")
		c.Eventually("the old S3 key is sealed", func() (err error) {
			fixture.EditCatalog(c, func(cat *catalog.Catalog) error {
				if keys, _ := cat.AccessKeys(ctx); len(keys) != 1 || keys[0].Secret != "" {
					err = errors.New("the catalog has its secret")
				}
				return nil
			})
			return err
		})
		keyed := fixture.ClientOf(c, labtest.Bucket, load.Credentials{AccessKey: key.ID, SecretKey: key.Secret})
		defer keyed.Close()
		c.Must(errors.Join(keyed.Get(ctx, packed[0]), client.Get(ctx, packed[0])))

		c.Must(operator.AskForEncryption(ctx, false))
		time.Sleep(20 * time.Second)
		distrustAllKeys(t, c)
		usual := exposure(t, c, operator)
		c.Run("bucket", "write-once", labtest.Bucket, "--yes")
		if once := exposure(t, c, operator); usual.Bytes == 0 || once.CrossSiteBytes < usual.CrossSiteBytes+usual.Bytes {
			t.Errorf("with a distrusted key the bill is %+v, and in a write-once bucket %+v", usual, once)
		}
	})
}

// The operator's copy of the ring is from before a key was added, and the gateways have lost their folders.
func TestAKeyThatNobodyHasIsFoundByTheChecksAndCanBeGivenUp(t *testing.T) {
	labtest.Simulate(t, quickToErase, func(t *testing.T, c *labtest.Cluster) {
		ctx, file := t.Context(), pki.KeyRingFile(c.PKI())
		c.Stored = []load.Object{{Key: "lost/earlier", Seed: 1, Size: 2000}}
		c.Must(c.Clients[0].Put(ctx, c.Stored[0]))
		earlier, err := os.ReadFile(file)
		c.Must(err)
		syncKeyRing(t, c, func(r keyring.Ring) (keyring.Ring, error) { return r.WithNewKey(time.Now()) })
		c.Must(c.Clients[0].Put(ctx, load.Object{Key: "lost/later", Seed: 2, Size: 2000}))
		c.Must(os.WriteFile(file, earlier, 0o600))
		eraseGateways(c)
		c.Await("the patrol has found it", func(s *report.Status) bool { return !s.Healthy && fixture.Warns(s, "key-lost") })
		operator, err := c.Admin()
		c.Must(err)
		defer operator.Close()
		r, err := operator.Check(ctx, "", "", protocol.InIndex, func(int64) {})
		if c.Must(err); !slices.Equal(r.Keyless, []string{labtest.Bucket + "/lost/later"}) || len(r.MissingKeys) != 1 || len(r.Unreachable) != 1 {
			t.Fatalf("the check gives %+v", r)
		}

		time.Sleep(time.Minute)
		fixture.LoseRecords(t, c, "lost/", true)
		operator.LostKeys = r.MissingKeys
		c.Must(operator.WithMetadata(ctx, func(cluster recovery.Cluster) error {
			_, err := recovery.Restore(ctx, cluster, recovery.Options{LostObjects: true, AcceptLoss: true, Progress: func(string, int, int) {}})
			return err
		}))
		c.Verify(c.Clients)
		if fixture.Warns(c.Status(), "key-lost") {
			t.Error("the status names a key that no object needs")
		}
	})
}

func eraseGateways(c *labtest.Cluster) {
	var gateways []string
	for _, site := range c.Sites {
		gateways = append(gateways, labtest.Names(c.Processes("gateway", site))...)
	}
	c.Lab("destroy", gateways...)
	c.Lab("start", gateways...)
}

func TestALostKeyRingIsNamedAndCostsNothingOnceItIsBack(t *testing.T) {
	labtest.Simulate(t, quickToErase, func(t *testing.T, c *labtest.Cluster) {
		ctx, client, kept, lost := t.Context(), c.Clients[0], ofEachKind("kept/"), ofEachKind("lost/")
		c.Stored = slices.Concat(kept, lost)
		c.Must(c.Clients.PutAll(ctx, c.Stored, labtest.Batch).Err())
		time.Sleep(time.Minute)
		file, aside := pki.KeyRingFile(c.PKI()), filepath.Join(c.Dir, "keyring")
		c.Must(os.Rename(file, aside))
		eraseGateways(c)
		c.Await("the status says so", func(s *report.Status) bool { return fixture.Warns(s, "no-key-ring") })
		named := func(what string, err error) {
			if !strings.Contains(fmt.Sprint(err), stripe.ErrNoKey.Error()) {
				t.Errorf("%s gives %v", what, err)
			}
		}
		time.Sleep(10 * time.Second)
		for _, err := range []error{client.Get(ctx, kept[1]), client.Get(ctx, kept[2]), client.Put(ctx, load.Object{Key: "new", Size: 10})} {
			if named("a request", err); load.StatusOf(err) != http.StatusServiceUnavailable {
				t.Errorf("a request gives %v", err)
			}
		}
		time.Sleep(2 * time.Minute)
		if s := c.Status(); s.Repair.RebuiltBytes > s.Repair.RebuiltLogBytes || len(s.Check.Unreadable)+c.Logged("did not match its checksum") > 0 {
			t.Errorf("it was taken for damage: %+v, %+v", s.Repair, s.Check)
		}
		fixture.LoseRecords(t, c, "lost/", true)
		_, err := c.Try("restore", "--lost-objects", "--accept-loss")
		named("a search", err)

		c.Must(os.Rename(aside, file))
		syncKeyRing(t, c, nil)
		fixture.RestoreMetadata(c, "--lost-objects")
		c.Verify(c.Clients)
	})
}
