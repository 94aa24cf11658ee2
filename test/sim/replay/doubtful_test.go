package replay_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// wantClosed leaves the ledgers and the healers some time. Then a read must get 503, and the status must say these things.
func wantClosed(t *testing.T, c *labtest.Cluster, o load.Object, said ...string) {
	t.Helper()
	time.Sleep(30 * time.Second)
	if err := c.Clients[0].Get(t.Context(), o); load.StatusOf(err) != 503 {
		t.Fatalf("a read gives %v", err)
	}
	c.Await(fmt.Sprintf("the status says %q", said), func(s *report.Status) bool {
		return !slices.ContainsFunc(said, func(text string) bool { return !strings.Contains(fmt.Sprint(s.Problems), text) })
	})
}

func wantDeleted(t *testing.T, c *labtest.Cluster, o load.Object) {
	t.Helper()
	if err := fixture.SettledRead(t, c, c.Clients[0], o); load.StatusOf(err) != 404 {
		t.Errorf("a read of the deleted object gives %v", err)
	}
}

// deleteAfterCopying erases the ledgers after a delete. goBack puts holders of that on disks from before it, and leaves them stopped.
func deleteAfterCopying(t *testing.T, c *labtest.Cluster) (deleted load.Object, holders []string, goBack func(...string)) {
	copies := make(map[string]func())
	deleted = load.Object{Key: "deleted"}
	c.Must(c.Clients[0].Put(t.Context(), deleted))
	c.Lab("kill", ledgers(c)...)
	for _, node := range c.Processes("node", "") {
		copies[node.Name] = c.CopyLedgers([]labtest.Process{node})
	}
	c.Lab("start", ledgers(c)...)
	c.Healed()
	fixture.PutEach(t, c, "written/", 1) // so that a later segment names an earlier one as safe
	c.Must(c.Clients[0].Delete(t.Context(), deleted.Key))
	c.Lab("destroy", ledgers(c)...)
	return deleted, holdersOfTheEnd(t, c), func(nodes ...string) {
		for _, node := range nodes {
			copies[node]()
		}
	}
}

// Their lists are the same as those of the sound survivors of any ten nodes, and no gateway remembers more.
func TestTwoHoldersOnOldDisksDoNotEndTheLog(t *testing.T) {
	t.Parallel()
	for name, flags := range map[string]string{
		"the others are away": " --dead-after 10m",
		"the others are dead": " --dead-after 10s --nodes-per-site 8 --racks-per-site 8", // so repair has targets
	} {
		t.Run(name, func(t *testing.T) {
			labtest.Simulate(t, onRealFiles+flags, func(t *testing.T, c *labtest.Cluster) {
				deleted, holders, goBack := deleteAfterCopying(t, c)
				old, off := []string{holders[0], holders[11]}, holders[1:11]
				c.Lab("kill", off...)
				goBack(old...)
				c.Lab("restart", gateways(c)...)
				c.Lab("start", append(old, ledgers(c)...)...)
				time.Sleep(time.Minute)
				wantClosed(t, c, deleted, off[0], off[9])
				c.Lab("start", off...)
				wantDeleted(t, c, deleted)
			})
		})
	}
}

func TestARestoreRefusesALogThatIsShorterThanAGatewayRemembers(t *testing.T) {
	labtest.Simulate(t, onRealFiles+" --dead-after 10m", func(t *testing.T, c *labtest.Cluster) {
		deleted, holders, goBack := deleteAfterCopying(t, c)
		old, off := []string{holders[0], holders[11]}, holders[1:11]
		c.Lab("kill", off...)
		goBack(old...)
		c.Lab("start", append(old, ledgers(c)...)...)
		if _, refusal := c.Try("restore"); !strings.Contains(fmt.Sprint(refusal), "on old disks") || !strings.Contains(fmt.Sprint(refusal), off[0]) {
			t.Fatalf("a restore gives %v", refusal)
		}
		c.Lab("start", off...)
		wantDeleted(t, c, deleted)
	})
}

