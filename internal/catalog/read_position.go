package catalog

import (
	"context"
	"fmt"
	"sync"

	"github.com/regrow-archive/regrow/internal/etcd/access"
)

// errUndone ends an operation that has read changes which the ledgers have lost since.
var errUndone = fmt.Errorf("%w: %v", ErrUnavailable, access.ErrUndone)

// readCursor is what an operation's calls have seen so far. Each call rests on the answer before it, so all are of one history.
// An operation needs one if a condition has a revision from a guess, or from an answer's header: only a row that a read has
// waited for keeps its revision in every history. The methods do nothing to a nil one.
type readCursor struct {
	mu       sync.Mutex
	position access.ReadPosition
}

type readCursorKey struct{}

// withReadCursor keeps the one that ctx has.
func withReadCursor(ctx context.Context) context.Context {
	if readCursorIn(ctx) != nil {
		return ctx
	}
	return context.WithValue(ctx, readCursorKey{}, new(readCursor))
}

func readCursorIn(ctx context.Context) *readCursor {
	c, _ := ctx.Value(readCursorKey{}).(*readCursor)
	return c
}

// call gives the context for the next one.
func (c *readCursor) call(ctx context.Context) context.Context {
	if c == nil {
		return ctx
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return access.RestOn(ctx, c.position)
}

func (c *readCursor) advance(to access.ReadPosition) {
	if c == nil {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if to.Index > c.position.Index {
		c.position = to
	}
}

// restart is for an operation that goes by nothing which it has read before, but for an answer at this position.
func (c *readCursor) restart(on access.ReadPosition) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.position = on
}
