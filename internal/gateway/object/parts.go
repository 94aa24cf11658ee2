package object

import (
	"context"
	"errors"
	"fmt"
	"math"

	"github.com/regrow-archive/regrow/internal/base/buffer"
	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/bill"
	"github.com/regrow-archive/regrow/internal/cluster/placement"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
)

// A load balancer deals an upload's parts out to the site's gateways, so each upload has an owner among them, which
// packs its parts. The gateway that has the client keeps the bytes until they are durable, and stores them itself
// if the owner does not. So an owner can cost a write time, and nothing else.

// writePart stores a part that fits in one run.
func (a *Archive) writePart(
	ctx context.Context, group stripe.Group, label stripe.Label, in *source, size int,
) (stripe.Written, error) {
	label.Received = math.MaxInt64 // so that Room counts it
	release, err := in.reserve(ctx, a.uploads, label.Room()+size)
	if err != nil {
		return stripe.Written{}, err
	}
	defer release()
	run := buffer.Reserve(label.RunSize(size))
	defer buffer.Put(run)

	owner := a.Sites.Owner([]byte(label.Upload))
	if owner != nil && a.announce(ctx, owner, label, len(run)) != nil {
		owner = nil
	}
	if owner == nil {
		_ = a.announce(ctx, nil, label, len(run)) // there may be room by the time that it has come
	}
	label, err = in.whole(run, label, size)
	if err == nil {
		label.Received, err = a.date(ctx, group)
	}
	if err != nil {
		_ = a.announce(ctx, owner, label, 0) // or else its siblings wait a little longer
		return stripe.Written{}, err
	}

	var w stripe.Written
	if owner == nil {
		w.Extents, err = a.packer.join(&part{group: group, label: label, run: run, account: bill.Of(ctx), copied: func() {}})
		if !errors.Is(err, errNoRoomToPack) {
			return w, err
		}
	} else if w, err = a.pass(ctx, owner, group, label, run); err == nil {
		return w, nil
	}
	w.Extents, err = a.storeRuns(ctx, group, run, []stripe.Label{label})
	if err != nil && w.Stray {
		err = fmt.Errorf("%w: %s may have stored the part, and this gateway could not: %v", catalog.ErrUnknown, owner.Name, err)
	}
	return w, err
}

// date is the one that a stripe would get now, in Unix milliseconds.
func (a *Archive) date(ctx context.Context, group stripe.Group) (int64, error) {
	id, err := a.Registry.NewBlob(ctx, group)
	return id.Time().UnixMilli(), err
}

// pass has the owner store a part. It does so even if the client goes, and only its answer says where, or that it has not.
func (a *Archive) pass(
	ctx context.Context, owner *topology.Process, group stripe.Group, label stripe.Label, run []byte,
) (stripe.Written, error) {
	q := &protocol.PackRequest{Group: group, Label: label, Account: bill.Of(ctx)}
	q.Chunks = [][]byte{run}
	extent, err := a.Sites.PassPart(context.WithoutCancel(ctx), owner, q)
	if err != nil {
		_, refused := err.(*wire.RemoteError) // a wrapped one is of another call
		return stripe.Written{Stray: !refused}, err
	}
	return stripe.Written{Extents: []stripe.Extent{extent}}, nil
}

// announce tells an owner of a part, or this gateway's packer if that is nil.
func (a *Archive) announce(ctx context.Context, owner *topology.Process, label stripe.Label, size int) error {
	if owner == nil {
		return a.packer.announce(label.Upload, label.Part, size)
	}
	return a.Sites.AnnouncePart(ctx, owner, &protocol.Announcement{Upload: label.Upload, Part: label.Part, Size: size})
}

// ServeAnnouncement hears of a part that is on its way.
func (a *Archive) ServeAnnouncement(_ context.Context, q *protocol.Announcement) (*wire.Empty, error) {
	if q.Size < 0 {
		return nil, errors.New("a part has a negative size")
	}
	return new(wire.Empty), a.packer.announce(q.Upload, q.Part, q.Size)
}

// ServePack stores another gateway's part with its siblings. It never passes the part on.
// An error promises that it has left nothing which a restore would take.
func (a *Archive) ServePack(ctx context.Context, q *protocol.PackRequest) (*protocol.Packed, error) {
	l := q.Label
	if l.Length == 0 || l.Length > ShortRun || l.Framing == stripe.Checksummed || q.Len() != l.RunSize(int(l.Length)) {
		return nil, errors.New("a part does not have its label's length")
	} else if _, err := a.Finder(ctx)(l.MACKey); err != nil { // the part's gateway then stores it
		return nil, err
	}
	extents, err := a.packer.join(&part{group: q.Group, label: q.Label, run: q.Bytes(), account: q.Account, copied: q.Release})
	switch {
	case len(extents) == 0:
		return nil, err
	case err == nil && ctx.Err() == nil:
		return &protocol.Packed{Extent: extents[0]}, nil
	case err == nil: // the part's gateway has given up on this one
		a.release(&blob{tried: stripe.RefsOf(extents)}, nil)
		err = ctx.Err()
	}
	if a.Registry.Refuse(context.WithoutCancel(ctx), l) != nil {
		return &protocol.Packed{Stray: true}, nil
	}
	return nil, err
}

// storeRuns makes a stripe of whole writes, in a blob of its own.
func (a *Archive) storeRuns(ctx context.Context, group stripe.Group, data []byte, runs []stripe.Label) ([]stripe.Extent, error) {
	id, err := a.Registry.NewBlob(ctx, group)
	if err != nil {
		return nil, err
	}
	kind := placement.Coded
	if len(runs) > 1 {
		id = id.AsShared()
	} else if int64(runs[0].Length) <= a.Cluster().CopiesUpTo {
		kind = placement.Copies
	}
	b := &blob{id: id}
	a.Writes.Begin(b.id)
	extents, err := a.place(ctx, b, kind, data, runs)
	return a.conclude(b, extents, err)
}
