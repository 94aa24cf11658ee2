package recode

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/bill"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/jobs"
)

// This file has the packer's steps through the catalog's two queues.

const (
	queuePage    = 32 // stripes, each of which may have a thousand objects
	pagesPerStep = 1024
	packsPerStep = 32
	packsAtOnce  = 4
)

// Shards deals the queues out to some gateways. Each has a shard of both, and works them in alternation.
func (p *Packer) Shards(groups int, workers []string) []jobs.Shard {
	again := deal(groups, workers, p.stepInThinned)
	for i := range again {
		again[i].Name += "/thinned"
	}
	return append(deal(groups, workers, p.step), again...)
}

// step packs new stripes, as gather.go describes, and clears out those that are settled.
func (p *Packer) step(ctx context.Context, s Shard, place []byte) (_ jobs.Progress, err error) {
	w, g := p.begin(s), newGatherer(s, int64(p.Archive.PackSize()))
	for w.goesOn() && err == nil {
		if place, err = w.gatherPage(ctx, g, place); place == nil && err == nil {
			w.start(ctx, g.end())
			return w.finish(ctx, nil, nil)
		}
	}
	ready, again := g.interrupt()
	w.start(ctx, ready)
	progress, err := w.finish(ctx, place, err)
	if again != nil && progress.Done > 0 { // or else it might never get past these
		progress.Cursor = again
	}
	return progress, err
}

// gatherPage gives the place of the next.
func (w *packing) gatherPage(ctx context.Context, g *gatherer, place []byte) ([]byte, error) {
	page, next, err := w.Catalog.Queue(ctx, w.Group, place, w.due(), queuePage)
	if err != nil || len(page) == 0 {
		return next, err
	}
	last := page[len(page)-1]
	page = slices.DeleteFunc(page, func(q *catalog.Queued) bool { return !g.wants(q) })
	if err := w.Catalog.Occupants(ctx, w.Group, page); err != nil {
		return nil, err
	}
	for _, q := range page {
		switch {
		case !g.wants(q):
		case q.Traced == nil:
			w.start(ctx, g.add(w.admit(q, g.inTurn.open.size)))
		case w.has(q.Bucket) && w.Recoder.SitesIn() && w.HasRoom() && w.free(ctx, *q.Traced):
			w.settled, q.Traced = append(w.settled, q), nil
		}
	}
	if beyond := catalog.QueuePlace(last.Bucket, turnOf(last).Add(turn)); next != nil && !g.wants(last) && bytes.Compare(beyond, next) > 0 {
		return beyond, nil
	}
	return next, nil
}

// stepInThinned packs again the ripe ones of the packs that have lost objects. Each falls to one gateway, by its name.
func (p *Packer) stepInThinned(ctx context.Context, s Shard, place []byte) (_ jobs.Progress, err error) {
	w, f := p.begin(s), newFiller(int64(p.Archive.PackSize()))
	for more := true; more && w.goesOn(); more = place != nil && err == nil {
		var page []*catalog.Queued
		page, place, err = w.ripePage(ctx, place)
		for _, q := range page {
			if len(f.open.sources) > 0 && q.Bucket != f.open.last().Bucket {
				w.start(ctx, []*batch{f.rest()})
			}
			if from := w.admit(q, f.open.size); !from.settled(f.open.size) {
				w.start(ctx, f.add(from))
			}
		}
	}
	w.start(ctx, []*batch{f.rest()})
	return w.finish(ctx, place, err)
}

