package server

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/regrow-archive/regrow/internal/etcd/access"
)

// checkPosition refuses a call that was decided in a history which has been lost, and has each answer say which history it is of.
func (s *server) checkPosition(ctx context.Context, request any, handle func(context.Context, any) (any, error)) (any, error) {
	earlier, err := access.RestsOn(ctx)
	if err != nil {
		return nil, err
	}
	if earlier != (access.ReadPosition{}) {
		if continues, err := s.ledger.Continues(ctx, earlier.Index, earlier.Hash); err != nil {
			return nil, err
		} else if !continues {
			return nil, access.ErrUndone
		}
	}
	answer, err := s.archived(ctx, request, handle)
	if txn, is := answer.(*pb.TxnResponse); is && err == nil {
		var now access.ReadPosition
		now.Index, now.Hash = s.ledger.Reached()
		txn.Header = now.Header(txn.Header.Revision)
	}
	return answer, err
}
