package catalog

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

const (
	keepMarks   = 2 * time.Minute // and so how long a write may go without a Renew
	keepLog     = 4 * time.Minute
	keepUploads = 7 * 24 * time.Hour // since their last part

	mostSpared = 500 // slow writes that the floor passes. It waits for any more
	prunePages = 96  // of each kind, in one call
)

// ErrMoreToPrune is no failure. It says that Prune has done as much as one call may, and should be called again.
var ErrMoreToPrune = errors.New("more is left to prune")

// WithReclaimAfter gives the same catalog, whose Prune keeps the log for that much longer. Healers read no entry before then.
func (c *Catalog) WithReclaimAfter(wait time.Duration) *Catalog {
	patient := *c
	patient.reclaimAfter = wait
	return &patient
}

// Prune ends abandoned uploads, trims the log, and forgets old tombstones, renewals, receipts and locks.
// Any number of gateways may call it at any time.
func (c *Catalog) Prune(ctx context.Context) error { return c.prune(ctx, prunePages) }

func (c *Catalog) prune(ctx context.Context, pages int) error {
	now, pace := c.now(), newPrunePace()
	var unfinished atomic.Bool
	err := c.eachGroup(func(g *group) error {
		ctx := withReadCursor(ctx)
		if err := c.expireUploads(ctx, g, now); err != nil {
			return err
		}
		if err := c.dateMarks(ctx, g); err != nil {
			return err
		}
		p, together := pruning{g, pace}, min(pages, pagesPerStep)
		for _, kind := range []struct {
			pagesAtOnce int
			step        func() (more bool, _ error)
		}{
			{together, func() (bool, error) { return p.trimLog(ctx, now.Add(-c.reclaimAfter), together) }},
			{together, func() (bool, error) { return p.raiseFloor(ctx, now, together) }},
			{1, func() (bool, error) { return g.forgetLaterLocks(ctx, now) }},
			{1, func() (bool, error) { return c.forgetRemovals(ctx, g) }},
		} {
			for done, more := 0, true; more; done += kind.pagesAtOnce {
				if done >= pages {
					unfinished.Store(true)
					break
				}
				var err error
				if more, err = kind.step(); err != nil {
					return err
				}
			}
		}
		return g.separateAll(ctx)
	})
	if err == nil && unfinished.Load() {
		return ErrMoreToPrune
	}
	return err
}

// expireUploads aborts the uploads that have been idle too long, and those whose bucket is gone.
func (c *Catalog) expireUploads(ctx context.Context, g *group, now time.Time) error {
	buckets := make(map[string]bucketRecord)
	return g.walk(ctx, 0, under(uploadSpace), func(kv *keyValue) error {
		u, born, err := decodeUpload(kv)
		if err != nil {
			return nil // nobody can tell its age
		}
		b, known := buckets[u.Bucket]
		if !known {
			seen, err := g.read(ctx, local, one(copySpace+u.Bucket))
			if err != nil {
				return err
			}
			if b, err = decodeBucket(seen.first(0)); err != nil {
				return err
			}
			buckets[u.Bucket] = b
		}
		if orphan := b.Version > born && (b.State == absent || !b.began(u, born)); !orphan {
			if busy, err := g.activeSince(ctx, u, now.Add(-keepUploads)); busy || err != nil {
				return err
			}
		}
		if err := c.Abort(ctx, u); !errors.Is(err, ErrNoSuchUpload) {
			return err
		}
		return nil
	})
}

func (g *group) activeSince(ctx context.Context, u *Upload, t time.Time) (active bool, err error) {
	if u.Started.After(t) {
		return true, nil
	}
	// Its later parts, or its completion, may be among changes that were lost.
	if seen, err := g.read(ctx, local, one(marksSinceKey)); err != nil || markedSince(seen.first(0), t) {
		return true, err
	}
	err = g.walk(ctx, 0, u.parts(), func(kv *keyValue) error {
		p, err := decodePart(kv)
		active = active || err != nil || p.Modified.After(t)
		return nil
	})
	return active, err
}

// trimLog deletes some pages of old log entries, after the part keys that they stand for.
func (p pruning) trimLog(ctx context.Context, now time.Time, pages int) (more bool, err error) {
	seen, entries, more, err := p.readPages(ctx, pages, span{from: logSpace, to: timeKey(logSpace, now.Add(-keepLog))}, anyHold)
	if err != nil || len(entries) == 0 || seen.first(1) != nil {
		return false, err
	}
	uploads := make(map[string]bool)
	for _, kv := range entries {
		if r, _ := decode[logRecord](kv.Value); validUploadID(r.Upload) { // an unreadable entry stands for nothing
			uploads[r.Upload] = true
		}
	}
	parts, partsCtx := p.newWrites(ctx)
	for _, upload := range slices.Sorted(maps.Keys(uploads)) {
		parts.start(partsCtx, func() (txn, error) {
			if unused, err := p.unusedParts(partsCtx, seen.revision, upload); err != nil || !unused {
				return txn{}, err
			}
			return txn{
				when: []clientv3.Cmp{
					unwrittenSince(under(floorSpace), seen.revision),       // or a restore may have a use for them
					unwrittenSince(under(partSpace+upload), seen.revision), // or they are not the parts that were judged
				},
				then: []clientv3.Op{clientv3.OpDelete(partSpace+upload, clientv3.WithPrefix())},
			}, nil
		})
	}
	if done, err := parts.wait(); !done {
		return err == nil, err
	}
	deletes, ctx := p.newWrites(ctx)
	for _, some := range rangesOver(entries) {
		deletes.add(ctx, txn{then: []clientv3.Op{deleteRange(some)}})
	}
	_, err = deletes.wait()
	return more, err
}

