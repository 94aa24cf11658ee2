package recode

import (
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/bill"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/gateway/object"
	"github.com/regrow-archive/regrow/internal/jobs"
)

const (
	queuePage    = 32 // stripes, each of which may have a thousand objects
	pagesPerStep = 256
	readsAtOnce  = 32
	movesAtOnce  = 256
)

// Packs is the part of the archive that packing uses, in the traffic class of recoding.
type Packs interface {
	Read(ctx context.Context, extents []stripe.Extent, offset, length int64) (io.ReadCloser, error)
	Load(label stripe.Label, body io.Reader, size int) (*object.Run, error)
	WritePack(context.Context, stripe.Group, []*object.Run) ([]stripe.Extent, error)
	WidenPack(context.Context, stripe.Group, []*object.Run) ([]stripe.Extent, error)
	PackSize() int
}

// packWriter is WritePack or WidenPack.
type packWriter func(context.Context, stripe.Group, []*object.Run) ([]stripe.Extent, error)

// Packer gathers small objects into large coded stripes, and again when deletes have thinned those. It follows the catalog's
// queue. Each object is moved as in recoding, so a client's change always wins, and two packers can only waste a pack.
type Packer struct {
	Catalog *catalog.Catalog
	Archive Packs
	Copies  func(volume.ID) bool // whether a volume holds whole copies
	Timing  func() topology.Timing
	Now     func() time.Time // the cluster's
	Log     *slog.Logger

	Stranded func([]stripe.Extent) map[stripe.ID]bool
	Recoder  *Recoder    // copies the parts in those
	HasRoom  func() bool // for such copies, which are no packs

	turn chan struct{} // a gateway has memory for one pack, which recoding needs too
}

// Rate has no rest within a pass, since the disks' queues and the links pace the work.
func (p *Packer) Rate() jobs.Rate {
	rest := max(p.Timing().PackAfter/4, time.Second)
	return jobs.Rate{BetweenPasses: rest, Most: rest}
}

// Shards deals the buckets out to some gateways. They take turns at one that fills whole packs quickly.
func (p *Packer) Shards(groups int, workers []string) []jobs.Shard {
	return deal(groups, workers, p.step)
}

// step makes one pack at most.
func (p *Packer) step(ctx context.Context, s Shard, place []byte) (jobs.Progress, error) {
	b, place, err := p.gather(ctx, s, place)
	if err != nil || len(b.sources) == 0 {
		return jobs.Progress{Cursor: place, Finished: place == nil}, err
	}
	bucket := b.last().Bucket
	mine := s.has(bucket)
	if start, busy := b.busyTurn(); busy {
		mine = s.has(fmt.Sprint(bucket, start.Unix()))
		if !mine {
			place = catalog.QueuePlace(bucket, start.Add(turn))
		}
	}
	var moved int64
	if objects := b.chosen(); mine && len(objects) > 0 {
		moved, err = p.pack(bill.To(ctx, bill.Account{Cause: bill.Packing, Bucket: bucket}), p.Archive.WritePack, s.Group, bucket, objects)
	}
	if b.full && moved > 0 { // for the objects that did not fit
		place = b.last().Place()
	}
	return jobs.Progress{Cursor: place, Done: moved, Finished: place == nil}, err
}

