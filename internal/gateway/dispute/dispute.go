// Package dispute has forged fragments discarded, so that repair makes them again.
//
// A forged fragment matches a forged manifest, so its node and the scrub take it for sound. It shows when a read
// is wrong with it and right without, or when a check compares the holders' manifests. Those are then put to the vote.
// A node whose manifest loses tests its fragment against the one that won, and treats a mismatch as it would rot.
//
// A manifest wins with more than half of all the volume's positions, whether they answer or not. No site has so many.
package dispute

import (
	"bytes"
	"context"
	"log/slog"
	"maps"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
)

const mostWaiting = 1024

// Inspect puts a question to some nodes of a site.
type Inspect func(context.Context, topology.SiteID, *protocol.InspectRequest) (*protocol.Inspection, error)

// Queue is the stripes that wait for their vote.
type Queue chan disputed

type disputed struct {
	volume   *volume.Volume
	stripe   stripe.ID
	suspects code.Set // are tested even if they have the manifest that wins
}

// NewQueue returns an empty one.
func NewQueue() Queue { return make(Queue, mostWaiting) }

// Add does not wait. A stripe that finds no room is added again by the next read that meets it.
func (q Queue) Add(v *volume.Volume, id stripe.ID) {
	select {
	case q <- disputed{volume: v, stripe: id}:
	default:
	}
}

// Run settles one stripe at a time, until ctx ends.
func (q Queue) Run(ctx context.Context, inspect Inspect, log *slog.Logger) {
	for {
		select {
		case <-ctx.Done():
			return
		case d := <-q:
			if outvoted := d.settle(ctx, inspect); !outvoted.Empty() {
				log.Error("some holders of a stripe have a forged manifest", "stripe", d.stripe, "volume", d.volume.ID, "positions", outvoted)
			}
		}
	}
}

// Settle holds a stripe's vote at once. The suspects test their fragments too, whichever manifest they have.
func Settle(ctx context.Context, inspect Inspect, v *volume.Volume, id stripe.ID, suspects code.Set) {
	disputed{v, id, suspects}.settle(ctx, inspect)
}

func (d disputed) settle(ctx context.Context, inspect Inspect) (outvoted code.Set) {
	v := d.volume
	ask := func(site topology.SiteID, positions code.Set, q protocol.InspectRequest) map[code.Position][]byte {
		for p := range positions.All() {
			q.Volumes = append(q.Volumes, protocol.VolumeStripes{Volume: v.ID, First: p, Nodes: v.Nodes[p : p+1], Stripes: []stripe.ID{d.stripe}})
		}
		answer, err := inspect(ctx, site, &q)
		if err != nil {
			return nil // a site that is silent has no vote, and keeps what it has
		}
		maps.DeleteFunc(answer.Manifests, func(p code.Position, _ []byte) bool { return !positions.Has(p) })
		return answer.Manifests
	}
	manifests := make(map[code.Position][]byte)
	for _, site := range v.Sites {
		maps.Copy(manifests, ask(site, v.Positions(site), protocol.InspectRequest{Depth: protocol.WithManifest}))
	}
	winner, outvoted := Elect(manifests, len(v.Nodes))
	if winner == nil {
		return outvoted
	}
	for _, site := range v.Sites {
		if here := outvoted.Union(d.suspects).Intersect(v.Positions(site)); !here.Empty() {
			ask(site, here, protocol.InspectRequest{Depth: protocol.OnDisk, Against: winner})
		}
	}
	return outvoted
}

// Elect gives the manifest that wins, if any does, and the positions that have another. Hashes may stand for the manifests.
func Elect(manifests map[code.Position][]byte, positions int) (winner []byte, outvoted code.Set) {
	for _, candidate := range manifests {
		var others code.Set
		for p, m := range manifests {
			if !bytes.Equal(m, candidate) {
				others = others.With(p)
			}
		}
		if 2*(len(manifests)-others.Len()) > positions {
			return candidate, others
		}
	}
	return nil, code.Set{}
}
