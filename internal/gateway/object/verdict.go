package object

import (
	"bytes"
	"context"
	"errors"

	"github.com/regrow-archive/regrow/internal/cluster/placement"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

// AwaitRoom is nil once there is a volume for a verdict. One that lasts needs room as a client's data does.
func (a *Archive) AwaitRoom(ctx context.Context, lasts bool) error {
	writable := a.forVerdicts
	if lasts && errors.Is(a.Sites.Health().Refusal(), stripe.ErrNoSpace) {
		writable = a.Writable
	}
	_, err := a.chooseFrom(ctx, placement.VerdictKind(a.Cluster()), 0, nil, writable)
	return err
}

// WriteVerdicts stores a few bytes that nothing refers to, under an id that says so.
func (a *Archive) WriteVerdicts(ctx context.Context, group stripe.Group, label stripe.Label, encoded []byte) error {
	label.Cluster = a.Map.Snapshot().Cluster()
	run := make([]byte, label.RunSize(len(encoded)))
	label, err := (&source{body: bytes.NewReader(encoded)}).whole(run, label, len(encoded))
	if err != nil {
		return err
	}
	id, err := a.Registry.NewBlob(ctx, group)
	if err != nil {
		return err
	}
	// An attempt that fails is not released. What it says is true, and the audit frees it with the others.
	_, err = a.place(ctx, &blob{id: id, first: stripe.FirstVerdict}, placement.VerdictKind(a.Cluster()), run, []stripe.Label{label})
	return err
}

// forVerdicts is Writable, but uses full disks, or three sites, if it must. Nodes keep room for verdicts, so that deletes go on.
func (a *Archive) forVerdicts(kind placement.Kind) ([]*volume.Volume, error) {
	volumes, err := a.Writable(kind)
	if snapshot := a.Map.Snapshot(); err != nil && snapshot.Refusal() == nil {
		return a.Sites.Health().ForVerdicts().Writable(snapshot.Volumes)
	}
	return volumes, err
}
