package reclaim

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/time/rate"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
)

// A reprieve outlasts the records that explain it. A new leader that found its stripe by the audit would have to take that for a
// lost object. So each of a site's healers copies the others' evidence and findings, whether it leads or not. It may believe those,
// since the others could erase the site's fragments themselves. The grace period it counts for itself.

const (
	copyEvery = 2 * time.Second
	copyPage  = 8000
	// uncopied is how far a new leader goes back in the log, for the releases that the last one read just before it died.
	uncopied = time.Minute
)

// KeepUp copies from the site's other healers, and saves, until ctx ends.
func (r *Reprieves) KeepUp(ctx context.Context, cluster func() *topology.Cluster, self *topology.Process, client *wire.Client, log *slog.Logger) {
	seldom := rate.Sometimes{Interval: time.Minute}
	pace.Every(ctx, copyEvery, func() {
		c := cluster()
		var copies sync.WaitGroup
		for _, other := range c.Sites[self.Site].Healers {
			if other.Name == self.Name {
				continue
			}
			copies.Go(func() {
				r.copyFrom(self.Name, other.Name, func(q *protocol.ReprievesRequest) (*protocol.ReprievesPage, error) {
					ctx, cancel := context.WithTimeout(ctx, freeLimit)
					defer cancel()
					return protocol.Reprieves.Call(ctx, client, wire.Control, other, q)
				})
			})
		}
		copies.Wait()
		err := r.save(c.Timing.Grace)
		if err == nil {
			err = r.reshelve(time.Now())
		}
		if err != nil {
			seldom.Do(func() { log.Warn("cannot save the reprieves", "error", err) })
		}
	})
}

// sourceOf tells a healer's database from the one that it had before it lost its folder.
func sourceOf(healer string, made uint64) uint64 {
	return xxh3.HashString(fmt.Sprint(healer, " ", made))
}

// copyFrom takes a bounded number of pages. A healer that does not answer is asked again next time.
func (r *Reprieves) copyFrom(self, other string, ask func(*protocol.ReprievesRequest) (*protocol.ReprievesPage, error)) {
	const pagesAtOnce = 100
	for range pagesAtOnce {
		r.mu.Lock()
		q := &protocol.ReprievesRequest{After: r.copied[other], Except: sourceOf(self, r.shelf.Made)}
		r.mu.Unlock()
		page, err := ask(q)
		if err != nil || page.Through <= q.After || !r.adopt(other, page) {
			return
		}
	}
}

// Changes answers protocol.Reprieves.
func (r *Reprieves) Changes(_ context.Context, q *protocol.ReprievesRequest) (*protocol.ReprievesPage, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	page := &protocol.ReprievesPage{Made: r.shelf.Made}
	for _, entry := range r.shelf.queue(q.After, copyPage) {
		page.Through = entry.turn
		if entry.ended {
			page.Changes = append(page.Changes, protocol.ReprieveChange{Ref: entry.ref, Ended: true})
		} else if s, found := r.shelf.get(entry.ref); found && s.source != q.Except && (!s.silent || s.finding == protocol.Harmless) {
			page.Changes = append(page.Changes, protocol.ReprieveChange{
				Ref: entry.ref, Length: s.length, Released: !s.silent, Harmless: s.finding == protocol.Harmless,
			})
		}
	}
	return page, nil
}

// adopt says whether there was room for all of the page.
func (r *Reprieves) adopt(from string, page *protocol.ReprievesPage) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, c := range page.Changes {
		old, begun := r.shelf.get(c.Ref)
		next := old
		if !begun {
			next = reprieve{since: r.led, length: c.Length, silent: true}
		}
		if c.Released && next.silent && next.finding != protocol.Harmless { // its locks may have ended
			next.finding = protocol.Unexamined
		}
		if next.silent = next.silent && !c.Released; c.Harmless {
			next.finding = protocol.Harmless
		}
		switch {
		case c.Ended && begun:
			r.shelf.forget(c.Ref)
		case c.Ended || begun && next == old:
		case !begun && !c.Harmless && r.full():
			// Its release will be found again by the audit, as silence. To wait here would hold up the findings that make room.
		case r.shelf.dir == "" && r.full():
			return false
		default:
			next.source = sourceOf(from, page.Made)
			r.shelf.put(c.Ref, next)
		}
	}
	if r.copied == nil {
		r.copied = make(map[string]turn)
	}
	r.copied[from], r.outdated = page.Through, true
	return true
}
