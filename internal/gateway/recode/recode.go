// Package recode moves objects to better stripes. A Packer gathers small ones, and a Recoder moves what was written on three
// sites to four, once the missing site is back. On request it also moves what is not encrypted: see encrypt.go.
//
// The Recoder finds the objects (see search.go), and copies each write (an object, one of its parts, or its trace) that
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
// The catalog is dealt out to the gateways in shards: see package jobs.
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

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/jobs"
)

const (
	// A copy holds its bytes as pieces, decoded, as an upload, and coded. A long one holds two stripes at a time.
	memoryPerByte = 5
	mostWeight    = 2 * stripe.MaxRun
	// Copies share the links' budget, so few large ones are under way. Many small ones must be, to share syncs.
	copiesAtOnce = 128

	pageObjects = 1024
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
	Memory  int
	Narrow  func(volume.ID) bool       // whether a volume is on three sites
	SitesIn func() bool                // whether writes go to four sites
	Work    func(context.Context) bool // whether anything is stored on three. It asks every site
	Lists   Lists                      // optional
	Timing  func() topology.Timing
	Log     *slog.Logger

	Encryption *Encryption // optional

	inSince time.Time // see Calm
	packer  *Packer   // optional
}

// MovePacksWith has the objects of a pack moved together. Call it before either is used.
func (r *Recoder) MovePacksWith(p *Packer) {
	r.packer, p.memory, p.moves = p, semaphore.NewWeighted(int64(r.Memory)), semaphore.NewWeighted(movesAtOnce)
}

// Rate has no rest within a pass, since the disks' queues and the links pace the copies. What is left on three sites after
// one may be garbage that is not freed yet, or unfinished uploads, so the next waits for that.
func (r *Recoder) Rate() jobs.Rate {
	t := r.Timing()
	return jobs.Rate{BetweenPasses: t.ReclaimAfter + t.DeadAfter, Most: t.AuditEvery}
}

// step recodes a page of a shard. The cursor passes only objects that have been tried.
func (r *Recoder) step(ctx context.Context, s Shard, after []byte) (jobs.Progress, error) {
	if after == nil && !r.encrypting() && !r.Work(ctx) {
		return jobs.Progress{Finished: true}, ctx.Err()
	}
	page, after, err := r.page(ctx, s.Group, after)
	if err != nil {
		return jobs.Progress{}, err
	}
	var packed int64
	if r.packer != nil {
		packed, page = r.packer.widen(ctx, s, page)
	}
	copied, failed := r.copyAll(ctx, slices.DeleteFunc(page, func(e catalog.Entry) bool { return !s.has(e.Key()) }))
	copied += packed
	if copied+failed > 0 {
		r.Log.Info("recoded a page of the catalog", "shard", s, "bytes", copied, "failed_bytes", failed)
	}
	return jobs.Progress{Cursor: after, Done: copied, Finished: after == nil}, ctx.Err()
}

// copyAll recodes the wanted writes of some objects, and counts their bytes. One that fails waits for the next pass.
func (r *Recoder) copyAll(ctx context.Context, entries []catalog.Entry) (copiedBytes, failedBytes int64) {
	return r.copyChosen(ctx, entries, r.wanted)
}

func (r *Recoder) copyChosen(ctx context.Context, entries []catalog.Entry, chosen func([]stripe.Extent) bool) (copiedBytes, failedBytes int64) {
	var wg sync.WaitGroup
	var copied, failed atomic.Int64
	var complaint sync.Once
	size := int64(r.Memory / memoryPerByte)
	room := semaphore.NewWeighted(size)
all:
	for _, e := range entries {
		writes, largest := e.Writes(), int64(0) // any of its copies may be the one that reads them all
		for _, w := range writes {
			largest = max(largest, w.Size())
		}
		sums := &partSums{turn: make(chan struct{}, 1)}
		for _, w := range writes {
			if !chosen(w.Extents) {
				continue
			}
			weight := min(max(largest, size/copiesAtOnce), mostWeight, size)
			if w.Part == catalog.TracePart {
				weight = min(max(w.Size(), size/copiesAtOnce), size)
			}
			if room.Acquire(ctx, weight) != nil {
				break all
			}
			wg.Go(func() {
				defer room.Release(weight)
				switch err := r.recode(ctx, e, w, sums); {
				case err == nil:
					copied.Add(w.Size())
				case !errors.Is(err, catalog.ErrPrecondition) && ctx.Err() == nil:
					failed.Add(w.Size())
					complaint.Do(func() { r.Log.Warn("cannot recode", "bucket", e.Bucket, "key", e.Key(), "error", err) })
				}
			})
		}
	}
	wg.Wait()
	return copied.Load(), failed.Load()
}

func (r *Recoder) narrow(extents []stripe.Extent) bool {
	return slices.ContainsFunc(extents, func(e stripe.Extent) bool { return r.Narrow(e.Volume) })
}

func labelOfCopy(e catalog.Entry, w catalog.Write) stripe.Label {
	o := e.Object
	label := stripe.Label{
		Bucket: e.Bucket, Key: o.Key, Upload: o.Upload, Part: w.Part, Meta: o.Meta().Encode(),
		Origin: &w.Extents[0], Modified: o.Modified.UnixMilli(),
	}
	if w.Part != catalog.TracePart { // which holds the checksum itself
		label.Sum = o.Checksum.Algorithm
	}
	return label
}

// recode copies one write, and puts the copy in its place.
func (r *Recoder) recode(ctx context.Context, e catalog.Entry, w catalog.Write, sums *partSums) error {
	ctx, committed := context.WithCancel(ctx) // until then no healer may bury the copy
	defer committed()
	label, err := r.label(ctx, e, w)
	if err != nil {
		return err
	}
	body, err := r.open(ctx, e, w, sums)
	if err != nil {
		return err
	}
	defer body.Close()
	o := e.Object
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
	return errors.Join(err, r.Catalog.GiveUp(ctx, copied))
}
