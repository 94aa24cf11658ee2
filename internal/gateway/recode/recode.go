// Package recode moves what was written on three sites to four, once the missing site is back.
//
// It goes through the catalog, and copies each write (an object, one of its parts, or its trace) that
// has a stripe on three sites. One transaction then puts the copy in the write's place, if the object
// still has that write. So a client's overwrite or delete always wins, and two recoders, or one that
// dies, can only waste a copy. Whichever stripes lose are released, and freed like any others.
//
// A copy's label names the write that it stands for, so that a restore does not take it for a new
// version. The parts of an unfinished upload are left until it is completed.
//
// It keeps no state but its place in a pass, and it runs only while the cluster has been whole, with
// nothing to repair, for a while.
package recode

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/meta/catalog"
)

// Copies share the budget, so few are under way, and each ends well within the archive's time limits.
// Many small ones must be, to be packed together.
const (
	bytesAtOnce = 32 << 20
	leastWeight = bytesAtOnce / 128
)

// Archive stores and fetches bytes, in the traffic class of recoding.
type Archive interface {
	Write(ctx context.Context, group stripe.Group, label stripe.Label, body io.Reader, size int64) ([]stripe.Extent, error)
	Read(ctx context.Context, extents []stripe.Extent, offset, length int64) (io.ReadCloser, error)
}

// Recoder is one gateway's recoding.
type Recoder struct {
	Catalog *catalog.Catalog
	Archive Archive
	Narrow  func(volume.ID) bool // whether a volume is on three sites
	Look    func(context.Context) Outlook
	Timing  func() topology.Timing
	Log     *slog.Logger

	calm calm
}

// Run recodes whenever there is reason to, until ctx ends.
func (r *Recoder) Run(ctx context.Context) {
	var wg sync.WaitGroup
	defer wg.Wait()
	wg.Go(func() { r.watch(ctx) })
	var rest time.Duration
	for {
		spell, err := r.calm.await(ctx)
		if err != nil {
			return
		}
		copied, failed, err := r.pass(ctx)
		if ctx.Err() == nil && (copied+failed > 0 || err != nil) {
			r.Log.Info("went through the catalog to recode", "bytes", copied, "failed_bytes", failed, "error", err)
		}
		// What is left on three sites may be garbage that is not freed yet, or unfinished uploads.
		t := r.Timing()
		if rest = min(2*rest, t.AuditEvery); copied > 0 || rest == 0 {
			rest = t.ReclaimAfter + t.DeadAfter
		}
		select {
		case <-time.After(rest):
		case <-spell.Done():
			rest = 0
		}
	}
}

// pass goes through every object once. It pauses, and gives up the copies under way, when the calm ends.
func (r *Recoder) pass(ctx context.Context) (copiedBytes, failedBytes int64, err error) {
	buckets, err := r.Catalog.Buckets(ctx)
	var copied, failed atomic.Int64
	var wg sync.WaitGroup
	var complaint sync.Once
	room := semaphore.NewWeighted(bytesAtOnce)
	visit := func(e catalog.Entry) error {
		if e.Object == nil {
			return nil
		}
		for _, w := range e.Writes() {
			if !r.narrow(w.Extents) {
				continue
			}
			weight := min(max(w.Size(), leastWeight), bytesAtOnce/2)
			if err := room.Acquire(ctx, weight); err != nil {
				return err
			}
			spell, err := r.calm.await(ctx)
			if err != nil {
				return err
			}
			wg.Go(func() {
				defer room.Release(weight)
				switch err := r.recode(spell, e, w); {
				case err == nil:
					copied.Add(w.Size())
				case !errors.Is(err, catalog.ErrPrecondition) && spell.Err() == nil:
					failed.Add(w.Size())
					complaint.Do(func() { r.Log.Warn("cannot recode", "bucket", e.Bucket, "key", e.Key(), "error", err) })
				}
			})
		}
		return nil
	}
	for _, b := range buckets {
		err = errors.Join(err, r.Catalog.Export(ctx, b.Name, visit))
	}
	wg.Wait()
	return copied.Load(), failed.Load(), err
}

func (r *Recoder) narrow(extents []stripe.Extent) bool {
	return slices.ContainsFunc(extents, func(e stripe.Extent) bool { return r.Narrow(e.Volume) })
}

// recode copies one write, and puts the copy in its place.
func (r *Recoder) recode(ctx context.Context, e catalog.Entry, w catalog.Write) error {
	body, err := r.Archive.Read(ctx, w.Extents, 0, w.Size())
	if err != nil {
		return err
	}
	defer body.Close()
	o := e.Object
	label := stripe.Label{
		Bucket: e.Bucket, Key: o.Key, Upload: o.Upload, Part: w.Part, Meta: o.Headers.Encode(), Origin: &w.Extents[0],
	}
	copied, err := r.Archive.Write(ctx, r.Catalog.Group(e.Bucket, o.Key), label, body, w.Size())
	if err != nil {
		return err
	}
	// The copy is paid for, so it is used even if the calm has ended. But a copy must never need
	// copying, or its label would not lead back to the client's write.
	ctx = context.WithoutCancel(ctx)
	if r.narrow(copied) {
		err = errors.New("a site is out again")
	} else if err = r.Catalog.Relocate(ctx, e.Bucket, o, w, copied); err == nil {
		return nil
	}
	refs := make([]stripe.Ref, len(copied))
	for i, x := range copied {
		refs[i] = stripe.Ref{ID: x.Stripe, Volume: x.Volume}
	}
	return errors.Join(err, r.Catalog.Release(ctx, refs))
}
