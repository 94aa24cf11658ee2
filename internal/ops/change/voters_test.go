package change

import (
	"strings"
	"testing"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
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

func TestMostLedgersKeepTheirAddresses(t *testing.T) {
	all := []string{"ledger-b", "ledger-c", "ledger-d"}
	for name, c := range map[string]struct {
		moved, down []string
		refused     bool
	}{
		"one moves":                    {all[:1], nil, false},
		"all move":                     {all, nil, true},
		"one moves, and one is down":   {all[:1], all[2:], true},
		"wrong addresses are put back": {all, all, false},
	} {
		p := between(t, "a b c d", "a b c d")
		p.Status.Metadata = []report.Group{{Name: topology.LedgersGroup, Members: 3, Up: all[:len(all)-len(c.down)], Down: c.down}}
		for _, ledger := range c.moved {
			p.Is.Process(ledger).Addr = ledger + ":9"
		}
		if got := p.Review().Refusals; len(got) > 0 != c.refused {
			t.Errorf("%s: the refusals are %q", name, got)
		}
	}
}
