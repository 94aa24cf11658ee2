package ledger_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/test/labtest"
)

func TestLedgersThatStartedOnFullDisksTakeTurnsToUseTheRoomThatIsFreed(t *testing.T) {
	labtest.Simulate(t, small, func(t *testing.T, c *labtest.Cluster) {
		cramped := []string{"ledger-1", "ledger-2"}
		for _, name := range cramped {
			c.Sim.Disk(name).SetCrowded(true)
			c.Must(c.Sim.Restart(name))
			time.Sleep(5 * time.Second)
		}
		reopened := func() int { return c.Logged("room has been freed") }
		if time.Sleep(25 * time.Second); reopened() != 0 {
			t.Fatal("a ledger has opened again on a disk that is still full")
		}
		for _, name := range cramped {
			c.Sim.Disk(name).SetCrowded(false)
		}
		time.Sleep(10 * time.Second)
		for turn := range len(cramped) + 2 {
			if got, want := reopened(), min(turn, len(cramped)); got != want {
				t.Fatalf("in turn %d, ledgers have opened again %d times, want %d", turn, got, want)
			}
			c.Must(put(t.Context(), c.Clients[0], fmt.Sprint(turn), "text", nil))
			time.Sleep(20 * time.Second)
		}
	})
}
