package recode

import (
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/gateway/object"
	"github.com/regrow-archive/regrow/internal/jobs"
)

const (
	readsAtOnce = 32  // for each pack
	movesAtOnce = 256 // for all of them, which leaves most of the catalog's rate to clients

	memoryPerPackedByte = 4 // as it was read, in its pack, and coded
)

// Packs is the part of the archive that packing uses, in the traffic class of recoding.
type Packs interface {
	Read(ctx context.Context, extents []stripe.Extent, offset, length int64) (io.ReadCloser, error)
	ReadNeighbours(ctx context.Context, runs []stripe.Extent, take func(i int, body io.Reader))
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
	Copies  func(volume.ID) bool      // whether a volume holds whole copies
	Size    func(stripe.Extent) int64 // of the data in an extent's stripe
	Timing  func() topology.Timing
	Now     func() time.Time // the cluster's
	Log     *slog.Logger

	Stranded func([]stripe.Extent) map[stripe.ID]bool
	Recoder  *Recoder    // copies the parts in those
	HasRoom  func() bool // for such copies, which are no packs

	memory, moves *semaphore.Weighted // which recoding's packs need too
}

// Rate has no rest within a pass, since the disks' queues and the links pace the work.
func (p *Packer) Rate() jobs.Rate {
	rest := max(p.Timing().PackAfter/4, time.Second)
	return jobs.Rate{BetweenPasses: rest, Most: rest}
}

// pack moves some objects into a new stripe, and gives those. One that cannot be read or moved waits for the next pass.
func (p *Packer) pack(
	ctx context.Context, write packWriter, group stripe.Group, bucket string, objects []*catalog.Object,
) (moved []*catalog.Object, _ error) {
	ctx, committed := context.WithCancel(ctx) // until then no healer may bury the copy
	defer committed()
	objects, extents, err := p.store(ctx, write, group, bucket, objects)
	if err != nil || len(objects) == 0 {
		return nil, err
	}
	moved = p.each(ctx, bucket, objects, movesAtOnce, func(i int, e catalog.Entry) error {
		copied := extents[i : i+1]
		err := p.moves.Acquire(ctx, 1)
		if err == nil {
			err = p.Catalog.Relocate(ctx, bucket, e.Object, e.Writes()[0], copied)
			p.moves.Release(1)
		}
		if err != nil {
			return errors.Join(err, p.Catalog.GiveUp(ctx, copied))
		}
		return nil
	})
	p.Log.Info("packed small objects", "bucket", bucket, "stripe", extents[0].Stripe, "objects", len(objects), "moved_bytes", sizeOf(moved))
	return moved, ctx.Err()
}

// store makes a pack of those objects that can be read, and gives them with their places in it.
func (p *Packer) store(
	ctx context.Context, write packWriter, group stripe.Group, bucket string, objects []*catalog.Object,
) (stored []*catalog.Object, _ []stripe.Extent, _ error) {
	weight := min(memoryPerPackedByte*sizeOf(objects), int64(p.Recoder.Memory))
	if err := p.memory.Acquire(ctx, weight); err != nil {
		return nil, nil, err
	}
	defer p.memory.Release(weight)
	runs := p.loadNeighbours(ctx, bucket, objects)
	stored = p.each(ctx, bucket, objects, readsAtOnce, func(i int, e catalog.Entry) (err error) {
		if runs[i] == nil {
			runs[i], err = p.load(ctx, e)
		}
		return err
	})
	if runs = slices.DeleteFunc(runs, func(r *object.Run) bool { return r == nil }); len(runs) == 0 {
		return nil, nil, ctx.Err()
	}
	extents, err := write(ctx, group, runs)
	for _, r := range runs {
		r.Free()
	}
	return stored, extents, err
}

// each calls f for all the objects, and gives those for which it succeeds, in order. It complains of the first failure that is no lost race.
func (p *Packer) each(
	ctx context.Context, bucket string, objects []*catalog.Object, atOnce int, f func(int, catalog.Entry) error,
) []*catalog.Object {
	done := make([]*catalog.Object, len(objects))
	var all errgroup.Group
	all.SetLimit(atOnce)
	for i, o := range objects {
		all.Go(func() error {
			if err := f(i, catalog.Entry{Bucket: bucket, Object: o}); err == nil {
				done[i] = o
			} else if !errors.Is(err, catalog.ErrPrecondition) {
				return fmt.Errorf("%q: %w", o.Key, err)
			}
			return nil
		})
	}
	if err := all.Wait(); err != nil && ctx.Err() == nil {
		p.Log.Warn("cannot pack an object", "bucket", bucket, "error", err)
	}
	return slices.DeleteFunc(done, func(o *catalog.Object) bool { return o == nil })
}

// loadNeighbours reads together those of some objects that lie side by side, since the disks' seeks set packing's pace.
// It gives nil for the others, and for any that has failed.
func (p *Packer) loadNeighbours(ctx context.Context, bucket string, objects []*catalog.Object) []*object.Run {
	runs := make([]*object.Run, len(objects))
	var all errgroup.Group
	all.SetLimit(readsAtOnce)
	for next := 0; next < len(objects); {
		first, some := next, slices.Clone(objects[next].Extents)
		for next++; next < len(objects) && object.Neighbours(some, objects[next].Extents[0]); next++ {
			some = append(some, objects[next].Extents[0])
		}
		if len(some) == 1 {
			continue
		}
		all.Go(func() error {
			p.Archive.ReadNeighbours(ctx, some, func(i int, body io.Reader) {
				runs[first+i], _ = p.hold(catalog.Entry{Bucket: bucket, Object: objects[first+i]}, body)
			})
			return nil
		})
	}
	all.Wait()
	return runs
}

func (p *Packer) load(ctx context.Context, e catalog.Entry) (*object.Run, error) {
	body, err := p.Archive.Read(stripe.Hashed(ctx), e.Object.Extents, 0, e.Object.Size)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	return p.hold(e, body)
}

// hold takes an object's bytes, which must have the hash in its record.
func (p *Packer) hold(e catalog.Entry, body io.Reader) (*object.Run, error) {
	return p.Archive.Load(labelOfCopy(e, e.Writes()[0]), &verified{io.NopCloser(body), md5.New(), e.Object.MD5}, int(e.Object.Size))
}
