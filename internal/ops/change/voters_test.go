package change

import (
	"strings"
	"testing"
)

// An earlier change has taken two ledgers out of the topology, and they still have their votes.
func TestTheRemovalOfALedgerIsJudgedByTheTrueVoters(t *testing.T) {
	p := between(t, "a b c d", "a b c d")
	replaceLedger("ledger-c", "ledger-d")(p)
	p.Status.Metadata[0].Voters = []string{"0.1", "0.2", "ledger-b", "ledger-c", "ledger-d"}
	if got := strings.Join(p.Review().Refusals, " "); !strings.Contains(got, "Only 2 of the 5") {
		t.Errorf("the refusals are %q", got)
	}
}
