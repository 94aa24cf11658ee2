package recode

import (
	"context"
	"time"

	"github.com/regrow-archive/regrow/internal/base/pace"
)

const (
	calmAfter = 6 // times DeadAfter, so that a site that comes and goes is not recoded for each time
	lookEvery = 10 * time.Second
)

// awaitCalm returns once every site has been in for long enough. Its context ends when one is out again, or with ctx.
func (r *Recoder) awaitCalm(ctx context.Context) (context.Context, error) {
	wait := func() error { return pace.Sleep(ctx, min(r.Timing().DeadAfter/2, lookEvery)) }
	for since := time.Now(); ; {
		in := r.SitesIn()
		if in && time.Since(since) >= calmAfter*r.Timing().DeadAfter {
			break
		}
		if err := wait(); err != nil {
			return nil, err
		}
		if !in {
			since = time.Now() // of the next look, which is the first that may find them in
		}
	}
	calm, end := context.WithCancel(ctx)
	go func() {
		defer end()
		for wait() == nil && r.SitesIn() {
		}
	}()
	return calm, nil
}
