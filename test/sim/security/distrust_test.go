package security_test

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/keyring"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/rpc/pki"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestAGatewayThatMissedADistrustWritesNothingWithTheStolenKey(t *testing.T) {
	labtest.Simulate(t, fixture.TinySites, func(t *testing.T, c *labtest.Cluster) {
		operator, err := c.Admin()
		c.Must(err)
		defer operator.Close()
		c.Lab("cut", "d")
		time.Sleep(10 * time.Second)
		away := operator.Cluster().Site("d").Gateways[0]
		addr := away.Addr
		away.Addr = "127.0.0.1:1" // since a simulated operator is in every site
		ring, err := operator.Distrust(t.Context(), nil)
		away.Addr = addr
		if c.Must(err); !slices.Equal(ring.Silent, []string{"d-gateway1"}) {
			t.Fatalf("the silent gateways are %v", ring.Silent)
		}
		time.Sleep(100 * time.Second) // so that the others try to tell it only once a minute
		c.Lab("join", "d")
		for began := time.Now(); len(c.Stored) < 5; time.Sleep(100 * time.Millisecond) {
			if o := (load.Object{Key: fmt.Sprint(len(c.Stored)), Size: 1000}); c.At("d")[0].Put(t.Context(), o) == nil {
				c.Stored = append(c.Stored, o)
			} else if time.Since(began) > time.Minute {
				t.Fatal("site d takes no writes")
			}
		}
		if x := exposure(t, c, operator); x.Exposed > 0 {
			t.Errorf("%d of its objects have the stolen key", x.Exposed)
		}
		c.Verify(c.Clients)
	})
}

func TestTheStolenRingOpensNoS3SecretAfterADistrust(t *testing.T) {
	labtest.Simulate(t, fixture.TinySites, func(t *testing.T, c *labtest.Cluster) {
		ctx, file := t.Context(), pki.KeyRingFile(c.PKI())
		operator, err := c.Admin()
		c.Must(err)
		defer operator.Close()
		create := func(cat *catalog.Catalog) error {
			k, err := operator.Sealed(ctx, cat, catalog.NewAccessKey("", map[string]catalog.Access{labtest.Bucket: catalog.ReadOnly}))
			if err != nil {
				return err
			}
			return cat.CreateAccessKey(ctx, k)
		}
		stolen, err := operator.SyncKeyRing(ctx, nil)
		c.Must(err)
		fixture.EditCatalog(c, create)
		now, err := operator.Distrust(ctx, nil)
		c.Must(err)
		c.Must(errors.Join(os.Remove(file), pki.WriteKeyRing(file, stolen.Ring))) // as in a second operator's folder
		fixture.EditCatalog(c, create)

		fixture.EditCatalog(c, func(cat *catalog.Catalog) error {
			keys, err := cat.AccessKeys(ctx)
			if len(keys) != 2 {
				t.Errorf("there are %d keys", len(keys))
			}
			for _, k := range keys {
				_, byThief := k.OpenSecret(stolen.Keys(keyring.Entry{}).Find)
				if _, byGateway := k.OpenSecret(now.Keys(keyring.Entry{}).Find); !errors.Is(byThief, stripe.ErrNoKey) || byGateway != nil {
					t.Errorf("the key of %v gives the thief %v, and a gateway %v", k.Created, byThief, byGateway)
				}
			}
			return err
		})
	})
}

// An earlier release's command tells only the gateways, and a backup may be older than the distrust.
func TestGatewaysTellTheCatalogOfADistrustThatItLacks(t *testing.T) {
	labtest.Simulate(t, fixture.TinySites, func(t *testing.T, c *labtest.Cluster) {
		distrustAllKeys(t, c)
		time.Sleep(time.Minute)
		fixture.EditCatalog(c, func(cat *catalog.Catalog) error {
			ids, err := cat.Distrust(t.Context())
			if len(ids) != 2 {
				t.Errorf("the catalog distrusts %v, and not the drawn key and the first S3 key's", ids)
			}
			return err
		})
	})
}
