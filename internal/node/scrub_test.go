package node

import (
	"bytes"
	"context"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/node/queue"
	"github.com/regrow-archive/regrow/internal/node/store"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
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
				store:  s, disk: disk,
			}
			ctx, cancel := context.WithTimeout(t.Context(), 2500*time.Millisecond)
			n.scrub(ctx)
			cancel()
			held := len(s.Slots())
			s.Close()
			if found := n.store.Damaged(slots); found != (life == slots/2) || found != (held == slots-1) {
				t.Fatalf("in life %d the damage is %v, and %d slots are held", life, n.store.Damage(), held)
			} else if found {
				return
			}
		}
	})
}

// rotUnderCache is a disk whose segments have rotted while the page cache still has their sound bytes.
type rotUnderCache struct {
	vfs.FS
	evicted bool
}

type cachedSegment struct {
	vfs.File
	disk *rotUnderCache
}

func (d *rotUnderCache) Open(path string, o ...vfs.OpenOption) (vfs.File, error) {
	f, err := d.FS.Open(path, o...)
	if err != nil || !strings.HasSuffix(path, ".seg") {
		return f, err
	}
	return cachedSegment{f, d}, nil
}

func (f cachedSegment) Uncache() { f.disk.evicted = true }

func (f cachedSegment) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(p, offset)
	if f.disk.evicted {
		copy(p, bytes.ReplaceAll(p, []byte("sound"), []byte("wrong")))
	}
	return n, err
}

func TestRotIsFoundUnderThePageCache(t *testing.T) {
	slot, id := volume.Slot{Volume: 1}, stripe.ID{1}
	for name, look := range map[string]func(context.Context, *node){
		"by the scrub": func(ctx context.Context, n *node) { n.scrub(ctx) },
		"by check --read": func(ctx context.Context, n *node) {
			_, _ = n.lookFor(ctx, slot, id, &protocol.HaveRequest{Depth: protocol.OnDisk})
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			disk, c := queue.New(0), &topology.Cluster{ScrubRate: 1e6}
			s, err := store.Open("/disk", store.Options{Cluster: "test", Node: "node", Capacity: 1 << 30, FS: &rotUnderCache{FS: vfs.NewMem()}, Queue: disk})
			if err != nil {
				t.Fatal(err)
			}
			defer s.Close()
			data := bytes.Repeat([]byte("sound"), 1000)
			m := stripe.Manifest{ID: id, PartSize: len(data), Digests: []stripe.Digest{stripe.DigestOf(data)}}
			if err := s.Install(t.Context(), store.Fragment{Slot: slot, Stripe: id, PartSize: len(data), Manifest: m.Marshal(), Data: data}); err != nil {
				t.Fatal(err)
			}
			if err := s.Read(data, slot, id, len(data), []store.Span{{Length: len(data)}}); err != nil {
				t.Fatalf("a client's read does not use the cache: %v", err)
			}
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			look(ctx, &node{
				Config: Config{Cluster: func() *topology.Cluster { return c }, Log: slog.New(slog.DiscardHandler)},
				store:  s, disk: disk,
			})
			if len(s.Slots()) > 0 {
				t.Errorf("the rot was not found %s", name)
			}
		})
	}
}
