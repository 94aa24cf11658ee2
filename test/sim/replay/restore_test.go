package replay_test

import (
	"crypto/rand"
	"slices"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/base/random"
	"github.com/regrow-archive/regrow/internal/meta/catalog"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

const onLedgers = "--catalog ledger --gateways-per-site 1 --in-memory"

func ledgers(c *labtest.Cluster) []string { return labtest.Names(c.Processes("ledger", "")) }

func inSite(c *labtest.Cluster, site string) (names []string) {
	for _, role := range []string{"node", "gateway", "healer", "meta", "ledger"} {
		names = append(names, labtest.Names(c.Processes(role, site))...)
	}
	return names
}

func without(names []string, others ...string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return slices.Contains(others, name) })
}

// someMoment lets a fault fall anywhere in a write.
func someMoment(t *testing.T, purpose ...any) {
	time.Sleep(random.Duration(labtest.Seed(t).For(purpose...).Rand(), time.Second))
}

func newKey(t *testing.T, c *labtest.Cluster) (key *catalog.AccessKey, _ *load.Client) {
	key = &catalog.AccessKey{ID: "RG" + rand.Text()[:18], Secret: rand.Text(), Grants: map[string]catalog.Access{catalog.AnyBucket: catalog.ReadOnly}}
	fixture.EditCatalog(c, func(cat *catalog.Catalog) error { return cat.CreateAccessKey(t.Context(), key) })
	client := fixture.ClientOf(c, labtest.Bucket, load.Credentials{AccessKey: key.ID, SecretKey: key.Secret})
	t.Cleanup(client.Close)
	return key, client
}

func TestAllThatWasAcknowledgedOutlivesAllTheMetadata(t *testing.T) {
	labtest.Simulate(t, onLedgers, func(t *testing.T, c *labtest.Cluster) {
		c.Fill(5e6, labtest.Mixed)
		churn := fixture.StartChurn(t, c.Clients, 2, 20*time.Millisecond)
		for round := range 2 {
			churn.AwaitMore(c, 50)
			_, kept := newKey(t, c)
			revoked, refused := newKey(t, c)
			someMoment(t, round)
			fixture.EditCatalog(c, func(cat *catalog.Catalog) error { return cat.RevokeAccessKey(t.Context(), revoked.ID) })
			c.Lab("destroy", fixture.Metadata(c)...)
			c.Lab("start", fixture.Metadata(c)...)
			fixture.RestoreMetadata(c)
			c.Eventually("", func() error { return kept.Get(t.Context(), c.Stored[0]) })
			if err := refused.Get(t.Context(), c.Stored[0]); load.StatusOf(err) != 403 {
				t.Errorf("a key that was revoked gets %v", err)
			}
		}
		churn.AwaitMore(c, 50)
		churn.Verify(c.Clients)
		c.Healed()
		c.Verify(c.Clients)
	})
}

func TestARestoreNeedsNeitherOneSiteNorTwoMoreNodes(t *testing.T) {
	labtest.Simulate(t, onLedgers, func(t *testing.T, c *labtest.Cluster) {
		c.Fill(5e6, labtest.Mixed)
		churn := fixture.StartChurn(t, c.Clients, 2, 20*time.Millisecond)
		churn.AwaitMore(c, 100)
		someMoment(t)
		r := labtest.Seed(t).Rand()
		site := c.Sites[r.IntN(len(c.Sites))]
		down, others := inSite(c, site), without(c.Nodes(""), c.Nodes(site)...)
		for _, i := range r.Perm(len(others))[:2] {
			down = append(down, others[i])
		}
		c.Lab("kill", down...)
		c.Lab("destroy", fixture.Metadata(c)...)
		c.Lab("start", without(fixture.Metadata(c), down...)...)
		fixture.RestoreMetadata(c)
		churn.AwaitMore(c, 100)
		up := c.At(without(c.Sites, site)...)
		churn.Verify(up)
		c.Verify(up)

		// Those that were down may have the segments that no restore has seen.
		c.Lab("start", down...)
		c.Healed()
		c.Lab("destroy", ledgers(c)...)
		c.Lab("start", ledgers(c)...)
		fixture.RestoreMetadata(c)
		c.Healed()
		churn.Verify(c.Clients)
		c.Verify(c.Clients)
	})
}
