package ledger_test

import (
	"strings"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/test/labtest"
)

// No other leader would help a group whose members are all late. A lookup needs none of them.
func TestReadsGoOnWhileOnlyCommitsAreLate(t *testing.T) {
	labtest.Simulate(t, small, func(t *testing.T, c *labtest.Cluster) {
		c.Must(put(t.Context(), c.Clients[0], "k", "old", nil))
		for _, by := range []string{"900ms", "1900ms", "3700ms", "10s"} {
			c.Lab("slow", append(logMembers(c), "--by", by)...)
			for i := range 100 {
				began := time.Now()
				if text, err := get(t.Context(), c.Clients[i%len(c.Clients)], "k"); text != "old" || time.Since(began) > time.Second/2 {
					t.Fatalf("with the log's group %s late, read %d took %v: %v", by, i, time.Since(began), err)
				}
				time.Sleep(170 * time.Millisecond)
			}
			for range 2 {
				s := c.Status()
				if said := problem(s, report.NoQuorum, "ledgers") + problem(s, report.MemberDown, "ledgers"); strings.Contains(said, "its disk") {
					t.Errorf("with the log's group %s late, the status blames a ledger: %s", by, said)
				}
			}
			c.Lab("slow", append(logMembers(c), "--by", "0")...)
			awaitAllLedgers(c)
		}
	})
}
