package object

import (
	"context"
	"errors"

	"github.com/regrow-archive/regrow/internal/cluster/placement"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

// AwaitRoom is nil once there is a volume for the ledgers' log. A change that lasts needs room as a client's data does.
func (a *Archive) AwaitRoom(ctx context.Context, lasts bool) error {
	writable := a.forLog
	if lasts && errors.Is(a.Sites.Health().Refusal(), stripe.ErrNoSpace) {
		writable = a.Writable
	}
	_, err := a.chooseFrom(ctx, placement.LogKind(a.Cluster()), 0, nil, a.route(writable, true).writable)
	return err
}

// forLog is Writable, but uses full disks, or three sites, if it must. Nodes keep room for the ledgers' log, so that deletes go on.
func (a *Archive) forLog(kind placement.Kind) ([]*volume.Volume, error) {
	volumes, err := a.Writable(kind)
	if snapshot := a.Map.Snapshot(); err != nil && snapshot.Refusal() == nil {
		return a.Sites.Health().ForLog().Writable(snapshot.Volumes)
	}
	return volumes, err
}
