package recode

import (
	"context"
	"sync"
	"time"

	"github.com/regrow-archive/regrow/internal/rpc/pace"
)

const (
	calmAfter = 6 // times DeadAfter, so that a site that comes and goes is not recoded for each time
	lookEvery = 10 * time.Second
)

// watch keeps the calm up to date.
func (r *Recoder) watch(ctx context.Context) {
	defer r.calm.set(false)
	var clearSince time.Time
	for ctx.Err() == nil {
		in, deadAfter := r.SitesIn(), r.Timing().DeadAfter
		if !in {
			clearSince = time.Time{}
		} else if clearSince.IsZero() {
			clearSince = time.Now()
		}
		r.calm.set(in && time.Since(clearSince) >= calmAfter*deadAfter)
		pace.Sleep(ctx, min(deadAfter/2, lookEvery))
	}
}

// calm is the time in which recoding may run.
type calm struct {
	mu    sync.Mutex
	spell context.Context // nil between spells
	end   context.CancelFunc
	begun chan struct{} // made by whoever waits
}

func (c *calm) set(on bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case on && c.spell == nil:
		c.spell, c.end = context.WithCancel(context.Background())
		if c.begun != nil {
			close(c.begun)
		}
		c.begun = nil
	case !on && c.spell != nil:
		c.end()
		c.spell = nil
	}
}

// await gives a context that ends with the present spell of calm, or the next.
func (c *calm) await(ctx context.Context) (context.Context, error) {
	for ctx.Err() == nil {
		c.mu.Lock()
		if c.begun == nil {
			c.begun = make(chan struct{})
		}
		spell, begun := c.spell, c.begun
		c.mu.Unlock()
		if spell != nil {
			return spell, nil
		}
		select {
		case <-begun:
		case <-ctx.Done():
		}
	}
	return nil, ctx.Err()
}