// gather reads the queue until a batch is full or its bucket ends, and gives the place after that. It clears out what is settled.
func (p *Packer) gather(ctx context.Context, s Shard, place []byte) (b *batch, _ []byte, err error) {
	b = &batch{size: int64(p.Archive.PackSize())}
	var settled []*catalog.Queued
	defer func() { err = errors.Join(err, p.Catalog.Dequeue(ctx, s.Group, settled)) }()
	for range pagesPerStep {
		page, next, err := p.Catalog.Queue(ctx, s.Group, place, p.Now().Add(-p.Timing().PackAfter), queuePage)
		if err == nil {
			err = p.Catalog.Occupants(ctx, s.Group, page)
		}
		if err != nil {
			return b, nil, err
		}
		for _, q := range page {
			from := source{q, len(q.Objects) > 0 && p.Copies(q.Objects[0].Extents[0].Volume)}
			switch {
			case len(b.sources) > 0 && q.Bucket != b.last().Bucket:
				return b, q.Place(), nil
			case q.Traced != nil:
				if s.has(q.Bucket) && p.Recoder.SitesIn() && p.HasRoom() && p.free(ctx, *q.Traced) {
					settled, q.Traced = append(settled, q), nil
				}
			case !from.settled(b.size):
				b.add(from)
			case s.has(q.Bucket):
				settled = append(settled, q)
				q.Objects = nil // there may be thousands of these
			}
			if b.full {
				return b, append(q.Place(), 0), nil
			}
		}
		if place = next; place == nil {
			break
		}
	}
	return b, place, nil
}

// pack moves some objects into a new stripe, and counts their bytes. One that cannot be read or moved waits for the next pass.
func (p *Packer) pack(ctx context.Context, write packWriter, group stripe.Group, bucket string, objects []*catalog.Object) (int64, error) {
	select {
	case p.turn <- struct{}{}:
		defer func() { <-p.turn }()
	case <-ctx.Done():
		return 0, ctx.Err()
	}
	runs := make([]*object.Run, len(objects))
	p.each(ctx, bucket, objects, readsAtOnce, func(i int, e catalog.Entry) (err error) {
		if runs[i], err = p.load(ctx, e); err != nil {
			objects[i] = nil
		}
		return err
	})
	runs = slices.DeleteFunc(runs, func(r *object.Run) bool { return r == nil })
	objects = slices.DeleteFunc(objects, func(o *catalog.Object) bool { return o == nil })
	if len(runs) == 0 {
		return 0, ctx.Err()
	}
	ctx, committed := context.WithCancel(ctx) // until then no healer may bury the copy
	defer committed()
	extents, err := write(ctx, group, runs)
	for _, r := range runs {
		r.Free()
	}
	if err != nil {
		return 0, err
	}
	var moved atomic.Int64
	p.each(ctx, bucket, objects, movesAtOnce, func(i int, e catalog.Entry) error {
		copied := extents[i : i+1]
		if err := p.Catalog.Relocate(ctx, bucket, e.Object, e.Writes()[0], copied); err != nil {
			return errors.Join(err, p.Catalog.GiveUp(ctx, copied))
		}
		moved.Add(e.Object.Size)
		return nil
	})
	p.Log.Info("packed small objects", "bucket", bucket, "stripe", extents[0].Stripe, "objects", len(objects), "moved_bytes", moved.Load())
	return moved.Load(), ctx.Err()
}

// each calls f for all the objects, and complains of the first failure that is no lost race.
func (p *Packer) each(ctx context.Context, bucket string, objects []*catalog.Object, atOnce int, f func(int, catalog.Entry) error) {
	var all errgroup.Group
	all.SetLimit(atOnce)
	for i, o := range objects {
		all.Go(func() error {
			if err := f(i, catalog.Entry{Bucket: bucket, Object: o}); err != nil && !errors.Is(err, catalog.ErrPrecondition) {
				return fmt.Errorf("%q: %w", o.Key, err)
			}
			return nil
		})
	}
	if err := all.Wait(); err != nil && ctx.Err() == nil {
		p.Log.Warn("cannot pack an object", "bucket", bucket, "error", err)
	}
}

// load reads an object, which must have the hash in its record.
func (p *Packer) load(ctx context.Context, e catalog.Entry) (*object.Run, error) {
	o := e.Object
	body, err := p.Archive.Read(stripe.Hashed(ctx), o.Extents, 0, o.Size)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	return p.Archive.Load(labelOfCopy(e, e.Writes()[0]), &verified{body, md5.New(), o.MD5}, int(o.Size))
}
