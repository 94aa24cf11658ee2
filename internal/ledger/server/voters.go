package server

import (
	"context"
	"slices"
	"time"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/ledger/consensus"
)

// Voters gives the ledgers of a topology.
func Voters(c *topology.Cluster) (voters []consensus.ID) {
	for _, p := range c.Ledgers.Members {
		voters = append(voters, IDOf(p))
	}
	return voters
}

// followVoters makes the log's voters those of the topology. A new ledger follows as a standby until then, and counts once it has caught up.
// Ledgers whose topologies differ may take turns, until all have the latest.
func (s *server) followVoters(ctx context.Context) error {
	pace.Every(ctx, time.Second, func() {
		want, now := Voters(s.Cluster()), s.ledger.Status()
		if now.Connected && !slices.Equal(slices.Sorted(slices.Values(want)), slices.Sorted(slices.Values(now.Members.Voters))) {
			_ = s.ledger.ChangeVoters(ctx, want) // or else next time
		}
	})
	return nil
}

// votes says that the log has made this ledger a voter. Until then it must not count as up, or an operator
// could remove the next one too, and leave the voters no majority.
func (s *server) votes() bool { return slices.Contains(s.ledger.Status().Members.Voters, IDOf(s.Self)) }
