package replay_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// holdersOfTheEnd names the nodes that have the log's last segment, site by site.
func holdersOfTheEnd(t *testing.T, c *labtest.Cluster) (names []string) {
	all, _ := files(t, c)
	last := slices.MaxFunc(all[segment], func(a, b stripe.File) int { return a.Ref.ID.Compare(b.Ref.ID) })
	_, cluster := fixture.Stolen(c, ledgers(c)[0])
	for _, id := range c.Map().Volumes[last.Ref.Volume].Nodes {
		names = append(names, cluster.NodeName(id))
	}
	return names
}

func everyProcess(c *labtest.Cluster) (names []string) {
	for _, site := range c.Sites {
		names = append(names, inSite(c, site)...)
	}
	return names
}

// The ten are holders of the log's end, and leave it in one site.
func TestTheWorstTenNodesDoNotSurviveAPowerCut(t *testing.T) {
	t.Parallel()
	for name, k := range map[string]struct {
		lab          string
		emptyLedgers bool
	}{
		"four sites":      {"--nodes-per-site 16 --racks-per-site 8", false},
		"three sites":     {"--sites 3 --nodes-per-site 16 --racks-per-site 8", false},
		"empty ledgers":   {"--nodes-per-site 16 --racks-per-site 8", true},
		"empty on three":  {"--sites 3 --nodes-per-site 16 --racks-per-site 8", true},
		"empty and coded": {"--sites 3 --nodes-per-site 24 --racks-per-site 8 --copies-up-to 0", true},
	} {
		t.Run(name, func(t *testing.T) {
			labtest.Simulate(t, onLedgers+" "+k.lab, func(t *testing.T, c *labtest.Cluster) {
				c.Fill(1e5, fixture.SmallObjects)
				dead := holdersOfTheEnd(t, c)[:10]
				c.Lab("kill", everyProcess(c)...)
				if k.emptyLedgers {
					c.Lab("destroy", ledgers(c)...)
				}
				c.Lab("start", without(everyProcess(c), dead...)...)
				if k.emptyLedgers { // which cannot tell the two that are left from old copies
					fixture.RestoreMetadata(c)
				}
				fixture.AwaitWrites(t, c)
				c.Verify(c.Clients)
				c.Eventually("the dead have been replaced", func() error {
					s := c.Status()
					if i := slices.IndexFunc(dead, func(node string) bool { return !fixture.Replaced(s, node) }); i >= 0 {
						return fmt.Errorf("%s has not", dead[i])
					}
					return nil
				})
			})
		})
	}
}

// Half of the copies are left, and after the restart none of those is verified.
func TestCopiesHealAfterABlackoutWithASiteAndTwoNodesLost(t *testing.T) {
	labtest.Simulate(t, onLedgers+" --sites 3 --nodes-per-site 16 --racks-per-site 8", func(t *testing.T, c *labtest.Cluster) {
		c.Fill(1e5, fixture.SmallObjects)
		holders := holdersOfTheEnd(t, c)
		two := without(holders, append(c.Nodes("a"), c.Nodes("c")...)...)[:2]
		lost := append(c.Nodes("a"), two...)
		c.Lab("destroy", lost...)
		c.Lab("restart", without(c.Nodes(""), lost...)...)
		_, cluster := fixture.Stolen(c, ledgers(c)[0])
		c.Eventually("the two hold no copies", func() error {
			for id, v := range c.Map().Volumes {
				if v.Shape.Whole() && slices.ContainsFunc(v.Nodes, func(n topology.NodeID) bool { return slices.Contains(two, cluster.NodeName(n)) }) {
					return fmt.Errorf("one is in volume %d", id)
				}
			}
			return nil
		})
	})
}

// eraseTheEnd leaves the log's start on another volume than its end, and starts the holders of that on empty disks. The
// ledgers are down. The first object was deleted in that end, and the second written. They are empty, since healers
// would wait for the catalog before they rebuilt any data.
func eraseTheEnd(t *testing.T, c *labtest.Cluster) (deleted, written load.Object) {
	deleted, written = load.Object{Key: "deleted"}, load.Object{Key: "written"}
	c.Must(c.Clients[0].Put(t.Context(), deleted))
	first := holdersOfTheEnd(t, c)
	c.Lab("kill", first[0])
	time.Sleep(3 * time.Second)
	c.Must(c.Clients[0].Put(t.Context(), written))
	c.Must(c.Clients[0].Delete(t.Context(), deleted.Key))
	c.Lab("kill", ledgers(c)...)
	holders := holdersOfTheEnd(t, c)
	c.Lab("destroy", holders...)
	c.Lab("start", append(holders, first[0])...)
	return deleted, written
}

