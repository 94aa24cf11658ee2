package network

import (
	"context"
	"net"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

const backlog = 4096

// Host is one run of one process. It is a topology.Network.
type Host struct {
	n        *Network
	site     topology.SiteID
	isClient bool

	conns        map[*conn]bool
	withheld     map[*pipe]bool // that have missed their turn in a pause. Their connections may have been closed since
	paused, dead bool
	starved      atomic.Bool     // and so paused
	barred       map[string]bool // addresses that it cannot reach
	silently     bool
}

// Host adds a process to a site.
func (n *Network) Host(site topology.SiteID) *Host {
	return &Host{n: n, site: site, conns: map[*conn]bool{}, withheld: map[*pipe]bool{}}
}

// Client adds a host that speaks plain HTTP/1, whose connections therefore can have back-pressure.
func (n *Network) Client() *Host {
	h := n.Host(0)
	h.isClient = true
	return h
}

// Kill closes the host's ports and connections, as the kernel does for a process that has died. Nothing that the
// process still does reaches anyone.
func (h *Host) Kill() {
	h.n.mu.Lock()
	defer h.n.mu.Unlock()
	h.dead, h.paused = true, false
	for _, l := range h.n.listeners {
		if l.host == h {
			l.close()
		}
	}
	for c := range h.conns {
		c.close()
	}
	h.release()
}

// release lets out what a pause has withheld, if that is over.
func (h *Host) release() {
	if h.paused {
		return
	}
	for p := range h.withheld {
		h.n.offer(p)
	}
	clear(h.withheld)
}

// SetPaused makes the host send and receive nothing, although its ports and connections stay open.
func (h *Host) SetPaused(paused bool) {
	h.n.mu.Lock()
	defer h.n.mu.Unlock()
	h.paused = paused && !h.dead
	for c := range h.conns {
		c.in.readable.ring()
	}
	h.release()
}

// Starve pauses the host for a while. Those who write to it meanwhile block, once its sockets are full.
func (h *Host) Starve(d time.Duration) {
	h.starved.Store(true)
	h.SetPaused(true)
	time.Sleep(d)
	h.starved.Store(false)
	h.SetPaused(false)
}

// Bar ends the host's connections to some addresses, and fails new ones: at once, or with no answer. It replaces the last call.
func (h *Host) Bar(addrs map[string]bool, silently bool) {
	h.n.mu.Lock()
	defer h.n.mu.Unlock()
	h.barred, h.silently = addrs, silently
	for c := range h.conns {
		if !c.accepted && addrs[c.addr] {
			c.close()
		}
	}
}

// Answers says whether the host is neither dead nor paused.
func (h *Host) Answers() bool {
	h.n.mu.Lock()
	defer h.n.mu.Unlock()
	return !h.dead && !h.paused
}

// Dial connects from a site to an address. Over a cut link it waits.
func (h *Host) Dial(ctx context.Context, from topology.SiteID, addr string) (net.Conn, error) {
	n := h.n
	for {
		n.mu.Lock()
		to := from
		if l := n.listeners[addr]; l != nil {
			to = l.host.site
		}
		joined, mended := n.joined(from, to) && !(h.barred[addr] && h.silently), n.mended
		n.mu.Unlock()
		if joined {
			if err := pace.Sleep(ctx, 2*n.Delay(from, to)); err != nil {
				return nil, &net.OpError{Op: "dial", Net: "tcp", Err: err}
			}
			return h.connect(from, addr)
		}
		select {
		case <-mended:
		case <-ctx.Done():
			return nil, &net.OpError{Op: "dial", Net: "tcp", Err: ctx.Err()}
		}
	}
}

func (h *Host) connect(from topology.SiteID, addr string) (net.Conn, error) {
	n := h.n
	n.mu.Lock()
	defer n.mu.Unlock()
	l := n.listeners[addr]
	if l == nil || l.closed || len(l.pending) == backlog || h.dead || h.barred[addr] {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Addr: address(addr), Err: syscall.ECONNREFUSED}
	}
	caller, callee := &conn{host: h, addr: addr}, &conn{host: l.host, addr: addr, accepted: true}
	newPipe(caller, callee, n.links[from][l.host.site], h.isClient)
	newPipe(callee, caller, n.links[l.host.site][from], h.isClient)
	h.conns[caller], l.host.conns[callee] = true, true
	l.pending <- callee
	return caller, nil
}

// Listen opens a port.
func (h *Host) Listen(addr string) (net.Listener, error) {
	h.n.mu.Lock()
	defer h.n.mu.Unlock()
	if h.dead {
		return nil, net.ErrClosed
	}
	if l := h.n.listeners[addr]; l != nil && !l.closed {
		return nil, &net.OpError{Op: "listen", Net: "tcp", Addr: address(addr), Err: syscall.EADDRINUSE}
	}
	l := &listener{host: h, addr: address(addr), pending: make(chan *conn, backlog)}
	h.n.listeners[addr] = l
	return l, nil
}

// listener stays on record when it is closed, so that a refusal comes from the right site.
type listener struct {
	host    *Host
	addr    address
	pending chan *conn
	closed  bool
}

func (l *listener) Accept() (net.Conn, error) {
	if c, open := <-l.pending; open {
		return c, nil
	}
	return nil, net.ErrClosed
}

func (l *listener) Close() error {
	l.host.n.mu.Lock()
	defer l.host.n.mu.Unlock()
	l.close()
	return nil
}

func (l *listener) close() {
	if !l.closed {
		l.closed = true
		close(l.pending)
		for c := range l.pending {
			c.close()
		}
	}
}

func (l *listener) Addr() net.Addr { return l.addr }

type address string

func (address) Network() string  { return "tcp" }
func (a address) String() string { return string(a) }

// Listening says whether a port is open.
func (n *Network) Listening(addr string) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	l := n.listeners[addr]
	return l != nil && !l.closed
}
