package node

import (
	"bytes"
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/node/store"
	"github.com/regrow-archive/regrow/internal/rpc/pki"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
	"github.com/regrow-archive/regrow/internal/testbed/sim/network"
)

// The installs take 14 seconds each, and together more memory than a server has for questions.
func TestAWriteDoesNotQueueBehindInstalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		must := func(err error) {
			if t.Helper(); err != nil {
				t.Fatal(err)
			}
		}
		self := &topology.Process{Name: "node", Role: topology.Node, ID: 1, Addr: "node:1", Capacity: 1 << 30, DiskRate: 1 << 20}
		site := &topology.Site{Nodes: []*topology.Process{self}, Gateways: []*topology.Process{{Name: "gateway", Role: topology.Gateway}}}
		healer := &topology.Process{Name: "healer", Role: topology.Healer, Addr: "healer:1"}
		site.Healers = []*topology.Process{healer}
		c := (&topology.Cluster{Name: "test", Sites: []*topology.Site{site}, Links: [][]topology.Link{{{}}}}).Index()
		host, cluster, file := network.New(c.Links, 0).Host(0), func() *topology.Cluster { return c }, filepath.Join(t.TempDir(), "cluster.yaml")
		c.Network = host
		_, err := pki.Init(pki.Beside(file), c, false)
		must(err)
		asNode, err := pki.Load(pki.Beside(file), "node")
		must(err)
		asGateway, err := pki.Load(pki.Beside(file), "gateway")
		must(err)
		asHealer, err := pki.Load(pki.Beside(file), "healer")
		must(err)
		l, err := host.Listen(self.Addr)
		must(err)
		desk, err := host.Listen(healer.Addr)
		must(err)

		var running sync.WaitGroup
		ctx, cancel := context.WithCancel(t.Context())
		defer func() { cancel(); host.Kill(); running.Wait(); time.Sleep(time.Hour) }()
		running.Go(func() {
			_ = Run(ctx, l, Config{Cluster: cluster, Self: self, Identity: asNode, Dir: "/disk", FS: vfs.NewMem(), Log: slog.New(slog.DiscardHandler)})
		})
		fragment := func(size int) ([]byte, wire.Payload) {
			data := make([]byte, size)
			m := stripe.Manifest{ID: stripe.ID{1}, PartSize: size, Digests: []stripe.Digest{stripe.DigestOf(data)}}
			return m.Marshal(), wire.Payload{Chunks: [][]byte{data}}
		}
		manifest, run := fragment(14 << 20)
		orders := wire.NewServer(cluster, 0)
		protocol.Redeem.Handle(orders, func(_ context.Context, t *protocol.Capability) (*protocol.Order, error) {
			slot := volume.Slot{Volume: volume.ID(len(t.Secret))}
			return &protocol.Order{Node: self.ID, Slot: slot, Stripes: []stripe.Entry{{ID: stripe.ID{1}, Length: uint32(run.Len())}}}, nil
		})
		running.Go(func() { _ = orders.Serve(ctx, desk, asHealer, slog.New(slog.DiscardHandler)) })
		for v := range volume.ID(5) {
			running.Go(func() {
				q := &protocol.InstallRequest{Payload: run, Slot: volume.Slot{Volume: 2 + v}, Parts: 1, Manifests: [][]byte{manifest}}
				q.Capability = protocol.Capability{Healer: healer.Name, Secret: strings.Repeat("x", int(q.Slot.Volume))}
				if _, err := protocol.Install.Call(ctx, wire.NewClient(cluster, 0, asNode), wire.Bulk, self, q); err != nil && ctx.Err() == nil {
					t.Error(err)
				}
			})
		}
		time.Sleep(time.Second)

		q, start := &protocol.WriteRequest{Slot: volume.Slot{Volume: 1}, Epoch: 1}, time.Now()
		q.Manifest, q.Payload = fragment(64 << 10)
		written, err := protocol.Store.Call(ctx, wire.NewClient(cluster, 0, asGateway), wire.Bulk, self, q)
		must(err)
		if took := time.Since(start); written.Outcome != protocol.Durable || took > time.Second {
			t.Errorf("the outcome is %v after %v", written.Outcome, took)
		}
	})
}

// A healer would take such a list for complete, and the store may drop a fragment between two polls.
func TestAListOfADamagedSlotHasNoBoot(t *testing.T) {
	dir, slot := t.TempDir(), volume.Slot{Volume: 1}
	s, err := store.Open(dir, store.Options{Cluster: "test", Node: "node", Capacity: 64 << 20})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	data := bytes.Repeat([]byte("sound"), 100)
	if err := s.Install(t.Context(), store.Fragment{Slot: slot, Stripe: stripe.ID{1}, PartSize: len(data), Manifest: []byte{1}, Data: data}); err != nil {
		t.Fatal(err)
	}
	n := &node{boot: 1, store: s}
	want := func(stripes int, boot protocol.Boot) {
		t.Helper()
		if l, err := n.list(t.Context(), &protocol.ListRequest{Slot: slot}); err != nil || len(l.Entries) != stripes || l.Boot != boot {
			t.Fatalf("the list is %+v: %v", l, err)
		}
	}
	want(1, 1)
	segments, _ := filepath.Glob(filepath.Join(dir, "*.seg"))
	was, _ := os.ReadFile(segments[0])
	if err := os.WriteFile(segments[0], bytes.ReplaceAll(was, []byte("sound"), []byte("wrong")), 0o600); err != nil {
		t.Fatal(err)
	}
	if s.Read(data, slot, stripe.ID{1}, len(data), []store.Span{{Length: len(data)}}) == nil {
		t.Fatal("the rot is not found")
	}
	want(0, 0)
}
