package replay_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

var small = strings.Fields("--nodes-per-site 6 --racks-per-site 6 --fragments-per-site 4 --profile mbr --gateways-per-site 1 --rtt 0")

// killAtEachStep runs a command again and again, and kills it a little later each time, until it ends by itself.
func killAtEachStep(t *testing.T, c *labtest.Cluster, args ...string) {
	for limit, kills := 20*time.Millisecond, 0; ; limit, kills = limit+limit/5, kills+1 {
		cmd := exec.Command(labtest.Binary(t), append(args, "--dir", c.Dir)...)
		out := new(strings.Builder)
		cmd.Stdout, cmd.Stderr = out, out
		c.Must(cmd.Start())
		killer := time.AfterFunc(limit, func() { cmd.Process.Kill() })
		err := cmd.Wait()
		if killer.Stop(); err == nil {
			t.Logf("%s was killed %d times, and then said: %s", args[0], kills, out)
			return
		} else if cmd.ProcessState.Exited() || limit > 3*time.Minute {
			t.Fatalf("%v: %s", err, out)
		}
	}
}

func TestRealProcessesGiveBackAllThatWasAcknowledged(t *testing.T) {
	c := labtest.Start(t, append(small, "--catalog", "ledger")...)
	c.Fill(5e6, labtest.Mixed)
	_, keyed := fixture.NewKey(t, c)
	churn := fixture.StartChurn(t, c.Clients, 2, 10*time.Millisecond)
	churn.AwaitMore(c, 200)
	c.Lab("destroy", fixture.Metadata(c)...)
	c.Lab("start", fixture.Metadata(c)...)
	c.Await("the map has a leader", func(s *report.Status) bool { return len(s.Metadata) > 0 && s.Metadata[0].Quorum })
	killAtEachStep(t, c, "restore")
	churn.AwaitMore(c, 200)
	c.Healed()
	churn.Verify(c.Clients)
	c.Verify(c.Clients)
	c.Must(keyed.Get(t.Context(), c.Stored[0]))
}

// The steps are those of docs/recovery.md.
func TestAnOperatorMovesTheCatalogToLedgers(t *testing.T) {
	c := labtest.Start(t, append(small, "--catalog", "etcd", "--catalog-groups", "2")...)
	c.Fill(5e6, labtest.Mixed)
	churn := fixture.StartChurn(t, c.Clients, 2, 10*time.Millisecond)
	churn.AwaitMore(c, 200)
	if _, err := c.Try("migrate"); err == nil || !strings.Contains(err.Error(), "has no `ledgers`") {
		t.Errorf("with no ledgers in the file: %v", err)
	}
	file := filepath.Join(c.Dir, "cluster.yaml")
	text, err := os.ReadFile(file)
	c.Must(err)
	host, _, _ := strings.Cut(c.Processes("node", "a")[0].Addr, ":")
	ledgers := "ledgers:\n  memory: 256MiB\n  capacity: 1GiB\n  members:\n"
	for i, site := range slices.Concat(c.Sites, c.Sites[:1]) {
		n := string(rune('1' + i))
		ledgers += `    - {name: ledger-` + n + `, site: ` + site + `, addr: "` + host + `:2990` + n + `", catalog: "` + host + `:2991` + n + "\"}\n"
	}
	c.Must(os.WriteFile(file, append(text, ledgers...), 0o600))
	if out, err := c.Try("apply", file, "--yes"); err == nil || !strings.Contains(string(out)+err.Error(), "regrow migrate") {
		t.Errorf("apply gives %s, %v", out, err)
	}
	killAtEachStep(t, c, "migrate")
	c.Lab("start", "ledger-1", "ledger-2", "ledger-3", "ledger-4", "ledger-5")
	c.Lab("restart", fixture.GatewaysAndHealers(c)...)
	churn.AwaitMore(c, 200)
	c.Healed()
	churn.Verify(c.Clients)
	c.Verify(c.Clients)
}
