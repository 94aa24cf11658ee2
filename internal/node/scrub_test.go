package node

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/node/queue"
	"github.com/regrow-archive/regrow/internal/node/store"
)

// Each life of the node is long enough for two of its ten slots, and the last holds the wrong fragment.
func TestTheScrubGoesOnWhereItStopped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slots, size = 10, 100_000
		memory, c := vfs.NewMem(), &topology.Cluster{ScrubRate: size}
		for life := 1; ; life++ {
			disk := queue.New(0)
			s, err := store.Open("/disk", store.Options{Cluster: "test", Node: "node", Capacity: 1 << 30, FS: memory, Queue: disk})
			if err != nil {
				t.Fatal(err)
			}
			for v := volume.ID(1); life == 1 && v <= slots; v++ {
				data := make([]byte, size)
				m := stripe.Manifest{ID: stripe.ID{1}, PartSize: size, Digests: []stripe.Digest{stripe.DigestOf(data)}}
				data[0] = byte(v / slots)
				f := store.Fragment{Slot: volume.Slot{Volume: v}, Stripe: m.ID, PartSize: size, Manifest: m.Marshal(), Data: data}
				if err := s.Install(t.Context(), f); err != nil {
					t.Fatal(err)
				}
			}
			n := &node{
				Config: Config{Cluster: func() *topology.Cluster { return c }, Log: slog.New(slog.DiscardHandler)},
				store:  s, disk: disk, damage: make(map[volume.ID]uint64),
			}
			ctx, cancel := context.WithTimeout(t.Context(), 2500*time.Millisecond)
			n.scrub(ctx)
			cancel()
			held := len(s.Slots())
			s.Close()
			if found := n.damage[slots] > 0; found != (life == slots/2) || found != (held == slots-1) {
				t.Fatalf("in life %d the damage is %v, and %d slots are held", life, n.damage, held)
			} else if found {
				return
			}
		}
	})
}
