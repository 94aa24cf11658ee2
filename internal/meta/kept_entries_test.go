package meta

import (
	"testing"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

// One ledger puts 200 batches a second. At 20,000 commits a second, of 700 bytes each, a batch has 70 kB.
func TestAMemberOfTheLogsGroupKeepsUnderAGigabyteOfEntries(t *testing.T) {
	c := &topology.Cluster{Groups: []*topology.Group{{Name: "map"}, {Name: "log"}}}
	c.Ledgers.Members = []*topology.Process{{}}
	if kept := keptEntries(c, c.LogGroup()); kept*70e3 > 1e9 {
		t.Errorf("it keeps %d entries", kept)
	}
}
