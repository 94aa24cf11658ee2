package link

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/rpc/route"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// rig is a proxy for site 0, and one port in site 1.
type rig struct {
	*Proxy
	boardFile string
	target    *topology.Process
	port      net.Listener
}

func newRig(t testing.TB, role topology.Role, rate int64, rtt time.Duration) *rig {
	proxy := must(net.Listen("tcp", "127.0.0.1:0"))
	r := &rig{boardFile: filepath.Join(t.TempDir(), "board"), port: must(net.Listen("tcp", "127.0.0.1:0"))}
	r.target = &topology.Process{Role: role, Site: 1, Addr: r.port.Addr().String()}
	c := &topology.Cluster{
		Sites: []*topology.Site{{Proxy: proxy.Addr().String()}, {ID: 1, Gateways: []*topology.Process{r.target}}},
		Links: [][]topology.Link{{{}, {Rate: rate}}, {{Rate: rate}, {}}},
	}
	r.Proxy = &Proxy{Cluster: func() *topology.Cluster { return c }, Board: must(OpenBoard(r.boardFile)), RTT: rtt, Log: slog.Default()}
	var serving sync.WaitGroup
	serving.Go(func() { r.Serve(t.Context(), 0, proxy) })
	t.Cleanup(func() {
		serving.Wait()
		r.port.Close()
	})
	return r
}

func (r *rig) connect(t testing.TB) (client, server net.Conn) {
	client = must(route.Dial(t.Context(), r.Cluster(), 0, r.target))
	server = must(r.port.Accept())
	t.Cleanup(func() { client.Close(); server.Close() })
	return client, server
}

func pass(t testing.TB, from, to net.Conn, data []byte) {
	t.Helper()
	go from.Write(data)
	got := make([]byte, len(data))
	to.SetReadDeadline(time.Now().Add(time.Minute))
	if _, err := io.ReadFull(to, got); err != nil || !bytes.Equal(got, data) {
		t.Fatalf("the bytes did not arrive intact: %v", err)
	}
}

func expectSilence(t *testing.T, conn net.Conn) {
	t.Helper()
	conn.SetReadDeadline(time.Now().Add(200 * time.Millisecond))
	if n, err := conn.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("heard %d bytes, %v", n, err)
	}
	conn.SetReadDeadline(time.Now().Add(time.Minute))
}

func TestEveryByteIsCountedOnItsOwnLink(t *testing.T) {
	for role, metaShare := range map[topology.Role]int64{topology.Gateway: 0, topology.Meta: 1} {
		r := newRig(t, role, 0, time.Millisecond)
		client, server := r.connect(t)
		pass(t, client, server, randomBytes(20_000_001))
		pass(t, server, client, randomBytes(7))
		outside := must(OpenBoard(r.boardFile))
		out, meta := outside.Carried(0, 1)
		back, _ := outside.Carried(1, 0)
		if outside.Close(); out != 20_000_001 || back != 7 || meta != metaShare*out {
			t.Errorf("%s: counted %d out, %d of them etcd's, and %d back", role, out, meta, back)
		}
	}
}

func TestNothingIsFasterThanTheLink(t *testing.T) {
	const rtt = 60 * time.Millisecond
	r := newRig(t, topology.Gateway, 10e6, rtt)
	var client, server net.Conn
	for _, step := range []struct {
		what  string
		least time.Duration
		do    func()
	}{
		{"a dial", rtt, func() { client, server = r.connect(t) }},
		{"a byte", rtt / 2, func() { pass(t, client, server, []byte{1}) }},
		{"2 MB", rtt/2 + 200*time.Millisecond, func() { pass(t, server, client, make([]byte, 2e6)) }},
	} {
		start := time.Now()
		if step.do(); time.Since(start) < step.least {
			t.Errorf("%s took %v, under %v", step.what, time.Since(start), step.least)
		}
	}
}

func TestAnOpenConnectionIsSlowedFromOutside(t *testing.T) {
	const by = 100 * time.Millisecond
	r := newRig(t, topology.Node, 0, 0)
	r.port = r.Board.Slowable(r.port)
	client, server := r.connect(t)
	pass(t, client, server, []byte("before"))
	outside := must(OpenBoard(r.boardFile))
	outside.SetDelay(r.target.Addr, by)
	outside.Close()
	awaitEachWay(t, client, server, by/2, by/2)
}

// awaitEachWay demands the least time of each direction, and that a close loses nothing that is on its way.
func awaitEachWay(t *testing.T, client, server net.Conn, there, back time.Duration) {
	t.Helper()
	start := time.Now()
	if pass(t, client, server, []byte("there")); time.Since(start) < there {
		t.Errorf("the way there took %v", time.Since(start))
	}
	start = time.Now()
	server.Write([]byte("back"))
	server.Close()
	client.SetReadDeadline(start.Add(time.Minute))
	if got, err := io.ReadAll(client); string(got) != "back" || time.Since(start) < back {
		t.Errorf("the way back took %v, and gave %q: %v", time.Since(start), got, err)
	}
}

