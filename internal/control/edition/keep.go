package edition

import (
	"context"
	"path/filepath"
	"time"

	"golang.org/x/time/rate"
)

// Keep writes each edition that is taken to the process's own folder, until ctx ends, and tries again after a failure.
// Nothing else waits for that disk, so a process whose disk hangs still follows the topology and the map.
func (h *Holder) Keep(ctx context.Context) {
	seldom := rate.Sometimes{Interval: time.Minute}
	for ctx.Err() == nil {
		var retry <-chan time.Time
		replaced := h.current.Load().replaced
		if err := h.Flush(ctx); err != nil && ctx.Err() == nil {
			seldom.Do(func() {
				h.log.Warn("cannot keep the topology yet, so a restart would begin with an older one", "error", err)
			})
			retry = time.After(retryAfter)
		}
		select {
		case <-replaced:
		case <-retry:
		case <-ctx.Done():
		}
	}
}

// Flush returns once the process's own folder has the edition that it runs, or ctx ends.
func (h *Holder) Flush(ctx context.Context) error {
	select {
	case h.keeping <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	e := h.Cluster().Edition
	if h.dir == "" || e.Same(h.kept) {
		<-h.keeping
		return nil
	}
	written := make(chan error, 1)
	go func() {
		err := write(filepath.Join(h.dir, ownFile), e)
		if err == nil {
			h.kept = e
		}
		<-h.keeping
		written <- err
	}()
	select {
	case err := <-written:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}
