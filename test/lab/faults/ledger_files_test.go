package faults_test

import (
	"fmt"
	"math/rand"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

func TestALedgerThatCanOpenNoFileWaitsUntilItCan(t *testing.T) {
	c := labtest.Start(t, "--nodes-per-site", "8", "--racks-per-site", "4", "--fragments-per-site", "4", "--gateways-per-site", "1")
	c.Fill(1e6, labtest.Mixed)
	ledger, usual := c.Processes("ledger", "")[4], new(unix.Rlimit)
	c.Must(unix.Prlimit(ledger.PID, unix.RLIMIT_NOFILE, nil, usual))
	c.Must(unix.Prlimit(ledger.PID, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: 3, Max: usual.Max}, nil))
	rows, junk := fixture.DialAs(c, "admin", 1), make([]byte, 512<<10)
	defer rows.Close()
	c.Eventually("it says that it lacks files", func() error {
		rand.New(rand.NewSource(rand.Int63())).Read(junk)
		if _, err := rows.Put(t.Context(), "z", string(junk)); c.Logged("starting again") == 0 {
			return fmt.Errorf("it goes on, and a write gives %v", err)
		}
		return nil
	})
	fixture.AwaitProblem(t, c, report.MemberDown, "ledgers")
	c.Must(unix.Prlimit(ledger.PID, unix.RLIMIT_NOFILE, usual, nil))
	c.Await("it serves again", func(s *report.Status) bool { return !fixture.Warns(s, report.MemberDown) })
	c.Verify(c.Clients)
}
