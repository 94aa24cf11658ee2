// Package underway knows which stripes a gateway may yet commit. A tombstone would fail their writes, so a ledger asks the
// gateways before it takes one from a healer.
//
// No stored data depends on the answer: a commit still loses to any tombstone.
package underway

import (
	"context"
	"sync"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

const (
	// handOver is for stored stripes to reach the requests that commit them, which may be at other gateways.
	handOver = 3 * time.Second
	// commitLimit is longer than any commit waits for the catalog.
	commitLimit = 3 * time.Minute
)

// Writes are those of one gateway. The zero value is ready for use, and a nil one remembers nothing.
type Writes struct {
	mu    sync.Mutex
	blobs map[stripe.Blob]*write
}

type write struct {
	storing    bool
	handing    bool // see handOver
	committers int
	attempts   map[stripe.ID]*attempt
}

type attempt struct {
	volume         *volume.Volume // as it was when the attempt began
	stored, failed bool
}

// change forgets a write that f leaves with nothing to do.
func (ws *Writes) change(b stripe.Blob, f func(*write)) {
	if ws == nil {
		return
	}
	ws.mu.Lock()
	defer ws.mu.Unlock()
	if ws.blobs == nil {
		ws.blobs = make(map[stripe.Blob]*write)
	}
	w := ws.blobs[b]
	if w == nil {
		w = &write{attempts: make(map[stripe.ID]*attempt)}
		ws.blobs[b] = w
	}
	f(w)
	if !w.storing && !w.handing && w.committers == 0 {
		delete(ws.blobs, b)
	}
}

// Begin comes before any other process can hear of a blob. End must follow.
func (ws *Writes) Begin(b stripe.Blob) { ws.change(b, func(w *write) { w.storing = true }) }

// End says that a blob gets no more stripes, and whether it has any to commit.
func (ws *Writes) End(b stripe.Blob, stored bool) {
	ws.change(b, func(w *write) {
		w.storing, w.handing = false, stored
		if stored {
			time.AfterFunc(handOver, func() { ws.change(b, func(w *write) { w.handing = false }) })
		}
	})
}

// Commit says that a request is about to commit some of a blob's stripes, and has done so when ctx ends.
func (ws *Writes) Commit(ctx context.Context, b stripe.Blob) {
	ws.change(b, func(w *write) {
		w.committers, w.handing = w.committers+1, w.handing && b.Shared()
		ctx, cancel := context.WithTimeout(ctx, commitLimit)
		context.AfterFunc(ctx, func() {
			cancel()
			ws.change(b, func(w *write) { w.committers-- })
		})
	})
}

// Try records an attempt to store a stripe.
func (ws *Writes) Try(id stripe.ID, v *volume.Volume) {
	ws.change(id.Blob(), func(w *write) { w.attempts[id] = &attempt{volume: v} })
}

// Tried records an attempt's outcome. It says if the stripe has been given up meanwhile, and so must not be committed.
func (ws *Writes) Tried(id stripe.ID, stored bool) (givenUp bool) {
	ws.change(id.Blob(), func(w *write) {
		if a := w.attempts[id]; a != nil {
			givenUp = a.failed
			a.stored = stored && !givenUp
			a.failed = !a.stored
		}
	})
	return givenUp
}

// Wanted gives those of the stripes that may yet be committed. It has a volume for each that this gateway has stored.
//
// An attempt whose volume has a new epoch by now is most likely torn, and a repair waits for it. So it is given up, and
// its write tries again, as it would after the seal.
func (ws *Writes) Wanted(ids []stripe.ID, now map[volume.ID]*volume.Volume) (wanted []stripe.Ref) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	for _, id := range ids {
		w := ws.blobs[id.Blob()]
		if w == nil {
			continue
		}
		switch a := w.attempts[id]; {
		case a == nil: // it is yet to be tried, or another gateway has stored it
			wanted = append(wanted, stripe.Ref{ID: id})
		case a.failed:
		case a.stored:
			wanted = append(wanted, stripe.Ref{ID: id, Volume: a.volume.ID})
		case now[a.volume.ID] != nil && now[a.volume.ID].Epoch > a.volume.Epoch:
			a.failed = true
		default:
			wanted = append(wanted, stripe.Ref{ID: id})
		}
	}
	return wanted
}
