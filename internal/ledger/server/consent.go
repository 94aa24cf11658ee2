package server

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
)

// awaitConsent sets a flag whenever `regrow restore` lets this ledger start without the log's doubtful holders, until stop.
func (s *server) awaitConsent(ctx context.Context) (given *atomic.Bool, stop func()) {
	given = new(atomic.Bool)
	calls := wire.NewServer(s.Cluster, s.Self.Site)
	protocol.AnswerLatest(calls, s.Cluster)
	protocol.Consent.Handle(calls, func(context.Context, *wire.Empty) (*wire.Empty, error) {
		given.Store(true)
		return new(wire.Empty), nil
	})
	ctx, cancel := context.WithCancel(ctx)
	var serving sync.WaitGroup
	serving.Go(func() {
		l, err := s.Listen(s.Self.Addr)
		if err == nil {
			defer l.Close()
			err = calls.Serve(ctx, l, s.Identity, s.Log)
		}
		if err != nil && ctx.Err() == nil {
			s.Log.Warn("cannot listen for `regrow restore`", "error", err)
		}
	})
	return given, func() {
		cancel()
		serving.Wait()
	}
}
