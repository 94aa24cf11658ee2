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
	writable := a.forLog(false)
	if lasts && errors.Is(a.Sites.Health().Refusal(), stripe.ErrNoSpace) {
		writable = a.Writable
	}
	_, err := a.chooseFrom(ctx, placement.LogKind(a.Cluster()), 0, nil, a.route(writable, true).writable)
	return err
}

// forLog is Writable, but uses full disks, or three sites, if it must. Nodes keep room for the ledgers' log, so that deletes go on.
// Merged segments and checkpoints, which tidy it, give that room back.
func (a *Archive) forLog(tidies bool) func(placement.Kind) ([]*volume.Volume, error) {
	return func(kind placement.Kind) ([]*volume.Volume, error) {
		volumes, err := a.Writable(kind)
		snapshot := a.Map.Snapshot()
		if err == nil || snapshot.Refusal() != nil {
			return volumes, err
		} else if tidies {
			return a.Sites.Health().ForTidying(kind).Writable(snapshot.Volumes)
		}
		return a.Sites.Health().ForLog().Writable(snapshot.Volumes)
	}
}