// No running process knows of the later changes, so the restore is believed.
func TestHoldersThatReturnWithChangesThatARestoreLeftBehindAreReported(t *testing.T) {
	t.Parallel()
	for name, deadAfter := range map[string]string{"they are still holders": "10m", "they have been replaced": "10s"} {
		t.Run(name, func(t *testing.T) {
			labtest.Simulate(t, onRealFiles+" --nodes-per-site 9 --racks-per-site 9 --dead-after "+deadAfter, func(t *testing.T, c *labtest.Cluster) {
				_, holders, goBack := deleteAfterCopying(t, c)
				old, off := []string{holders[0], holders[11]}, holders[1:11]
				c.Lab("kill", off...)
				goBack(old...)
				c.Lab("restart", gateways(c)...)
				c.Lab("start", append(old, ledgers(c)...)...)
				fixture.RestoreMetadata(c)
				fixture.AwaitWrites(t, c)
				time.Sleep(30 * time.Second)
				c.Lab("start", off...)
				time.Sleep(30 * time.Second)
				fixture.AwaitWrites(t, c) // since idle ledgers tidy only once an hour
				time.Sleep(70 * time.Second)
				c.Await("the status says so", func(s *report.Status) bool {
					return !s.Healthy && slices.ContainsFunc(s.Problems, func(p report.Problem) bool { return p.Kind == report.LogUndone })
				})
			})
		})
	}
}

func TestEmptyLedgersStayClosedIfEveryHolderIsOldAndAGatewayKnows(t *testing.T) {
	labtest.Simulate(t, onRealFiles+" --dead-after 10m", func(t *testing.T, c *labtest.Cluster) {
		deleted, holders, goBack := deleteAfterCopying(t, c)
		goBack(holders...)
		c.Lab("start", append(holders, ledgers(c)...)...)
		wantClosed(t, c, deleted, "on old disks", "--accept-loss")
		if r := fixture.RestoreMetadata(c, "--accept-loss"); len(r.Doubts) == 0 {
			t.Errorf("a restore does not say what is lost: %+v", r)
		}
		c.Eventually("a new object is stored", func() error { return c.Clients[0].Put(t.Context(), load.Object{Key: "after"}) })
	})
}

// No site takes writes, so the ledgers can store no later end.
func TestASwapFromOneHolderGoesOnAndEmptyLedgersStillDoubtIt(t *testing.T) {
	labtest.Simulate(t, fixture.SmallSites, func(t *testing.T, c *labtest.Cluster) {
		deleted := load.Object{Key: "deleted"}
		c.Must(c.Clients[0].Put(t.Context(), deleted))
		c.Must(c.Clients[0].Delete(t.Context(), deleted.Key))
		lost := holdersOfTheEnd(t, c)[1:]
		c.Lab("destroy", lost...)
		c.Eventually("all eleven are replaced", func() error {
			for _, v := range c.Map().Volumes {
				if v.Heirs.Len() == len(lost) {
					return nil
				}
			}
			return errors.New("no volume has so many heirs")
		})
		c.Lab("kill", ledgers(c)...)
		goBack := c.CopyLedgers(c.Processes("ledger", ""))
		c.Lab("destroy", ledgers(c)...)
		c.Lab("start", ledgers(c)...)
		wantClosed(t, c, deleted, "filled from too few others", "--accept-loss")

		goBack()
		c.Lab("start", append(lost, ledgers(c)...)...)
		c.Healed()
		time.Sleep(10 * time.Second)
		fixture.EraseMembers(c, "catalog")
		wantDeleted(t, c, deleted)
	})
}

func TestEmptyLedgersOpenOnceRepairHasMendedAnObjectBesideTheirLog(t *testing.T) {
	labtest.Simulate(t, onRealFiles, func(t *testing.T, c *labtest.Cluster) {
		c.Stored = fixture.PutEach(t, c, "kept/", 1)
		ref := fixture.StoredStripes(t, c)[0]
		c.Lab("destroy", ledgers(c)...)
		_, cluster := fixture.Stolen(c, ledgers(c)[0])
		v := c.Map().Volumes[ref.Volume]
		if !v.Shape.Whole() {
			t.Fatal("the object is not in a volume that takes the log")
		}
		holder := cluster.NodeName(v.Nodes[0])
		c.Lab("destroy", holder)
		c.Lab("start", append(ledgers(c), holder)...)
		c.Must(fixture.SettledRead(t, c, c.Clients[0], c.Stored[0]))
		c.Healed()
	})
}

