// Package recode moves what was written on three sites to four, once the missing site is back.
//
// It goes through the catalog, and copies each write (an object, one of its parts, or its trace) that
// has a stripe on three sites. One transaction then puts the copy in the write's place, if the object
// still has that write. So a client's overwrite or delete always wins, and two recoders, or one that
// dies, can only waste a copy. Whichever stripes lose are released, and freed like any others.
//
// A copy is finished only if its bytes match the catalog's hash, or one node could have its forgery replace every good
// fragment. A multipart object whose record has no hash for each part is first read whole.
//
// A copy's label names the write that it stands for, so that a restore does not take it for a new
// version. The parts of an unfinished upload are left until it is completed.
//
// The catalog is dealt out to the gateways in shards, and each shard's cursor is stored, so a gateway that
// restarts or takes a shard over goes on where the last one stopped. Gateways that disagree about who has a
// shard are two recoders.
//
// It runs once every site has been in for a while, also during a heal. The disks' queues and the links then
// give it a small share.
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

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/meta/catalog"
)

const (
	// A copy holds its bytes as pieces, decoded, as an upload, and coded. A long one holds two stripes at a time.
	memoryPerByte = 5
	mostWeight    = 2 * stripe.MaxRun
	// Copies share the links' budget, so few large ones are under way. Many small ones must be, to share syncs.
	copiesAtOnce = 128

	pageObjects = 1024
	saveEvery   = time.Minute // while nothing is copied
)

// Archive stores and fetches bytes, in the traffic class of recoding.
type Archive interface {
	Write(ctx context.Context, group stripe.Group, label stripe.Label, body io.Reader, size int64) (stripe.Written, error)
	Read(ctx context.Context, extents []stripe.Extent, offset, length int64) (io.ReadCloser, error)
}

// Recoder is one gateway's recoding.
type Recoder struct {
	Catalog *catalog.Catalog
	Archive Archive
	Cursors Cursors
	Memory  int
	Narrow  func(volume.ID) bool       // whether a volume is on three sites
	Shards  func() []Shard             // this gateway's, just now
	SitesIn func() bool                // whether writes go to four sites
	Work    func(context.Context) bool // whether anything is stored on three. It asks every site
	Timing  func() topology.Timing
	Log     *slog.Logger

	copied, failed atomic.Int64 // bytes, in this pass
}

// Run recodes whenever there is reason to, until ctx ends.
func (r *Recoder) Run(ctx context.Context) {
	for ctx.Err() == nil {
		calm, err := r.awaitCalm(ctx)
		if err != nil {
			return
		}
		r.during(calm)
	}
}

// during makes passes until the calm ends. What is left on three sites after one may be garbage that is not freed
// yet, or unfinished uploads, so the rests grow while nothing is copied.
func (r *Recoder) during(ctx context.Context) {
	for rest := time.Duration(0); ctx.Err() == nil; {
		shards := r.Shards()
		var copied, failed int64
		var err error
		if len(shards) > 0 && r.Work(ctx) {
			copied, failed, err = r.pass(ctx, shards)
		}
		if ctx.Err() == nil && (copied+failed > 0 || err != nil) {
			r.Log.Info("went through the catalog to recode", "bytes", copied, "failed_bytes", failed, "error", err)
		}
		t := r.Timing()
		rest = min(2*rest, t.AuditEvery)
		if copied > 0 || rest == 0 {
			rest = t.ReclaimAfter + t.DeadAfter
		}
		for end := time.Now().Add(rest); ctx.Err() == nil && time.Now().Before(end) && slices.Equal(shards, r.Shards()); {
			pace.Sleep(ctx, min(time.Until(end), lookEvery))
		}
	}
}

// pass takes each shard from its cursor to its end.
func (r *Recoder) pass(ctx context.Context, shards []Shard) (copied, failed int64, err error) {
	for _, s := range shards {
		err = errors.Join(err, r.walk(ctx, s))
	}
	return r.copied.Swap(0), r.failed.Swap(0), err
}

