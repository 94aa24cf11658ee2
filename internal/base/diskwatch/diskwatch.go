// Package diskwatch notices that the disk under a folder hangs, for a process that may go for days without writing there.
package diskwatch

import (
	"context"
	"os"
	"path/filepath"
	"sync"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"

	"github.com/regrow-archive/regrow/internal/base/pace"
)

const (
	probeEvery = 5 * time.Second
	hungAfter  = 10 * time.Second
)

// Sync writes a byte over the last one in a file of its own, and syncs the data, as a log does for an entry.
func Sync(dir string) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	file, err := os.OpenFile(filepath.Join(dir, "synced"), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	if _, err := file.Write([]byte{0}); err != nil {
		return err
	}
	return fileutil.Fdatasync(file)
}

// Watch knows whether a disk hangs. The zero value says that it does not.
type Watch struct {
	mu      sync.Mutex
	hangs   bool
	changed chan struct{}
}

// Run probes the disk until ctx ends, one probe at a time. A probe that fails has ended, so the disk does not hang.
func (w *Watch) Run(ctx context.Context, probe func() error) {
	for pace.Sleep(ctx, probeEvery) == nil {
		ended := make(chan error, 1)
		go func() { ended <- probe() }()
		patience, cancel := pace.WithRunningLimit(ctx, hungAfter)
		select {
		case <-ended:
			w.set(false)
		case <-patience.Done():
			w.set(ctx.Err() == nil)
			select {
			case <-ended: // the disk counts as hung until a probe is prompt
			case <-ctx.Done():
			}
		}
		cancel()
	}
}

func (w *Watch) set(hangs bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if hangs != w.hangs && w.changed != nil {
		close(w.changed)
		w.changed = nil
	}
	w.hangs = hangs
}

// Hangs also gives a channel that is closed when the answer changes.
func (w *Watch) Hangs() (bool, <-chan struct{}) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.changed == nil {
		w.changed = make(chan struct{})
	}
	return w.hangs, w.changed
}