func TestWhatASlowProcessDialsAndWhatRaftSendsAreSlowedToo(t *testing.T) {
	const by, dialer = 100 * time.Millisecond, "127.0.0.1:1"
	r := newRig(t, topology.Meta, 0, 0)
	r.port = r.Board.SlowablePeers(r.port)
	r.Cluster().Dialed = func(conn net.Conn, to string) net.Conn { return r.Board.Dialed(conn, dialer, to) }
	for _, c := range []struct {
		slow        string
		there, back time.Duration
	}{{dialer, by / 2, by / 2}, {r.target.Addr, 0, by}} {
		client, server := r.connect(t)
		pass(t, client, server, []byte("hello"))
		pass(t, client, server, []byte("finished"))
		r.Board.SetDelay(c.slow, by)
		awaitEachWay(t, client, server, c.there, c.back)
		r.Board.EndFaults()
	}
}

func TestACutIsSilentAndLosesNothing(t *testing.T) {
	r := newRig(t, topology.Gateway, 0, 0)
	client, server := r.connect(t)
	r.Board.SetCut(0, 1, true)
	client.Write([]byte("held"))
	expectSilence(t, server)
	pass(t, server, client, []byte("the other way is open"))
	if counted, _ := r.Board.Carried(0, 1); counted != 0 {
		t.Errorf("counted %d bytes on a cut link", counted)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	if _, err := route.Dial(ctx, r.Cluster(), 0, r.target); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("a dial across the cut gave %v", err)
	}

	r.Board.Isolate(1)
	server.(*net.TCPConn).CloseWrite()
	expectSilence(t, client)
	r.Board.Rejoin(1)
	if rest, err := io.ReadAll(client); len(rest) > 0 || err != nil {
		t.Errorf("the close arrived as %q, %v", rest, err)
	}
	client.Close()
	if got, err := io.ReadAll(server); string(got) != "held" {
		t.Errorf("got %q, %v", got, err)
	}
}

func TestRejoiningOneSiteLeavesAnotherCut(t *testing.T) {
	b := newRig(t, topology.Gateway, 0, 0).Board
	b.Isolate(0)
	b.Isolate(1)
	if b.Rejoin(0); !b.IsCut(0, 1) || b.IsCut(0, 2) || b.IsCut(1, 1) {
		t.Error("wrong links are cut")
	}
}

func TestTheProxyReachesOnlyTheCluster(t *testing.T) {
	r := newRig(t, topology.Gateway, 0, 0)
	other := must(net.Listen("tcp", "127.0.0.1:0"))
	defer other.Close()
	_, err := route.Dial(t.Context(), r.Cluster(), 0, &topology.Process{Site: 1, Addr: other.Addr().String()})
	if err == nil || !strings.Contains(err.Error(), "403") {
		t.Errorf("got %v", err)
	}
}

// BenchmarkLink streams over one link, and meanwhile times small round trips on a connection of their own.
func BenchmarkLink(b *testing.B) {
	for _, c := range []struct {
		rate  int64
		rtt   time.Duration
		conns int
	}{
		{0, 0, 1}, {0, 0, 16}, {0, 30 * time.Millisecond, 1}, {0, 30 * time.Millisecond, 16},
		{125e6, 30 * time.Millisecond, 1}, {125e6, 30 * time.Millisecond, 64}, {12.5e6, 30 * time.Millisecond, 64},
	} {
		b.Run(fmt.Sprintf("cap=%gMB/rtt=%v/conns=%d", float64(c.rate)/1e6, c.rtt, c.conns), func(b *testing.B) {
			r := newRig(b, topology.Gateway, c.rate, c.rtt)
			ping, pong := r.connect(b)
			var senders []net.Conn
			for range c.conns {
				client, server := r.connect(b)
				senders = append(senders, client)
				go func() {
					for buffer, err := make([]byte, 256<<10), error(nil); err == nil; {
						_, err = server.Read(buffer)
					}
				}()
			}
			for _, conn := range senders {
				go func() {
					for buffer, err := make([]byte, 256<<10), error(nil); err == nil; {
						_, err = conn.Write(buffer)
					}
				}()
			}
			before, _ := r.Board.Carried(0, 1)
			var trips []time.Duration
			for b.Loop() {
				start := time.Now()
				pass(b, ping, pong, make([]byte, 200))
				pass(b, pong, ping, make([]byte, 200))
				trips = append(trips, time.Since(start))
			}
			after, _ := r.Board.Carried(0, 1)
			slices.Sort(trips)
			b.ReportMetric(float64(after-before)/1e6/b.Elapsed().Seconds(), "MB/s")
			b.ReportMetric(trips[len(trips)*99/100].Seconds()*1000, "p99-ms")
		})
	}
}
