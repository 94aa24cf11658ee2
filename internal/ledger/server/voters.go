package server

import (
	"context"
	"slices"
	"time"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/ledger/consensus"
	"github.com/regrow-archive/regrow/internal/ledger/nodes"
)

// Voters gives the ledgers of a topology.
func Voters(c *topology.Cluster) []consensus.ID { return nodes.Voters(c) }

// followVoters makes the log's voters those of the topology. A new ledger follows as a standby until it has caught up.
func (s *server) followVoters(ctx context.Context) error {
	pace.Every(ctx, time.Second, func() {
		c, now := s.Cluster(), s.ledger.Status()
		if want := Voters(c); now.Connected && !now.Members.Are(want) {
			_ = s.ledger.ChangeVoters(ctx, want, uint64(c.Edition.Version)) // or else next time
		}
	})
	return nil
}

// votes says that the log has made this ledger a voter. Until then it must not count as up, or an operator
// could remove the next one too, and leave the voters no majority.
func (s *server) votes() bool { return slices.Contains(s.ledger.Status().Members.Voters, IDOf(s.Self)) }

// voterNames gives the voters and their successors, by number those that the topology does not have.
func (s *server) voterNames() (names []string) {
	listed, now := s.Cluster().Ledgers.Members, s.ledger.Status().Members
	for _, id := range slices.Concat(now.Voters, now.Next) {
		name := id.String()
		if i := slices.IndexFunc(listed, func(p *topology.Process) bool { return IDOf(p) == id }); i >= 0 {
			name = listed[i].Name
		}
		names = append(names, name)
	}
	return names
}
