package replay_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/base/random"
	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/ops/recovery"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

const (
	onLedgers = "--gateways-per-site 1 --in-memory"
	small     = onLedgers + " --nodes-per-site 8 --fragments-per-site 4"
)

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

func loseMetadata(c *labtest.Cluster) {
	c.Lab("destroy", fixture.Metadata(c)...)
	c.Lab("start", fixture.Metadata(c)...)
}

func TestAllThatWasAcknowledgedOutlivesAllTheMetadata(t *testing.T) {
	t.Parallel()
	for name, flags := range map[string]string{"copies": small + " --catalog-groups 2", "coded": small + " --copies-up-to 0"} {
		t.Run(name, func(t *testing.T) { outliveAllTheMetadata(t, flags) })
	}
}

func outliveAllTheMetadata(t *testing.T, flags string) {
	labtest.Simulate(t, flags, func(t *testing.T, c *labtest.Cluster) {
		c.Fill(5e6, labtest.Mixed)
		churn := fixture.StartChurn(t, c.Clients, 2, 20*time.Millisecond)
		for round := range 2 {
			churn.AwaitMore(c, 50)
			_, kept := newKey(t, c)
			revoked, refused := newKey(t, c)
			someMoment(t, round)
			fixture.EditCatalog(c, func(cat *catalog.Catalog) error { return cat.RevokeAccessKey(t.Context(), revoked.ID) })
			c.Run("repair", "limit", fmt.Sprint(round+1, "GB"))
			loseMetadata(c)
			fixture.RestoreMetadata(c)
			if limits := c.Map().Limits; limits[0] != int64(round+1)*1e9 {
				t.Errorf("the limits of repair are %v", limits)
			}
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

func TestARollbackOfAllTheMetadataAtOnceIsUndone(t *testing.T) {
	labtest.Simulate(t, small, func(t *testing.T, c *labtest.Cluster) {
		churn := fixture.StartChurn(t, c.Clients, 2, 20*time.Millisecond)
		churn.AwaitMore(c, 30)
		goBack, err := c.Sim.Copy(ledgers(c)...)
		c.Must(err)
		mapBack, logBack := c.CopyGroup("map"), c.CopyGroup("catalog1")
		c.Lab("start", ledgers(c)...)
		for _, withMap := range []bool{false, true} {
			churn.AwaitMore(c, 200)
			someMoment(t, withMap)
			c.Lab("kill", fixture.GatewaysAndHealers(c)...) // so that only the nodes remember
			c.Must(goBack())
			if logBack(); withMap {
				mapBack()
			}
			c.Lab("start", slices.Concat(ledgers(c), fixture.GatewaysAndHealers(c))...)
			if withMap {
				fixture.RestoreMetadata(c)
			}
			churn.AwaitMore(c, 30)
		}
		churn.Verify(c.Clients)
	})
}

func TestARestoreMayBeBrokenOffAtAnyMoment(t *testing.T) {
	labtest.Simulate(t, small, func(t *testing.T, c *labtest.Cluster) {
		churn := fixture.StartChurn(t, c.Clients, 2, 50*time.Millisecond)
		churn.AwaitMore(c, 100)
		loseMetadata(c)
		client, err := c.Admin()
		c.Must(err)
		defer client.Close()
		r := labtest.Seed(t).Rand()
		for limit := 10 * time.Millisecond; ; limit += limit / 4 {
			ctx, cancel := context.WithTimeout(t.Context(), limit)
			err := client.WithMetadata(ctx, func(cluster recovery.Cluster) error {
				_, err := recovery.Restore(ctx, cluster, recovery.Options{Progress: func(string, int, int) {}})
				return err
			})
			if cancel(); err == nil {
				break
			} else if limit > time.Minute {
				t.Fatal(err)
			}
			struck := []string{ledgers(c)[r.IntN(5)], c.Nodes("")[r.IntN(32)]}
			c.Must(c.Sim.PowerCut(r, struck...))
			c.Lab("start", struck...)
		}
		churn.AwaitMore(c, 30)
		churn.Verify(c.Clients)
	})
}

func TestAPowerCutEverywhereLosesNoSegment(t *testing.T) {
	labtest.Simulate(t, small, func(t *testing.T, c *labtest.Cluster) {
		churn := fixture.StartChurn(t, c.Clients, 2, 20*time.Millisecond)
		for round := range 2 {
			churn.AwaitMore(c, 50)
			someMoment(t, round)
			c.Must(c.Sim.PowerCut(labtest.Seed(t).For(round).Rand(), c.Nodes("")...))
			c.Lab("destroy", ledgers(c)...)
			c.Lab("start", slices.Concat(c.Nodes(""), ledgers(c))...)
		}
		churn.AwaitMore(c, 30)
		churn.Verify(c.Clients)
	})
}

func TestLedgersThatCannotBeSureOfTheLogAnswerNothingAndSayWhy(t *testing.T) {
	labtest.Simulate(t, small+" --dead-after 1h", func(t *testing.T, c *labtest.Cluster) {
		c.Fill(1e5, fixture.SmallObjects)
		down := without(c.Nodes(""), c.Nodes("a")...)
		c.Lab("kill", down...)
		c.Lab("destroy", ledgers(c)...)
		c.Lab("start", ledgers(c)...)
		const why = "may hold the end of the log"
		c.Await("the status says why", func(s *report.Status) bool { return strings.Contains(fmt.Sprint(s.Problems), why) })
		_, refusal := c.Try("restore")
		if err := c.Clients[0].Get(t.Context(), c.Stored[0]); load.StatusOf(err) != 503 || !strings.Contains(fmt.Sprint(refusal), why) {
			t.Errorf("a read gives %v, and a restore %v", err, refusal)
		}
		c.Lab("start", down...)
		fixture.RestoreMetadata(c)
		c.Healed()
		c.Verify(c.Clients)
	})
}

func TestEveryLedgerCanBeReplacedByOneOfAnotherName(t *testing.T) {
	labtest.Simulate(t, small, func(t *testing.T, c *labtest.Cluster) {
		c.Fill(1e5, fixture.SmallObjects)
		for _, old := range ledgers(c) {
			c.Must(c.Sim.ReplaceLedger(old, "new-"+old))
			c.Lab("restart", fixture.GatewaysAndHealers(c)...)
			time.Sleep(5 * time.Second)
			c.Healed()
			c.Fill(1e5, fixture.SmallObjects)
		}
		loseMetadata(c)
		fixture.RestoreMetadata(c)
		c.Healed()
		c.Verify(c.Clients)
	})
}
