package server

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/regrow-archive/regrow/internal/etcd/access"
)

// grounded refuses a call that was decided in a history which has been lost, and has each answer say which history it is of.
func (s *server) grounded(ctx context.Context, request any, handle func(context.Context, any) (any, error)) (any, error) {
	earlier, err := access.RestsOn(ctx)
	if err != nil {
		return nil, err
	}
	if earlier != (access.Ground{}) {
		if continues, err := s.ledger.Continues(ctx, earlier.Index, earlier.Hash); err != nil {
			return nil, err
		} else if !continues {
			return nil, access.ErrUndone
		}
	}
	answer, err := s.archived(ctx, request, handle)
	if txn, is := answer.(*pb.TxnResponse); is && err == nil {
		var now access.Ground
		now.Index, now.Hash = s.ledger.Reached()
		txn.Header = now.Header(txn.Header.Revision)
	}
	return answer, err
}