const roomy = onLedgers + " --nodes-per-site 16 --racks-per-site 8 --dead-after 10m"

func TestEmptyLedgersStayClosedIfTheEndOfTheLogWasErased(t *testing.T) {
	labtest.Simulate(t, roomy, func(t *testing.T, c *labtest.Cluster) {
		deleted, _ := eraseTheEnd(t, c)
		c.Lab("destroy", ledgers(c)...)
		c.Lab("start", ledgers(c)...)
		time.Sleep(2 * time.Minute) // for the healers, who would take the new disks in
		if err := c.Clients[0].Get(t.Context(), deleted); load.StatusOf(err) != 503 {
			t.Fatalf("a read of the deleted object gives %v", err)
		}
		const why = "may hold the end of the log"
		c.Await("the status says why", func(s *report.Status) bool { return strings.Contains(fmt.Sprint(s.Problems), why) })
		if _, refusal := c.Try("restore"); !strings.Contains(fmt.Sprint(refusal), why) {
			t.Errorf("a restore gives %v", refusal)
		}
	})
}

func TestAcceptingTheLossGivesBackAllBeforeIt(t *testing.T) {
	labtest.Simulate(t, roomy, func(t *testing.T, c *labtest.Cluster) {
		ctx, client := t.Context(), c.Clients[0]
		kept, after := load.Object{Key: "kept", Seed: 3, Size: 2e6}, load.Object{Key: "after", Seed: 4, Size: 10}
		c.Must(client.Put(ctx, kept))
		_, reader := newKey(t, c)
		eraseTheEnd(t, c)
		c.Lab("destroy", ledgers(c)...)
		if _, err := c.Try("restore", "--accept-loss"); !strings.Contains(fmt.Sprint(err), "nothing was given up") {
			t.Fatalf("while the ledgers are only down it gives %v", err)
		}
		c.Lab("start", ledgers(c)...)
		if r := fixture.RestoreMetadata(c, "--accept-loss"); len(r.Doubts) == 0 {
			t.Errorf("it does not say what is lost: %+v", r)
		}
		c.Eventually("a new object is stored", func() error { return client.Put(ctx, after) })
		if err := reader.Get(ctx, kept); load.StatusOf(err) != 403 {
			t.Errorf("a key that may have been revoked gets %v", err)
		}
		if err := client.Delete(ctx, kept.Key); load.StatusOf(err) != 403 {
			t.Errorf("a delete in a bucket that may have been write-once gets %v", err)
		}
		for range 2 {
			c.Await("all five serve", fixture.MembersUp(5))
			c.Must(fixture.SettledRead(t, c, client, kept))
			c.Must(fixture.SettledRead(t, c, client, after))
			time.Sleep(time.Minute)
			c.Lab("destroy", ledgers(c)...)
			c.Lab("start", ledgers(c)...)
		}
	})
}

func TestLedgersThatKeptTheirDisksPutAnErasedEndOfTheLogBack(t *testing.T) {
	labtest.Simulate(t, roomy, func(t *testing.T, c *labtest.Cluster) {
		deleted, _ := eraseTheEnd(t, c)
		c.Lab("destroy", ledgers(c)[:2]...)
		c.Lab("start", ledgers(c)...)
		for range 2 {
			c.Await("all five serve", fixture.MembersUp(5))
			c.Eventually("the delete stands", func() error {
				if err := c.Clients[0].Get(t.Context(), deleted); load.StatusOf(err) != 404 {
					return fmt.Errorf("a read gives %v", err)
				}
				return nil
			})
			time.Sleep(3 * time.Minute)
			c.Lab("destroy", ledgers(c)...)
			c.Lab("start", ledgers(c)...)
		}
	})
}

// It has not stored its catalog yet when the restore's usual wait is over.
func TestAcceptingTheLossWaitsForALedgerThatHasKeptItsDisk(t *testing.T) {
	labtest.Simulate(t, roomy, func(t *testing.T, c *labtest.Cluster) {
		deleted, _ := eraseTheEnd(t, c)
		c.Lab("destroy", ledgers(c)[1:]...)
		c.Lab("start", ledgers(c)[1:]...)
		defer time.AfterFunc(30*time.Second, func() { c.Lab("start", ledgers(c)[0]) }).Stop()
		fixture.RestoreMetadata(c, "--accept-loss")
		c.Await("all five serve", fixture.MembersUp(5))
		if keys, err := c.Clients[0].List(t.Context(), deleted.Key); err != nil || len(keys) > 0 {
			t.Errorf("a delete that this ledger had is undone: %v, %v", keys, err)
		}
	})
}
