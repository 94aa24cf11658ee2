package ledger

import (
	"testing"
	"time"
)

// Ledgers that went on from the archive have other entries, at the same indexes, than those that were away with a lost fork.
func TestTheDigestOfAnotherHistoryDoesNotCount(t *testing.T) {
	run := func(value string, then func(*machine)) {
		simulate(t, 3, 0, func(t *testing.T, c *cluster) {
			c.run()
			must(t, c.machines[0].put("key", value))
			then(c.machines[0])
		})
	}
	var ofFork digest
	run("lost", func(m *machine) { ofFork = m.ledger().digests.latest() })
	run("kept", func(m *machine) {
		for range ofFork.Index {
			must(t, m.put("more", "v"))
		}
		m.cut.Store(true)
		time.Sleep(time.Second)
		m.ledger().digests.heard(m.config.Voters[1], ofFork)
		if got := m.ledger().Status().Differing; len(got) > 0 {
			t.Errorf("its store is said to differ from that of %v", got)
		}
	})
}
