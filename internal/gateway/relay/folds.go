package relay

import (
	"context"
	"time"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
)

// serveFolds answers for this site, or passes a node's question on to another. Like any repair, it keeps to the link's budget.
func (r *Relay) serveFolds(ctx context.Context, q *protocol.FoldRequest) (folds *protocol.Folds, err error) {
	sum := &q.Of.Sum
	if err := r.checkRoute(ctx, sum); err != nil {
		return nil, err
	}
	if q.Of.Span != (protocol.Span{}) {
		full, err := r.spell(ctx, &q.Of)
		if err != nil {
			return nil, err
		}
		q.Of = protocol.BriefRequest{Sum: *full}
	}
	if err := q.Check(); err != nil {
		return nil, err
	}
	size := q.AnswerBytes(q.Holders.Len())
	if sum.From != r.Site {
		return r.fetchFolds(ctx, q, size)
	}
	err = r.answer(ctx, sum, size, func() (*wire.Payload, error) {
		release, err := r.summing[pace.Repair].Take(ctx, q.Memory())
		if err != nil {
			return nil, err
		}
		defer release()
		if folds, err = r.near.Fold(ctx, q); err != nil {
			return nil, err
		}
		return &folds.Payload, nil
	})
	return folds, err
}

func (r *Relay) fetchFolds(ctx context.Context, q *protocol.FoldRequest, size int) (folds *protocol.Folds, err error) {
	span, briefly := spanOf(&q.Of.Sum)
	err = r.call(ctx, q.Of.Sum.From, r.leastBusy, waitPerByte*time.Duration(size), func(ctx context.Context, gateway *topology.Process) (err error) {
		if briefly {
			folds, err = fetchBriefly(ctx, r, gateway, &q.Of.Sum, span, func(of *protocol.BriefRequest) (*protocol.Folds, error) {
				brief := *q
				brief.Of = *of
				return protocol.Fold.Call(ctx, r.Client, wire.Bulk, gateway, &brief)
			})
			if err != errOtherList && !wire.Refused(err) {
				return err
			}
		}
		folds, err = protocol.Fold.Call(ctx, r.Client, wire.Bulk, gateway, q)
		return err
	})
	return folds, err
}
