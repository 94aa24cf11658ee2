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
	"github.com/regrow-archive/regrow/internal/ops/migrate"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/sim/network"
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

// A firewall refuses the operator, who takes the ledgers for stopped. In one story they hear of the load only on a new watch.
func TestLedgersThatRunBehindAFirewallAcknowledgeNothingThatALoadUndoes(t *testing.T) {
	t.Parallel()
	for name, missIt := range map[string]bool{"they watch etcd": false, "they are cut off from etcd": true} {
		t.Run(name, func(t *testing.T) {
			labtest.Simulate(t, onRealFiles, func(t *testing.T, c *labtest.Cluster) {
				backup, later := filepath.Join(t.TempDir(), "backup"), load.Object{Key: "later", Seed: 2, Size: 10}
				c.Run("backup", backup)
				c.Must(c.Sim.Bar(gateways(c), ledgers(c), false))
				if missIt {
					c.Must(c.Sim.Bar(ledgers(c), labtest.Names(c.Processes("meta", "")), false))
				}
				operator, err := c.Admin()
				c.Must(err)
				defer operator.Close()
				ports := make(map[string]bool)
				for _, p := range operator.Cluster().Ledgers.Members {
					ports[p.Addr], ports[p.CatalogAddr] = true, true
				}
				operator.Cluster().Network.(*network.Host).Bar(ports, false)
				time.Sleep(5 * time.Second) // for any segment that is under way
				fixture.FreeAsHealers(t, c, func(id stripe.ID, _ topology.SiteID, _ code.Position) bool { return id.Ledger() })
				_, err = migrate.Run(t.Context(), operator, migrate.Options{
					Backup: backup, AcceptLoss: true, Dir: filepath.Join(t.TempDir(), "loading"), Progress: func(string, int, int) {},
				})
				c.Must(err)
				c.Must(c.Sim.Bar(append(gateways(c), ledgers(c)...), nil, false))
				c.Eventually("an object is stored", func() error { return c.Clients[0].Put(t.Context(), later) })
				c.Lab("restart", ledgers(c)...)
				c.Must(fixture.SettledRead(t, c, c.Clients[0], later))
			})
		})
	}
}