// unusedParts says that an upload has part keys, and that neither it nor an object needs them. The log is only a hint, so
// it goes by their references: a part that is in use has one.
func (g *group) unusedParts(ctx context.Context, since int64, upload string) (bool, error) {
	var blobs []stripe.Blob
	var found, garbled bool
	err := g.walk(ctx, since, under(partSpace+upload), func(kv *keyValue) error {
		p, err := decodePart(kv)
		blobs, found, garbled = append(blobs, blobsOf(p.Extents)...), true, garbled || err != nil
		return nil
	})
	if err != nil || garbled {
		return false, err
	}
	for some := range slices.Chunk(slices.Compact(blobs), blobsPerCall) {
		histories, _, err := g.wholeHistories(ctx, since, some)
		if err != nil {
			return false, err
		}
		inUse := func(c claim) bool { return c.garbled || len(c.live) > 0 && c.owner.Upload == upload }
		if slices.ContainsFunc(histories, func(h *history) bool { return h.garbled || slices.ContainsFunc(h.claims, inUse) }) {
			return false, nil
		}
	}
	return found, nil
}

// raiseFloor forgets some pages of old marks, and the spent references of their blobs. The floor rises only to the last
// blob forgotten, never to the time on this clock, so a clock that is years ahead fails just the writes under way.
func (p pruning) raiseFloor(ctx context.Context, now time.Time, pages int) (more bool, err error) {
	old := span{from: markSpace, to: timeKey(markSpace, now.Add(-keepMarks))}
	seen, marks, more, err := p.readPages(ctx, pages, old, under(floorSpace), anyHold)
	if err != nil || seen.first(2) != nil { // a search may have written references whose owner is yet to come
		return false, err
	}
	page := sortMarks(marks, more, seen.all(1), now)
	if len(page.forgotten) == 0 {
		return false, nil
	}
	raised := seen.revision
	if raise := page.floor(seen.all(1)); len(raise) > 0 { // burials must look again after each
		r, err := p.write(ctx, txn{when: []clientv3.Cmp{unwrittenSince(under(floorSpace), seen.revision), unwrittenSince(under(holdSpace), 0)}, then: raise})
		if err != nil || !r.Succeeded {
			return err == nil, err
		}
		raised = r.Header.Revision
	}
	if done, err := p.forget(ctx, raised, page.buried, now); !done {
		return false, err
	}
	deletes, ctx := p.newWrites(ctx)
	for _, marks := range rangesOver(page.runs...) {
		// A tombstone that came meanwhile has references still to be deleted, so it must be read first.
		deletes.add(ctx, txn{when: []clientv3.Cmp{unwrittenSince(marks, seen.revision)}, then: []clientv3.Op{deleteRange(marks)}})
	}
	done, err := deletes.wait()
	return err == nil && (page.more || !done), err
}

// marksPage is the blobs of a page of marks, in order.
type marksPage struct {
	forgotten, buried []stripe.Blob // the latter are those of the former that have a tombstone
	spared            []stripe.Blob // writes that are still going
	runs              [][]*keyValue // the marks of the forgotten, with a spared blob between each run and the next
	more              bool
}

func sortMarks(marks []*keyValue, more bool, floors []*keyValue, now time.Time) (p marksPage) {
	p.more, p.runs = more, make([][]*keyValue, 1)
	for len(marks) > 0 {
		b, own := blobOf(marks[0].Key), marks
		var buried, going bool
		for ; len(marks) > 0 && blobOf(marks[0].Key) == b; marks = marks[1:] {
			switch key := string(marks[0].Key); key {
			case blobKey(markSpace, b):
				buried = true
			case blobKey(markSpace, b) + renewalSuffix:
				renewed, _ := decode[int64](marks[0].Value) // an unreadable renewal spares nothing
				going = now.Sub(fromMillis(renewed)) < keepMarks && now.Sub(b.Time()) < keepUploads && passes(floors, b)
			}
		}
		switch {
		case len(marks) == 0 && more: // its renewal may be on the next page
		case going && len(p.spared) == mostSpared:
			p.more = false
			return p
		case going:
			p.spared, p.runs = append(p.spared, b), append(p.runs, nil)
		default:
			run := &p.runs[len(p.runs)-1]
			p.forgotten, *run = append(p.forgotten, b), append(*run, own[:len(own)-len(marks)]...)
			if buried {
				p.buried = append(p.buried, b)
			}
		}
	}
	return p
}

// floor gives the operations, if any are needed, after which no forgotten blob can commit.
func (p marksPage) floor(floors []*keyValue) []clientv3.Op {
	last := p.forgotten[len(p.forgotten)-1]
	if !slices.ContainsFunc(p.forgotten, func(b stripe.Blob) bool { return passes(floors, b) }) {
		return nil
	}
	key := blobKey(floorSpace, last)
	spared := slices.Clone(p.spared)
	for _, floor := range floors {
		key = max(key, string(floor.Key))
		for _, b := range sparedBy(floor) { // those beyond this page are judged with theirs
			if blobKey(floorSpace, b) > blobKey(floorSpace, last) && passes(floors, b) && !slices.Contains(spared, b) {
				spared = append(spared, b)
			}
		}
	}
	spared = slices.DeleteFunc(spared, func(b stripe.Blob) bool { return blobKey(floorSpace, b) > key })
	return []clientv3.Op{putFloor(key, spared), clientv3.OpDelete(floorSpace, clientv3.WithRange(key))}
}

func blobsOf(extents []stripe.Extent) (blobs []stripe.Blob) {
	for _, x := range extents {
		blobs = append(blobs, x.Stripe.Blob())
	}
	return slices.Compact(blobs)
}
