package wire

import (
	"context"
	"errors"
	"sync"
)

// dialsAtOnce is how many connections to one process of this site may be in the making.
const dialsAtOnce = 2

var errNotNeeded = errors.New("the call that wanted this connection has ended")

// turns makes a pool grow gradually. net/http dials for every call that finds no idle connection, and a
// handshake costs as much as dozens of calls, so a short delay would otherwise feed itself.
type turns struct{ byAddr sync.Map }

// callEnded is the key of a channel in a call's context. net/http gives a dial the context's values,
// but not its end.
type callEnded struct{}

// take waits for a turn to dial, unless the call makes do with another connection meanwhile.
func (t *turns) take(ctx context.Context, addr string) (release func(), err error) {
	entry, _ := t.byAddr.LoadOrStore(addr, make(chan struct{}, dialsAtOnce))
	dialling := entry.(chan struct{})
	ended, _ := ctx.Value(callEnded{}).(chan struct{})
	select {
	case dialling <- struct{}{}:
		return func() { <-dialling }, nil
	case <-ended:
		return nil, errNotNeeded
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