func TestEmptyLedgersWaitForOneSilentHolderUntilARestore(t *testing.T) {
	labtest.Simulate(t, onRealFiles+" --dead-after 10m", func(t *testing.T, c *labtest.Cluster) {
		deleted, _ := endWithADelete(t, c, 0)
		off := holdersOfTheEnd(t, c)[:1]
		c.Lab("kill", off...)
		for range 2 { // the first restore's consent does not last
			c.Lab("destroy", ledgers(c)...)
			c.Lab("start", ledgers(c)...)
			if r := fixture.RestoreMetadata(c, "--dry-run"); !slices.Equal(r.DoubtfulNodes, off) {
				t.Errorf("a dry run gives %+v", r)
			}
			wantClosed(t, c, deleted, off[0], "run `regrow restore`")
			if c.Logged("do not answer ("+off[0]+")") == 0 {
				t.Error("no ledger's log names the node")
			}
			if r := fixture.RestoreMetadata(c); !slices.Equal(r.DoubtfulNodes, off) || len(r.Doubts) > 0 {
				t.Errorf("a restore gives %+v", r)
			}
			wantDeleted(t, c, deleted)
		}
	})
}

func TestEmptyLedgersOpenByThemselvesOnceRepairHasReplacedADeadHolder(t *testing.T) {
	labtest.Simulate(t, onRealFiles, func(t *testing.T, c *labtest.Cluster) {
		deleted, _ := endWithADelete(t, c, 0)
		c.Lab("destroy", append(ledgers(c), holdersOfTheEnd(t, c)[0])...)
		c.Lab("start", ledgers(c)...)
		wantDeleted(t, c, deleted)
	})
}

// The holders lose their indexes' last changes, as in a crash, and the last records read as zeros from their first byte on.
func TestRecordsThatVanishOnEveryHolderKeepEmptyLedgersClosed(t *testing.T) {
	labtest.Simulate(t, onRealFiles+" --dead-after 10m", func(t *testing.T, c *labtest.Cluster) {
		deleted, end := endWithADelete(t, c, 0)
		holders := holdersOfTheEnd(t, c)
		c.Lab("kill", holders...)
		c.Must(c.Sim.AwaitEnd(holders...))
		for _, node := range c.Processes("node", "") {
			if !slices.Contains(holders, node.Name) {
				continue
			}
			c.Must(os.RemoveAll(filepath.Join(node.Dir, "index")))
			paths, err := filepath.Glob(filepath.Join(node.Dir, "*.seg"))
			c.Must(err)
			for _, path := range paths {
				content, err := os.ReadFile(path)
				c.Must(err)
				for _, f := range end {
					if at := bytes.Index(content, f.Ref.ID[:]); at >= 0 {
						clear(content[bytes.LastIndex(content[:at], content[:4]):]) // from the magic with which each record begins
						c.Must(os.WriteFile(path, content, 0o600))
					}
				}
			}
		}
		c.Lab("destroy", ledgers(c)...)
		c.Lab("start", append(holders[:3:3], ledgers(c)...)...)
		wantClosed(t, c, deleted, "have found damage", holders[0])
		c.Lab("start", holders[3:]...)
		time.Sleep(30 * time.Second) // in which the healers find that all the lists agree
		c.Lab("restart", holders...)
		wantClosed(t, c, deleted, "have found damage", holders[11], "--accept-loss")
		if _, refusal := c.Try("restore"); !strings.Contains(fmt.Sprint(refusal), holders[0]) {
			t.Errorf("a restore gives %v", refusal)
		}
		if r := fixture.RestoreMetadata(c, "--accept-loss"); len(r.Doubts) == 0 {
			t.Errorf("a restore does not say what is lost: %+v", r)
		}
		c.Eventually("a new object is stored", func() error { return c.Clients[0].Put(t.Context(), load.Object{Key: "after"}) })
		c.Healed()
	})
}

func TestLedgersOnOldDisksStayClosedIfTheEndOfTheLogHasRotted(t *testing.T) {
	labtest.Simulate(t, onRealFiles+" --dead-after 10m", func(t *testing.T, c *labtest.Cluster) {
		fixture.AwaitWrites(t, c)
		goBack := c.CopyLedgers(c.Processes("ledger", ""))
		fixture.AwaitWrites(t, c)
		deleted := rotTheEnd(t, c)
		goBack()
		c.Lab("start", ledgers(c)...)
		time.Sleep(10 * time.Second) // in which their reads have the nodes drop it
		c.Lab("restart", c.Nodes("")...)
		wantClosed(t, c, deleted, "have found damage")
	})
}
