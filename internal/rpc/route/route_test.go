package route

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

func TestLocal(t *testing.T) {
	for addr, want := range map[string]string{
		"10.1.0.1:7400":                      "10.1.0.1:7400",
		"example.org:1":                      "example.org:1",
		"map-1.lab.invalid:2379":             "127.0.0.1:2379",
		LabHost("map-1", "127.9.8.7") + ":5": "127.9.8.7:5",
		LabHost("map-1", "8.8.8.8") + ":5":   "127.0.0.1:5",
	} {
		if got := Local(addr); got != want {
			t.Errorf("Local(%q) = %q, want %q", addr, got, want)
		}
	}
}

// dialThrough dials another site through a proxy that gives this reply, and then keeps quiet.
func dialThrough(t *testing.T, ctx context.Context, reply string) (net.Conn, error) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { l.Close() })
	go func() {
		conn, err := l.Accept()
		if err != nil {
			return
		}
		defer conn.Close()
		if r, err := http.ReadRequest(bufio.NewReader(conn)); err == nil && r.Method == "CONNECT" && r.Host == "far:1" {
			io.WriteString(conn, reply)
			io.Copy(io.Discard, conn)
		}
	}()
	c := &topology.Cluster{Sites: []*topology.Site{{Proxy: l.Addr().String()}}}
	return Dial(ctx, c, 0, &topology.Process{Site: 1, Addr: "far:1"})
}

func TestDialKeepsWhatFollowsTheReply(t *testing.T) {
	conn, err := dialThrough(t, t.Context(), "HTTP/1.0 200 Fine\r\nVia: x\r\n\r\nhello")
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	got := make([]byte, 5)
	if io.ReadFull(conn, got); string(got) != "hello" {
		t.Errorf("read %q", got)
	}
}

func TestDialFails(t *testing.T) {
	for reply, want := range map[string]string{"HTTP/1.1 403 No\r\n\r\n": "403 No", strings.Repeat("x", 9000): "too long"} {
		if _, err := dialThrough(t, t.Context(), reply); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if _, err := dialThrough(t, ctx, ""); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("a silent proxy gave %v", err)
	}
}
