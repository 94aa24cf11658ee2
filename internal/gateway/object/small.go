package object

import (
	"context"
	"io"

	"github.com/regrow-archive/regrow/internal/base/buffer"
	"github.com/regrow-archive/regrow/internal/cluster/placement"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/gateway/admission"
)

// smallUpload is the size up to which an object does not queue for memory behind large ones.
const smallUpload = 128 << 10

// Run is all of a small object, in memory, with room for its label and trailers.
type Run struct {
	label stripe.Label
	data  []byte
}

// Free gives its memory back.
func (r *Run) Free() { buffer.Put(r.data) }

// Load reads a body of this size, to be stored beside others.
func (a *Archive) Load(label stripe.Label, body io.Reader, size int) (_ *Run, err error) {
	if label, err = a.stamp(label); err != nil {
		return nil, err
	}
	label.Sharers = 1
	r := &Run{data: buffer.Reserve(label.RunSize(size))}
	if r.label, err = (&source{body: body}).whole(r.data, label, size); err != nil {
		r.Free()
		return nil, err
	}
	return r, nil
}

// uploadsFor is the memory for an object that is read whole.
func (a *Archive) uploadsFor(size int) *admission.Share {
	if size <= smallUpload {
		return a.smallWrites
	}
	return a.uploads
}

// copiesUpTo is lower while a site is out. Packing gives way to its rebuild, and large copies would fill the disks.
func (a *Archive) copiesUpTo() int64 {
	c := a.Cluster()
	if a.Sites.Health().Sites() < placement.FullWidth(c) {
		return min(c.CopiesUpTo, topology.LastingCopiesUpTo)
	}
	return c.CopiesUpTo
}

// writeInCompany stores an object with any others that come at the same time.
func (a *Archive) writeInCompany(
	ctx context.Context, group stripe.Group, label stripe.Label, in *source, size int,
) ([]stripe.Extent, error) {
	key := lineKey{group: group, bucket: label.Bucket, kind: placement.Copies}
	if int64(size) > a.copiesUpTo() {
		key.kind = placement.Coded
		if _, err := a.choose(ctx, key.kind, nil); err != nil {
			return nil, err
		}
	}
	release, err := in.reserve(ctx, a.uploadsFor(size), min(2*size, ShortRun)+label.Room()) // as it comes, and in its stripe
	if err != nil {
		return nil, err
	}
	defer release()
	run, err := a.Load(label, in.body, size)
	if err != nil {
		return nil, err
	}
	defer run.Free()
	key.framing = run.label.Framing
	defer admission.JoinWrites(ctx)()
	if err := admission.AwaitDisks(ctx, key.kind == placement.Coded); err != nil {
		return nil, err
	}
	return a.company.join(ctx, key, run)
}

// PackSize is the most bytes of objects that WritePack takes.
func (a *Archive) PackSize() int {
	c := a.Cluster()
	if a.isFull() {
		return min(longestRun(c), int(a.lastStripe()))
	}
	return longestRun(c)
}

// WritePack stores copies of up to stripe.MaxSharers objects of one bucket as a coded stripe, and gives an extent for each.
// The caller commits those within AbandonAfter. If there are several, it need not release the rest.
func (a *Archive) WritePack(ctx context.Context, group stripe.Group, runs []*Run) ([]stripe.Extent, error) {
	return a.writePack(ctx, &blob{pack: true}, group, runs)
}

// WidenPack is WritePack for the objects of a pack on too few sites. It takes no detour, which would leave them so.
func (a *Archive) WidenPack(ctx context.Context, group stripe.Group, runs []*Run) ([]stripe.Extent, error) {
	return a.writePack(ctx, &blob{pack: true, widens: true}, group, runs)
}

func (a *Archive) writePack(ctx context.Context, b *blob, group stripe.Group, runs []*Run) ([]stripe.Extent, error) {
	if len(runs) > 1 {
		b.announce = func(extents []stripe.Extent) error {
			return a.Registry.Vacate(ctx, extents[1:], a.Cluster().Timing.AbandonAfter)
		}
	}
	extents, err := a.storeObjects(ctx, b, group, placement.Coded, runs)
	if err == nil {
		a.Writes.Commit(ctx, b.id) // the caller ends ctx once it has committed
	}
	return extents, err
}

// storeObjects makes a stripe of whole objects, under a new name. If there are several, a directory comes before them.
func (a *Archive) storeObjects(
	ctx context.Context, b *blob, group stripe.Group, kind placement.Kind, runs []*Run,
) (_ []stripe.Extent, err error) {
	if b.id, err = a.Registry.NewBlob(ctx, group); err != nil {
		return nil, err
	}
	labels := make([]stripe.Label, len(runs))
	size := 0
	for i, r := range runs {
		labels[i], size = r.label, size+len(r.data)
		labels[i].Sharers = uint16(len(runs))
	}
	data := runs[0].data
	if len(runs) == 1 && b.pack { // place encrypts in place, and the caller may store a run again
		data = append(buffer.Get(size)[:0], data...)
		defer buffer.Put(data)
	} else if len(runs) > 1 {
		labels = append([]stripe.Label{stripe.DirectoryOf(labels)}, labels...)
		data = buffer.Get(labels[0].Room() + size)[:labels[0].Room()]
		for _, r := range runs {
			data = append(data, r.data...)
		}
		defer buffer.Put(data)
	}
	a.Writes.Begin(b.id)
	extents, err := a.place(ctx, b, kind, data, labels)
	extents, err = a.conclude(b, extents, err)
	return extents[max(len(extents)-len(runs), 0):], err
}
