package replay_test

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/disktime"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

const onRealFiles = "--nodes-per-site 5 --racks-per-site 5 --fragments-per-site 4 --profile mbr --gateways-per-site 1"

// rotTheEnd spoils every copy of the segments that record a delete, but leaves them listed. The ledgers are down.
func rotTheEnd(t *testing.T, c *labtest.Cluster) load.Object { return rotTheEndAfter(t, c, 0) }

func rotTheEndAfter(t *testing.T, c *labtest.Cluster, pause time.Duration) load.Object {
	deleted, end := endWithADelete(t, c, pause)
	rot(c, end)
	return deleted
}

// endWithADelete gives the segments that record it. The ledgers are down.
func endWithADelete(t *testing.T, c *labtest.Cluster, pause time.Duration) (deleted load.Object, end []stripe.File) {
	deleted = load.Object{Key: "deleted"}
	c.Must(c.Clients[0].Put(t.Context(), deleted))
	time.Sleep(pause)
	before, _ := files(t, c)
	c.Must(c.Clients[0].Delete(t.Context(), deleted.Key))
	c.Lab("kill", ledgers(c)...)
	time.Sleep(time.Second) // for any segment that is under way
	after, _ := files(t, c)
	return deleted, slices.DeleteFunc(after[segment], func(f stripe.File) bool { return slices.Contains(before[segment], f) })
}

// rot spoils every copy of these, and all that follows in the nodes' files.
func rot(c *labtest.Cluster, segments []stripe.File) {
	for _, node := range c.Processes("node", "") {
		paths, err := filepath.Glob(filepath.Join(node.Dir, "*.seg"))
		c.Must(err)
		for _, path := range paths {
			content, err := os.ReadFile(path)
			c.Must(err)
			for _, f := range segments {
				if at := bytes.Index(content, f.Ref.ID[:]); at >= 0 {
					clear(content[at:])
					c.Must(os.WriteFile(path, content, 0o600))
				}
			}
		}
	}
}

func TestEmptyLedgersStayClosedIfTheEndOfTheLogHasRotted(t *testing.T) {
	labtest.Simulate(t, onRealFiles, func(t *testing.T, c *labtest.Cluster) {
		deleted := rotTheEnd(t, c)
		c.Lab("destroy", ledgers(c)...)
		c.Lab("start", ledgers(c)...)
		time.Sleep(10 * time.Second) // in which their reads have the nodes drop it
		c.Lab("restart", c.Nodes("")...)
		time.Sleep(20 * time.Second)
		if err := c.Clients[0].Get(t.Context(), deleted); load.StatusOf(err) != 503 {
			t.Fatalf("a read of the deleted object gives %v", err)
		}
		if r := fixture.RestoreMetadata(c, "--accept-loss"); len(r.Doubts) == 0 {
			t.Errorf("a restore does not say what is lost: %+v", r)
		}
		c.Eventually("a new object is stored", func() error { return c.Clients[0].Put(t.Context(), load.Object{Key: "after"}) })
	})
}

func TestLedgersThatKeptTheirDisksPutARottenEndOfTheLogBack(t *testing.T) {
	labtest.Simulate(t, onRealFiles, func(t *testing.T, c *labtest.Cluster) {
		deleted := rotTheEnd(t, c)
		c.Lab("start", ledgers(c)...)
		fixture.AwaitWrites(t, c)
		time.Sleep(70 * time.Second) // a round of tidying
		fixture.EraseMembers(c, "catalog")
		fixture.AwaitWrites(t, c)
		if err := c.Clients[0].Get(t.Context(), deleted); load.StatusOf(err) != 404 {
			t.Errorf("a read of the deleted object gives %v", err)
		}
	})
}

// The rotten segments are all that their volume has, so a map that is rebuilt from the nodes lacks it.
func TestARestoreOfTheMapDoesNotHideARottenEndOfTheLog(t *testing.T) {
	labtest.Simulate(t, onRealFiles, func(t *testing.T, c *labtest.Cluster) {
		deleted := rotTheEndAfter(t, c, disktime.Turn) // so that other volumes take the writes
		fixture.EraseMembers(c, "catalog")
		time.Sleep(10 * time.Second) // in which their reads have the nodes drop it
		fixture.EraseMembers(c, "")
		if r := fixture.RestoreMetadata(c, "--accept-loss"); len(r.Doubts) == 0 {
			t.Errorf("a restore sees no loss, and a read of the deleted object gives %v", c.Clients[0].Get(t.Context(), deleted))
		}
		c.Eventually("a new object is stored", func() error { return c.Clients[0].Put(t.Context(), load.Object{Key: "after"}) })
	})
}