// ripePage looks up the objects only of those packs that their vacancies show to be ripe.
func (w *packing) ripePage(ctx context.Context, place []byte) (ripened []*catalog.Queued, next []byte, _ error) {
	page, next, err := w.Catalog.Thinned(ctx, w.Group, place, w.due(), queuePage*w.Of)
	if err != nil {
		return nil, nil, err
	}
	page = slices.DeleteFunc(page, func(q *catalog.Queued) bool { return !w.has(string(q.Blob[:])) })
	vacancies, err := w.Catalog.Vacancies(ctx, w.Group, page)
	if err != nil {
		return nil, nil, err
	}
	for i, q := range page {
		switch v := judgeThinned(vacancies[i], w.Size(*q.Thinned), int(q.Thinned.Sharers), w.Now(), w.Timing().PackAfter); {
		case v == ripe || w.Copies(q.Thinned.Volume): // a backup's copies are in no other queue
			ripened = append(ripened, q)
		case v == sound:
			w.settled = append(w.settled, q)
		}
	}
	if err := w.Catalog.Occupants(ctx, w.Group, ripened); err != nil {
		return nil, nil, err
	}
	return ripened, next, nil
}

// packing is one step's work. It makes a few packs at once, so that one is read while another is stored and a third is committed.
type packing struct {
	*Packer
	Shard
	pages, started int
	settled        []*catalog.Queued
	packs          errgroup.Group
	failed         atomic.Bool

	mu      sync.Mutex
	moved   int64
	sources map[sourceName]*occupied
}

// sourceName has the bucket, since an object that a restore has set aside may share a stripe with another bucket's.
type sourceName struct {
	bucket string
	blob   stripe.Blob
}

// occupied is a source, and the number of its objects that have not been moved out.
type occupied struct {
	row     *catalog.Queued
	objects int
}

func (p *Packer) begin(s Shard) *packing {
	w := &packing{Packer: p, Shard: s, sources: make(map[sourceName]*occupied)}
	w.packs.SetLimit(packsAtOnce)
	return w
}

func (w *packing) due() time.Time { return w.Now().Add(-w.Timing().PackAfter) }

// goesOn says whether the step may read another page.
func (w *packing) goesOn() bool {
	w.pages++
	return w.pages <= pagesPerStep && w.started < packsPerStep && !w.failed.Load()
}

// admit notes a stripe whose occupants have been read, so that it leaves its queue if it is settled or gets emptied.
func (w *packing) admit(q *catalog.Queued, packSize int64) source {
	from, row := source{q, len(q.Objects) > 0 && w.Copies(q.Objects[0].Extents[0].Volume)}, *q
	row.Objects = nil // there may be thousands of these
	if from.settled(packSize) {
		w.settled = append(w.settled, &row)
		return from
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.sources[sourceName{q.Bucket, q.Blob}] = &occupied{&row, len(q.Objects)}
	return from
}

// start waits while too many packs are under way.
func (w *packing) start(ctx context.Context, batches []*batch) {
	for _, b := range batches {
		objects := b.chosen()
		if len(objects) == 0 || w.failed.Load() {
			continue
		}
		w.started++
		w.packs.Go(func() error {
			bucket := b.last().Bucket
			moved, err := w.pack(bill.To(ctx, bill.Account{Cause: bill.Packing, Bucket: bucket}), w.Archive.WritePack, w.Group, bucket, objects)
			if err != nil {
				w.failed.Store(true)
			}
			w.mu.Lock()
			defer w.mu.Unlock()
			for _, o := range moved {
				w.moved += o.Size
				w.sources[sourceName{bucket, o.Extents[0].Stripe.Blob()}].objects--
			}
			return err
		})
	}
}

// finish waits for the packs, and clears the queue of what needs no more of them.
func (w *packing) finish(ctx context.Context, next []byte, failure error) (jobs.Progress, error) {
	failure = errors.Join(failure, w.packs.Wait())
	var emptied []*catalog.Queued
	for _, s := range w.sources {
		if s.objects == 0 {
			emptied = append(emptied, s.row)
		}
	}
	failure = errors.Join(failure, w.Catalog.Dequeue(ctx, w.Group, w.settled), w.Catalog.DequeueEmptied(ctx, w.Group, emptied))
	return jobs.Progress{Cursor: next, Done: w.moved, Finished: next == nil}, failure
}
