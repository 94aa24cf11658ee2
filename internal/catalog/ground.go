package catalog

import (
	"context"
	"fmt"
	"sync"

	"github.com/regrow-archive/regrow/internal/etcd/access"
)

// errUndone ends an operation that has read changes which the ledgers have lost since.
var errUndone = fmt.Errorf("%w: %v", ErrUnavailable, access.ErrUndone)

// footing is what an operation's calls have seen so far. Each call rests on the answer before it, so all are of one history.
// An operation needs one if a condition has a revision from a guess, or from an answer's header: only a row that a read has
// waited for keeps its revision in every history. The methods do nothing to a nil one.
type footing struct {
	mu     sync.Mutex
	ground access.Ground
}

type footingKey struct{}

// withFooting keeps the one that ctx has.
func withFooting(ctx context.Context) context.Context {
	if footingIn(ctx) != nil {
		return ctx
	}
	return context.WithValue(ctx, footingKey{}, new(footing))
}

func footingIn(ctx context.Context) *footing {
	f, _ := ctx.Value(footingKey{}).(*footing)
	return f
}

// call gives the context for the next one.
func (f *footing) call(ctx context.Context) context.Context {
	if f == nil {
		return ctx
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	return access.RestOn(ctx, f.ground)
}

func (f *footing) advance(to access.Ground) {
	if f == nil {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if to.Index > f.ground.Index {
		f.ground = to
	}
}

// restart is for an operation that goes by nothing which it has read before, but for an answer on this ground.
func (f *footing) restart(on access.Ground) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.ground = on
}
