package object

import (
	"context"
	"errors"
	"math"

	"github.com/regrow-archive/regrow/internal/cluster/placement"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
)

// AwaitRoom is nil once there is a volume for the ledgers' log. A change that lasts needs room as a client's data does.
func (a *Archive) AwaitRoom(ctx context.Context, lasts bool) error {
	writable := a.forLog(false)
	if lasts && a.isFull() {
		writable = a.Writable
	}
	_, err := a.chooseFrom(ctx, placement.LogKind(a.Cluster()), placement.Choice{}, nil, a.route(writable, placement.File).writable)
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

// forLogOrTwoSites is forLog for a segment that may go to two sites. It has such a volume opened if there is none.
func (a *Archive) forLogOrTwoSites(kind placement.Kind) ([]*volume.Volume, error) {
	volumes, err := a.forLog(false)(kind)
	snapshot := a.Map.Snapshot()
	if err == nil || snapshot.Refusal() != nil {
		return volumes, err
	}
	two := a.Sites.Health().InTwoSites()
	if two == nil {
		return nil, err
	}
	if volumes, err = two.Writable(snapshot.Volumes); err != nil || volumes[0].Full {
		a.OpenInTwoSites()
	}
	return volumes, err
}

// forPacks is Writable, but uses the room that a full site keeps for packs if it must.
func (a *Archive) forPacks(kind placement.Kind) ([]*volume.Volume, error) {
	volumes, err := a.Writable(kind)
	if !errors.Is(err, stripe.ErrNoSpace) {
		return volumes, err
	}
	return a.Sites.Health().ForPacks().For(kind).Writable(a.Map.Snapshot().Volumes)
}

// lastFragment is the placement.LastFragment that suits every node.
func (a *Archive) lastFragment() int64 {
	least := int64(math.MaxInt64)
	for _, site := range a.Cluster().Sites {
		for _, n := range site.Nodes {
			least = min(least, n.Capacity)
		}
	}
	return placement.LastFragment(least)
}

// lastStripe is as much data as any code fits into such fragments, since no site's share is larger than the data.
func (a *Archive) lastStripe() int64 { return a.lastFragment() * int64(a.Cluster().PerSite) }

func (a *Archive) isFull() bool { return errors.Is(a.Sites.Health().Refusal(), stripe.ErrNoSpace) }

// TidyAfter is that of protocol.FileStored.
func (a *Archive) TidyAfter() int64 {
	if !a.isFull() {
		return 0
	} else if a.Sites.Health().ForLog().Refusal() != nil { // its room is used up already
		return 1
	}
	return a.lastFragment()
}
