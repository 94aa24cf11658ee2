package protocol

import (
	"context"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
)

// AnswerLatest has a server hand its edition to those who have an earlier one.
func AnswerLatest(s *wire.Server, cluster func() *topology.Cluster) {
	Latest.Handle(s, func(_ context.Context, known *topology.EditionID) (*topology.Edition, error) {
		return cluster().Edition.IfAfter(*known), nil
	})
}
