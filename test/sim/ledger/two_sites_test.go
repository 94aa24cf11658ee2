package ledger_test

import (
	"context"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// holdersOfLatest names the nodes of two sites that have the latest segment which any of them has.
func holdersOfLatest(t *testing.T, c *labtest.Cluster) []string {
	var latest stripe.ID
	holders := make(map[stripe.Blob][]string)
	_, file := fixture.Stolen(c, "admin")
	for _, site := range file.Sites[:2] {
		identity, _ := fixture.Stolen(c, site.Gateways[0].Name)
		gateway := wire.NewClient(func() *topology.Cluster { return file }, site.ID, identity)
		defer gateway.Close()
		for _, n := range site.Nodes {
			list, err := protocol.NodeFiles.CallNode(t.Context(), gateway, wire.Control, n.ID, new(protocol.FilesAfter))
			c.Must(err)
			for _, slot := range list.Slots {
				for _, f := range slot.Files {
					holders[f.ID.Blob()] = append(holders[f.ID.Blob()], n.Name)
					if !f.ID.Tidies() && f.ID.Compare(latest) > 0 {
						latest = f.ID
					}
				}
			}
		}
	}
	return slices.Compact(holders[latest.Blob()])
}

const threeSites = "--sites 3 --nodes-per-site 16 --gateways-per-site 1 --dead-after 1h"

// showDeleteFromTwoSites has reads show a delete that only two sites have.
func showDeleteFromTwoSites(t *testing.T, c *labtest.Cluster) load.Object {
	doomed, _ := strandDelete(t, c, nil)
	c.Eventually("the delete", isGone(t, c.Clients[0], doomed))
	return doomed
}

// loseLedgers starts them on empty disks, with the third site back and some other nodes off.
func loseLedgers(c *labtest.Cluster, off []string) {
	c.Lab("destroy", ledgersOf(c, "a", "b", "c")...)
	c.Lab("kill", off...)
	c.Lab("start", append(ledgersOf(c, "a", "b"), "c")...)
	time.Sleep(20 * time.Second)
}

func TestAChangeThatTwoSitesShowOutlastsAnyTenNodes(t *testing.T) {
	labtest.Simulate(t, threeSites, func(t *testing.T, c *labtest.Cluster) {
		doomed := showDeleteFromTwoSites(t, c)
		time.Sleep(150 * time.Second) // tidying must not take that segment for needless
		holders := holdersOfLatest(t, c)
		loseLedgers(c, holders[:min(10, len(holders))])
		fixture.RestoreMetadata(c)
		c.Eventually("the delete stands", isGone(t, c.Clients[0], doomed))
	})
}

// The segment is in whole copies even if the rest of the log is coded.
func TestAChangeThatTwoSitesShowIsNotUndoneWhileOneOfThemIsOff(t *testing.T) {
	for name, count := range map[string]int{"ten": 10, "all": 16} {
		t.Run(name, func(t *testing.T) {
			labtest.Simulate(t, threeSites+" --copies-up-to 0", func(t *testing.T, c *labtest.Cluster) {
				doomed, off := showDeleteFromTwoSites(t, c), c.Nodes("b")[:count]
				loseLedgers(c, off)
				err := c.Clients[0].Get(t.Context(), doomed)
				if status := load.StatusOf(err); status != http.StatusServiceUnavailable && status != http.StatusNotFound {
					t.Fatalf("a read of the deleted key gives %v", err)
				}
				c.Lab("start", off...)
				c.Eventually("the delete stands", isGone(t, c.Clients[0], doomed))
			})
		})
	}
}

// deleteInTwoSites leaves a delete's segment on all its holders in two sites, and the third site and all ledgers stopped.
func deleteInTwoSites(t *testing.T, c *labtest.Cluster) load.Object {
	doomed := fixture.PutEach(t, c, "doomed/", 1)[0]
	time.Sleep(5 * time.Second) // so that no other segment is under way
	c.Lab("pause", c.Nodes("c")...)
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	c.Note("a delete gives %v", c.At("a")[0].Delete(ctx, doomed.Key))
	c.Lab("kill", append(ledgersOf(c, "a", "b"), "c")...)
	time.Sleep(10 * time.Second)
	return doomed
}

// To ledgers that restart, that segment looks like one that was acknowledged.
func TestAChangeThatRestartedLedgersShowFromTwoSitesOutlastsTenNodes(t *testing.T) {
	labtest.Simulate(t, threeSites, func(t *testing.T, c *labtest.Cluster) {
		doomed := deleteInTwoSites(t, c)
		c.Lab("start", ledgersOf(c, "a", "b")...)
		c.Eventually("the delete", isGone(t, c.Clients[0], doomed))
		holders := holdersOfLatest(t, c)
		loseLedgers(c, holders[:min(10, len(holders))])
		staysGone(t, c, doomed)
		fixture.RestoreMetadata(c)
		c.Eventually("the delete stands", isGone(t, c.Clients[0], doomed))
	})
}

// staysGone is content with a closed catalog.
func staysGone(t *testing.T, c *labtest.Cluster, doomed load.Object) {
	for began := time.Now(); time.Since(began) < 2*time.Minute; time.Sleep(time.Second) {
		if keys, _ := c.Clients[0].List(t.Context(), doomed.Key); len(keys) > 0 {
			t.Fatal("an object that reads had shown deleted is back")
		}
	}
}

func TestAChangeThatTwoSitesShowIsNotUndoneWhileAllItsHoldersAreOff(t *testing.T) {
	labtest.Simulate(t, threeSites, func(t *testing.T, c *labtest.Cluster) {
		doomed := showDeleteFromTwoSites(t, c)
		loseLedgers(c, holdersOfLatest(t, c))
		staysGone(t, c, doomed)
	})
}

// The other sites' disks take no writes when the ledgers restart, so the segment stays on eight nodes.
func TestAChangeThatRestartedLedgersCannotStoreAgainIsNotShown(t *testing.T) {
	labtest.Simulate(t, threeSites, func(t *testing.T, c *labtest.Cluster) {
		doomed := deleteInTwoSites(t, c)
		for _, node := range slices.Concat(c.Nodes("a"), c.Nodes("b")) {
			c.Sim.Disk(node).SetReadOnly(true)
		}
		c.Lab("start", ledgersOf(c, "a", "b")...)
		for began := time.Now(); time.Since(began) < time.Minute; time.Sleep(time.Second) {
			if err := c.Clients[0].Get(t.Context(), doomed); load.StatusOf(err) != http.StatusServiceUnavailable {
				t.Fatalf("a read of the key gives %v", err)
			}
		}
	})
}

// The holders that run are all in one site. They list the segment, and then cannot give it.
func TestAChangeThatTwoSitesShowIsNotUndoneWhileItsLastHoldersCannotGiveIt(t *testing.T) {
	labtest.Simulate(t, threeSites, func(t *testing.T, c *labtest.Cluster) {
		doomed := showDeleteFromTwoSites(t, c)
		for _, node := range c.Nodes("b") {
			c.Sim.Disk(node).SetFailed(true)
		}
		loseLedgers(c, c.Nodes("a"))
		staysGone(t, c, doomed)
	})
}
