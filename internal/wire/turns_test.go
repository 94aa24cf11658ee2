package wire

import (
	"context"
	"net"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/pki"
	"github.com/regrow-archive/regrow/internal/topology"
)

func TestABurstOfCallsToALateNodeDialsLittle(t *testing.T) {
	l, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	node := &topology.Process{Name: "node", Role: topology.Node, Addr: l.Addr().String()}
	cluster := (&topology.Cluster{Name: "test", Sites: []*topology.Site{{Nodes: []*topology.Process{node}}}}).Index()
	file := filepath.Join(t.TempDir(), "cluster.yaml")
	if _, err := pki.Init(file, cluster, false); err != nil {
		t.Fatal(err)
	}
	id, err := pki.Load(file, "admin")
	if err != nil {
		t.Fatal(err)
	}
	client := NewClient(func() *topology.Cluster { return cluster }, 0, id)
	defer client.Close()

	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	var calls sync.WaitGroup
	for range 100 {
		calls.Go(func() { Endpoint[Empty, Empty]{Name: "ping"}.Call(ctx, client, Bulk, node, new(Empty)) })
	}
	calls.Wait()

	// Ending the handshakes passes their turns on, but by now nobody wants one.
	dialled := 0
	for ; l.SetDeadline(time.Now().Add(time.Second)) == nil; dialled++ {
		conn, err := l.Accept()
		if err != nil {
			break
		}
		conn.Close()
	}
	if dialled == 0 || dialled > dialsAtOnce {
		t.Fatalf("100 calls dialled %d times", dialled)
	}
}
