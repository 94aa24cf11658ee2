// Package link stands in for the network between a lab's sites, in user space.
//
// Each site reaches the others through an HTTP CONNECT proxy of its own, so the port that a connection
// arrives on names the sending site, and its target names the receiving one. In each direction between
// two sites the link counts every byte of the stream (TLS included, TCP and IP headers not), keeps to the
// cluster file's rate, and adds half the round-trip time. Opening a connection costs one round trip.
//
// A cut is silent: bytes, new connections and even closes are held back until the link is mended.
// Connections inside a site are passed on as they are. The proxy connects to nothing but the cluster's
// own mutual-TLS ports.
//
// Slow processes are made here too, by a listener that each lab process wraps round its ports, and a wrapper of what it dials.
package link

import (
	"bufio"
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"sync"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/rpc/route"
)

const (
	requestTimeout = 10 * time.Second
	maxRequest     = 4 << 10
	cutPoll        = 10 * time.Millisecond
	cutDialTimeout = 2 * time.Minute // about when a kernel gives up on a black hole
	minWindow      = 512 << 10
	maxWindow      = 16 << 20
)

// Proxy is all the links of one lab.
type Proxy struct {
	Cluster func() *topology.Cluster
	Board   *Board
	RTT     time.Duration
	Log     *slog.Logger

	shapers [topology.MaxSiteIDs][topology.MaxSiteIDs]shaper
}

// Serve carries the connections that one site opens, until ctx ends. It returns once they are all closed.
func (p *Proxy) Serve(ctx context.Context, from topology.SiteID, l net.Listener) {
	defer context.AfterFunc(ctx, func() { l.Close() })()
	var open sync.WaitGroup
	defer open.Wait()
	for {
		conn, err := l.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			p.Log.Warn("cannot accept a connection", "err", err)
			time.Sleep(100 * time.Millisecond)
			continue
		}
		open.Go(func() { p.tunnel(ctx, from, conn.(*net.TCPConn)) })
	}
}

func (p *Proxy) tunnel(ctx context.Context, from topology.SiteID, client *net.TCPConn) {
	defer client.Close()
	defer context.AfterFunc(ctx, func() { client.Close() })()
	client.SetReadDeadline(time.Now().Add(requestTimeout))
	head := bufio.NewReader(io.LimitReader(client, maxRequest))
	request, err := http.ReadRequest(head)
	if err != nil {
		return
	}
	target := p.listenerAt(request.Host)
	if request.Method != http.MethodConnect || target == nil || head.Buffered() > 0 {
		io.WriteString(client, "HTTP/1.1 403 Forbidden\r\n\r\n")
		return
	}
	to := target.Site
	if !p.awaitPath(client, from, to) {
		return
	}
	if from != to {
		time.Sleep(p.RTT)
	}
	conn, err := net.DialTimeout("tcp", route.Local(request.Host), requestTimeout)
	if err != nil {
		io.WriteString(client, "HTTP/1.1 502 Connection refused\r\n\r\n")
		return
	}
	server := conn.(*net.TCPConn)
	defer server.Close()
	defer context.AfterFunc(ctx, func() { server.Close() })()
	client.SetReadDeadline(time.Time{})
	if _, err := io.WriteString(client, "HTTP/1.1 200 OK\r\n\r\n"); err != nil {
		return
	}

	isMeta := target.Role == topology.Meta || target.Role == topology.Ledger
	out := &stream{proxy: p, ctx: ctx, from: from, to: to, isMeta: isMeta, src: client, dst: server}
	back := &stream{proxy: p, ctx: ctx, from: to, to: from, isMeta: isMeta, src: server, dst: client}
	var both sync.WaitGroup
	both.Go(out.carry)
	back.carry()
	both.Wait()
}

// listenerAt finds the process that has a mutual-TLS port at addr.
func (p *Proxy) listenerAt(addr string) *topology.Process {
	for _, q := range p.Cluster().Processes() {
		if addr != "" && (addr == q.Addr || addr == q.PeerAddr || addr == q.CatalogAddr) {
			return q
		}
	}
	return nil
}

// awaitPath waits until both directions are open. It reports false if the client gave up first.
func (p *Proxy) awaitPath(client net.Conn, from, to topology.SiteID) bool {
	for start := time.Now(); p.Board.IsCut(from, to) || p.Board.IsCut(to, from); {
		client.SetReadDeadline(time.Now().Add(cutPoll))
		_, err := client.Read(make([]byte, 1))
		if !errors.Is(err, os.ErrDeadlineExceeded) || time.Since(start) > cutDialTimeout {
			return false
		}
	}
	return true
}

// stream is one direction of one connection.
type stream struct {
	proxy    *Proxy
	ctx      context.Context
	from, to topology.SiteID
	src, dst *net.TCPConn
	isMeta   bool
}

// carry runs until this direction ends. It only half-closes, so that an answer on its way back still arrives.
func (s *stream) carry() {
	// Twice what a round trip holds, as TCP would allow. More would count bytes that a cancelled reader never wanted.
	window := maxWindow
	if rate := s.rate(); rate > 0 || s.proxy.RTT == 0 {
		window = int(min(minWindow+2*float64(rate)*(s.proxy.RTT/2+lookahead).Seconds(), maxWindow))
	}
	line{window: window, quantum: quantum(s.rate()), admit: s.admit}.copy(s, s.src)
	s.awaitLink()
	s.dst.CloseWrite()
}

func (s *stream) rate() int64 { return s.proxy.Cluster().Links[s.from][s.to].Rate }

// admit puts n bytes on the wire, and says when they reach the other end.
func (s *stream) admit(n int) time.Time {
	s.awaitLink()
	if s.from == s.to {
		return time.Now()
	}
	leaves := s.proxy.shapers[s.from][s.to].book(time.Now(), n, s.rate())
	time.Sleep(time.Until(leaves) - lookahead)
	s.proxy.Board.count(s.from, s.to, n, s.isMeta)
	return leaves.Add(s.proxy.RTT / 2)
}

// Write hands bytes that are due to the receiver. A cut also stops those that were already on their way.
func (s *stream) Write(b []byte) (int, error) {
	s.awaitLink()
	if s.ctx.Err() != nil {
		return 0, s.ctx.Err()
	}
	return s.dst.Write(b)
}

func (s *stream) awaitLink() {
	for s.proxy.Board.IsCut(s.from, s.to) && s.ctx.Err() == nil {
		time.Sleep(cutPoll)
	}
}
