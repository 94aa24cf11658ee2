package node

import (
	"context"
	"math/rand/v2"
	"sync/atomic"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

// logToken is never on disk, where an old copy could bring it back.
type logToken struct{ current atomic.Uint64 }

// draw does not go by a seed, which a restart would repeat.
func (t *logToken) draw() { t.current.Store(rand.Uint64() | 1) }

// writeLog takes the token after the write. A survey draws before it lists, so it either finds the file or changes this answer.
func (n *node) writeLog(ctx context.Context, q *protocol.WriteRequest) (*protocol.Written, error) {
	written, err := n.storeFragment(ctx, q)
	if err == nil {
		written.Token = stripe.LogToken(n.logToken.current.Load())
	}
	return written, err
}
