package relay

import (
	"context"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/base/versioned"
	"github.com/regrow-archive/regrow/internal/cluster/report"
)

// A healer reads a gateway's counts twice a second. What repair has sent since then is in a file too, so that a gateway
// which is killed reports it when it is back. The file is never synced: it is for the death of a process, and no repair waits for it.

const untoldEvery = 10 * time.Millisecond

var untoldFormat = versioned.Format{Version: 1}

// untold is what repair has sent between sites since the last poll.
type untold struct {
	changed chan struct{}

	mu   sync.Mutex
	sent report.Totals
}

// change runs edit, which must also change or read the relay's totals, so that no poll comes between the two.
func (u *untold) change(edit func(sent *report.Totals)) {
	u.mu.Lock()
	defer u.mu.Unlock()
	before := u.sent
	edit(&u.sent)
	if u.sent != before {
		select {
		case u.changed <- struct{}{}:
		default:
		}
	}
}

func (r *Relay) countSent(more report.Totals) {
	r.untold.change(func(sent *report.Totals) {
		r.totals.Add(more)
		*sent = sent.Plus(more)
	})
}

// keepUntold counts what an earlier run has left, and keeps the file up to date until ctx ends.
func (r *Relay) keepUntold(ctx context.Context) {
	if r.Dir == "" {
		return
	}
	path := filepath.Join(r.Dir, "untold")
	var latest report.Totals
	if stored, err := os.ReadFile(path); err == nil && untoldFormat.DecodeFile(stored, &latest) == nil {
		if os.Remove(path) == nil { // or it would count at every start
			r.countSent(latest)
		}
	}
	for pace.Sleep(ctx, untoldEvery) == nil {
		select {
		case <-r.untold.changed:
		case <-ctx.Done():
			return
		}
		r.untold.change(func(sent *report.Totals) { latest = *sent })
		_ = os.WriteFile(path, untoldFormat.EncodeFile(latest), 0o600) // the bill complains of a folder that cannot be written
	}
}
