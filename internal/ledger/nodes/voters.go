package nodes

import (
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/ledger/consensus"
)

// IDOf names a ledger in the log.
func IDOf(p *topology.Process) consensus.ID {
	return consensus.NewID(uint8(p.Site), topology.LedgerNumber(p.Name))
}

// Voters gives the ledgers of a topology.
func Voters(c *topology.Cluster) (voters []consensus.ID) {
	for _, p := range c.Ledgers.Members {
		voters = append(voters, IDOf(p))
	}
	return voters
}
