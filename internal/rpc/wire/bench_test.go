package wire_test

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/rpc/pki"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
)

type piece struct {
	wire.Payload `cbor:"-"`
}

// BenchmarkFetch reports the processor time of both ends, with one caller for each processor.
func BenchmarkFetch(b *testing.B) {
	check := func(err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	l, err := net.Listen("tcp", "127.0.0.1:0")
	check(err)
	node := &topology.Process{Name: "node", Role: topology.Node, Addr: l.Addr().String()}
	c := (&topology.Cluster{Name: "test", Sites: []*topology.Site{{Nodes: []*topology.Process{node}}}}).Index()
	cluster, file := func() *topology.Cluster { return c }, filepath.Join(b.TempDir(), "cluster.yaml")
	_, err = pki.Init(pki.Beside(file), c, false)
	check(err)
	id, err := pki.Load(pki.Beside(file), node.Name)
	check(err)

	fetch := wire.Endpoint[int, piece]{Name: "fetch", Callers: []topology.Role{topology.Node}}
	server, client, data := wire.NewServer(cluster, 0), wire.NewClient(cluster, 0, id), make([]byte, 2<<20)
	defer client.Close()
	var bare atomic.Bool
	fetch.Handle(server, func(_ context.Context, size *int) (*piece, error) {
		return &piece{wire.Payload{Chunks: [][]byte{data[:*size]}, Bare: bare.Load()}}, nil
	})
	go server.Serve(b.Context(), l, id, slog.New(slog.DiscardHandler))

	for i, size := range []int{1 << 10, 64 << 10, len(data), 64 << 10, len(data)} {
		bare.Store(i >= 3)
		b.Run(fmt.Sprint(size>>10, "KiB,bare=", bare.Load()), func(b *testing.B) {
			b.SetBytes(int64(size))
			before := processorTime()
			b.RunParallel(func(pb *testing.PB) {
				for pb.Next() {
					answer, err := fetch.Call(b.Context(), client, wire.Bulk, node, &size)
					if err != nil || answer.Len() != size {
						b.Error("a wrong answer: ", err)
						return
					}
					answer.Release()
				}
			})
			b.ReportMetric(float64((processorTime()-before).Microseconds())/float64(b.N), "cpu-µs/op")
		})
	}
}

func processorTime() time.Duration {
	var u syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &u) // fails only for a bad argument
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}
