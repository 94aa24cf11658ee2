package metadata_test

import (
	"fmt"
	"net/http"
	"slices"
	"testing"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

func crowdLedgers(c *labtest.Cluster) {
	for _, l := range c.Processes("ledger", "") {
		c.Sim.Disk(l.Name).SetCrowded(true)
	}
}

// Deleting a key that does not exist frees nothing, so it must not use up the ledgers' last tenth.
func TestDeletesOfAbsentKeysDoNotFillACrowdedGroup(t *testing.T) {
	labtest.Simulate(t, fixture.TinySites, func(t *testing.T, c *labtest.Cluster) {
		ctx, key := t.Context(), catalog.NewAccessKey("", map[string]catalog.Access{labtest.Bucket: catalog.ReadWrite})
		fixture.EditCatalog(c, func(all *catalog.Catalog) error { return all.CreateAccessKey(ctx, key) })
		client := fixture.ClientOf(c, labtest.Bucket, load.Credentials{AccessKey: key.ID, SecretKey: key.Secret})
		defer client.Close()
		crowdLedgers(c)
		c.Eventually("new objects are refused", func() error {
			if err := client.Put(ctx, load.Object{Key: "new", Size: 10}); load.StatusOf(err) != http.StatusInsufficientStorage {
				return fmt.Errorf("got %v", err)
			}
			return nil
		})
		etcd := fixture.DialAs(c, "admin", 1)
		defer etcd.Close()
		rows := func() int { // of receipts. The cells are a fixed number
			all, err := etcd.Get(ctx, "m", clientv3.WithPrefix())
			c.Must(err)
			return len(slices.DeleteFunc(all.Kvs, func(kv *mvccpb.KeyValue) bool { return len(kv.Key) == 1+len(stripe.Blob{}) })) // tombstones
		}
		before := rows()
		for i := range 50 {
			c.Must(client.Delete(ctx, fmt.Sprint("absent", i)))
		}
		if after := rows(); after > before {
			t.Errorf("there were %d rows, and are %d", before, after)
		}
		fixture.EditCatalog(c, func(all *catalog.Catalog) error { return all.RevokeAccessKey(ctx, key.ID) })
	})
}
