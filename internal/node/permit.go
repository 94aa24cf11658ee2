package node

import (
	"context"
	"math"
	"math/rand/v2"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

// permit keeps a node from freeing what a restore has seen on it, on the word of a catalog from before that restore.
// It is drawn anew at each start, so nothing about it need be durable.
type permit struct {
	current atomic.Uint64
	inUse   *semaphore.Weighted
}

func newPermit() *permit {
	p := &permit{inUse: semaphore.NewWeighted(math.MaxInt64)}
	p.draw()
	return p
}

func (p *permit) draw() { p.current.Store(max(rand.Uint64(), 1)) }

func (p *permit) get() protocol.Permit { return protocol.Permit(p.current.Load()) }

// revoke returns once nothing more will be freed under any earlier permit.
func (p *permit) revoke(ctx context.Context) error {
	p.draw()
	if err := p.inUse.Acquire(ctx, math.MaxInt64); err != nil {
		return err
	}
	p.inUse.Release(math.MaxInt64)
	return nil
}

// use calls free unless the permit that was shown is outdated.
func (p *permit) use(ctx context.Context, shown protocol.Permit, free func() error) (outdated bool, _ error) {
	if err := p.inUse.Acquire(ctx, 1); err != nil {
		return false, err
	}
	defer p.inUse.Release(1)
	if shown != p.get() {
		return true, nil
	}
	return false, free()
}
