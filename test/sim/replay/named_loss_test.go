package replay_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// loseTheLogsFiles removes each file of the nodes that has a segment. The nodes then name the latest that they had.
func loseTheLogsFiles(t *testing.T, c *labtest.Cluster) {
	stored, _ := files(t, c)
	c.Lab("kill", c.Nodes("")...)
	c.Must(c.Sim.AwaitEnd(c.Nodes("")...))
	for _, node := range c.Processes("node", "") {
		paths, err := filepath.Glob(filepath.Join(node.Dir, "*.seg"))
		c.Must(err)
		for _, path := range paths {
			content, err := os.ReadFile(path)
			c.Must(err)
			if slices.ContainsFunc(stored[segment], func(f stripe.File) bool { return bytes.Contains(content, f.Ref.ID[:]) }) {
				c.Must(os.Remove(path))
			}
		}
	}
	c.Lab("start", c.Nodes("")...)
}

func TestABackupNeedsNoLedgerIfOnlyNamesAreLeftOfTheLog(t *testing.T) {
	labtest.Simulate(t, onRealFiles, func(t *testing.T, c *labtest.Cluster) {
		ctx, client, backup := t.Context(), c.Clients[0], filepath.Join(t.TempDir(), "backup")
		kept, later := load.Object{Key: "kept", Seed: 1, Size: 2e6}, load.Object{Key: "later", Seed: 2, Size: 10}
		c.Must(client.Put(ctx, kept))
		c.Run("backup", backup)
		c.Lab("destroy", ledgers(c)...)
		time.Sleep(time.Second) // for any segment that is under way
		loseTheLogsFiles(t, c)
		c.Eventually("the backup is loaded", func() error {
			_, err := fixture.LoadBackup(t, c, backup)
			return err
		})
		c.Lab("start", ledgers(c)...)
		c.Eventually("a new object is stored", func() error { return client.Put(ctx, later) })
		c.Must(fixture.SettledRead(t, c, client, kept))
	})
}

func TestABackupIsNotLoadedBesideOneLedgerIfOnlyNamesAreLeftOfTheLog(t *testing.T) {
	labtest.Simulate(t, onRealFiles, func(t *testing.T, c *labtest.Cluster) {
		backup, later := filepath.Join(t.TempDir(), "backup"), load.Object{Key: "later", Seed: 2, Size: 2e6}
		c.Run("backup", backup)
		c.Must(c.Clients[0].Put(t.Context(), later))
		c.Lab("kill", ledgers(c)...)
		time.Sleep(time.Second)
		loseTheLogsFiles(t, c)
		c.Lab("start", ledgers(c)[0])
		time.Sleep(20 * time.Second)
		if r, err := fixture.LoadBackup(t, c, backup); !strings.Contains(fmt.Sprint(err), "nothing was given up") {
			t.Fatalf("it gives %+v, %v", r, err)
		}
		c.Lab("start", ledgers(c)[1:]...)
		c.Must(fixture.SettledRead(t, c, c.Clients[0], later))
	})
}

// They would wake with the old catalog and acknowledge changes, which their next start undoes.
func TestABackupIsNotLoadedBesidePausedLedgers(t *testing.T) {
	for name, loseTheLog := range map[string]func(*testing.T, *labtest.Cluster){
		"names are left": loseTheLogsFiles,
		"nothing is left": func(t *testing.T, c *labtest.Cluster) {
			fixture.FreeAsHealers(t, c, func(id stripe.ID, _ topology.SiteID, _ code.Position) bool { return id.Ledger() })
		},
	} {
		t.Run(name, func(t *testing.T) {
			labtest.Simulate(t, onRealFiles, func(t *testing.T, c *labtest.Cluster) {
				backup, later := filepath.Join(t.TempDir(), "backup"), load.Object{Key: "later", Seed: 2, Size: 2e6}
				c.Run("backup", backup)
				c.Must(c.Clients[0].Put(t.Context(), later))
				c.Lab("pause", ledgers(c)...)
				time.Sleep(time.Second) // for any segment that is under way
				loseTheLog(t, c)
				time.Sleep(20 * time.Second)
				if r, err := fixture.LoadBackup(t, c, backup); !strings.Contains(fmt.Sprint(err), "nothing was given up") {
					t.Fatalf("it gives %+v, %v", r, err)
				}
				c.Lab("resume", ledgers(c)...)
				c.Must(fixture.SettledRead(t, c, c.Clients[0], later))
			})
		})
	}
}

// A ledger opens its peers' port only once it has started. One that is paused before that may have a survey from before the load.
func TestABackupIsNotLoadedBesideLedgersThatArePausedWhileTheyStart(t *testing.T) {
	labtest.Simulate(t, onRealFiles, func(t *testing.T, c *labtest.Cluster) {
		backup := filepath.Join(t.TempDir(), "backup")
		c.Run("backup", backup)
		c.Lab("destroy", ledgers(c)...)
		time.Sleep(time.Second) // for any segment that is under way
		loseTheLogsFiles(t, c)
		c.Lab("start", ledgers(c)...) // which they cannot finish
		c.Lab("pause", ledgers(c)...)
		time.Sleep(20 * time.Second)
		if r, err := fixture.LoadBackup(t, c, backup); !strings.Contains(fmt.Sprint(err), "nothing was given up") {
			t.Fatalf("it gives %+v, %v", r, err)
		}
	})
}