// walk stops early if the shard goes to another gateway. The cursor passes only objects that have been tried.
func (r *Recoder) walk(ctx context.Context, s Shard) error {
	after, err := r.Cursors.Load(ctx, s)
	for saved := time.Now(); err == nil && slices.Contains(r.Shards(), s); {
		var page []catalog.Entry
		if page, after, err = r.Catalog.Page(ctx, s.Group, after, pageObjects); err != nil {
			return err
		}
		before := r.copied.Load()
		r.copyAll(ctx, slices.DeleteFunc(page, func(e catalog.Entry) bool { return !s.has(e.Key()) }))
		if err = ctx.Err(); err == nil && (after == nil || r.copied.Load() > before || time.Since(saved) > saveEvery) {
			err, saved = r.Cursors.Save(ctx, s, after), time.Now()
		}
		if after == nil {
			break
		}
	}
	return err
}

// copyAll recodes the narrow writes of some objects. One that fails waits for the next pass.
func (r *Recoder) copyAll(ctx context.Context, entries []catalog.Entry) {
	var wg sync.WaitGroup
	defer wg.Wait()
	var complaint sync.Once
	size := int64(r.Memory / memoryPerByte)
	room := semaphore.NewWeighted(size)
	for _, e := range entries {
		writes, largest := e.Writes(), int64(0) // any of its copies may be the one that reads them all
		for _, w := range writes {
			largest = max(largest, w.Size())
		}
		sums := &partSums{turn: make(chan struct{}, 1)}
		for _, w := range writes {
			if !r.narrow(w.Extents) {
				continue
			}
			weight := min(max(largest, size/copiesAtOnce), mostWeight, size)
			if w.Part == catalog.TracePart {
				weight = min(max(w.Size(), size/copiesAtOnce), size)
			}
			if room.Acquire(ctx, weight) != nil {
				return
			}
			wg.Go(func() {
				defer room.Release(weight)
				switch err := r.recode(ctx, e, w, sums); {
				case err == nil:
					r.copied.Add(w.Size())
				case !errors.Is(err, catalog.ErrPrecondition) && ctx.Err() == nil:
					r.failed.Add(w.Size())
					complaint.Do(func() { r.Log.Warn("cannot recode", "bucket", e.Bucket, "key", e.Key(), "error", err) })
				}
			})
		}
	}
}

func (r *Recoder) narrow(extents []stripe.Extent) bool {
	return slices.ContainsFunc(extents, func(e stripe.Extent) bool { return r.Narrow(e.Volume) })
}

// recode copies one write, and puts the copy in its place.
func (r *Recoder) recode(ctx context.Context, e catalog.Entry, w catalog.Write, sums *partSums) error {
	body, err := r.open(ctx, e, w, sums)
	if err != nil {
		return err
	}
	defer body.Close()
	o := e.Object
	label := stripe.Label{
		Bucket: e.Bucket, Key: o.Key, Upload: o.Upload, Part: w.Part, Meta: o.Headers.Encode(), Origin: &w.Extents[0],
	}
	if w.Part != catalog.TracePart { // which holds the checksum itself
		label.Sum = o.Checksum.Algorithm
	}
	written, err := r.Archive.Write(ctx, r.Catalog.Group(e.Bucket, o.Key), label, body, w.Size())
	if err != nil {
		return err
	}
	copied := written.Extents
	// The copy is paid for, so it is used even if the calm has ended. But a copy must never need
	// copying, or its label would not lead back to the client's write.
	ctx = context.WithoutCancel(ctx)
	if r.narrow(copied) {
		err = errors.New("a site is out again")
	} else if err = r.Catalog.Relocate(ctx, e.Bucket, o, w, copied); err == nil {
		return nil
	}
	return errors.Join(err, r.Catalog.Release(ctx, stripe.RefsOf(copied)))
}
