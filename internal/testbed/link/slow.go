package link

import (
	"bytes"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	slowWindow   = 32 << 20 // lets a connection carry 128 MB/s while slowed by 500 ms
	tlsHandshake = 0x16     // the first byte that a TLS client sends
	lingerLimit  = time.Minute
)

// Slowable wraps a listener so that SetDelay and SetRate on its address take effect, also on connections that are open.
// Every byte then takes half the delay longer in each direction, so a request is delayed once however many packets it has.
func (b *Board) Slowable(l net.Listener) net.Listener {
	delay := b.delay(l.Addr().String())
	half := func() time.Duration { return time.Duration(delay.Load() / 2) }
	return slowListener{l, &slowPort{inDelay: half, outDelay: half, rate: b.rate(l.Addr().String())}}
}

// SlowablePeers is Slowable for an etcd member's peer port. Raft's messages leave by that port, but arrive on connections that
// etcd dials by itself, which nothing can wrap. So what leaves takes the whole delay, and each round trip is right.
func (b *Board) SlowablePeers(l net.Listener) net.Listener {
	delay := b.delay(l.Addr().String())
	none, whole := func() time.Duration { return 0 }, func() time.Duration { return time.Duration(delay.Load()) }
	return slowListener{l, &slowPort{inDelay: none, outDelay: whole, rate: b.rate(l.Addr().String())}}
}

// Dialed wraps a TLS connection that the process at one address has opened to another, so that SetDelay on the first takes effect.
// It adds only what the far port does not, so a call inside a slow site is as late as one from outside.
func (b *Board) Dialed(conn net.Conn, from, to string) net.Conn {
	own, far := b.delay(from), b.delay(to)
	half := func() time.Duration { return time.Duration(max(0, own.Load()-far.Load()) / 2) }
	c := &slowConn{Conn: conn, slowPort: &slowPort{inDelay: half, outDelay: half, rate: new(atomic.Int64)}, started: true}
	c.greeting.Store(2)
	return c
}

type slowListener struct {
	net.Listener
	port *slowPort
}

// slowPort is what all of a listener's connections share.
type slowPort struct {
	inDelay, outDelay func() time.Duration
	rate              *atomic.Int64
	in, out           shaper
}

// carry waits until n bytes have passed in one direction.
func (p *slowPort) carry(way *shaper, n int) {
	if rate := p.rate.Load(); rate > 0 {
		time.Sleep(time.Until(way.book(time.Now(), n, rate)))
	}
}

func (l slowListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &slowConn{Conn: conn, slowPort: l.port}, nil
}

// slowConn costs a few atomic loads for each call until it first meets a delay. From then on that direction goes through a line.
type slowConn struct {
	net.Conn
	*slowPort

	// A TLS greeting is let through, or the first request on a connection would wait twice.
	started  bool         // only Read has it
	greeting atomic.Int32 // the writes until that is over

	mu                          sync.Mutex
	incoming, outgoing          net.Conn // the lines' near ends, once there are any; only Read sets the first
	readDeadline, writeDeadline time.Time
	closed                      bool
	sent                        chan struct{} // is closed when the outgoing line has ended
}

func delayLine(delay func() time.Duration) line {
	return line{window: slowWindow, quantum: slabSize, admit: func(int) time.Time { return time.Now().Add(delay()) }}
}

func (c *slowConn) Read(b []byte) (int, error) {
	n, err := c.readDelayed(b)
	c.carry(&c.in, n)
	return n, err
}

func (c *slowConn) readDelayed(b []byte) (int, error) {
	if c.incoming == nil {
		n, err := c.Conn.Read(b)
		if n > 0 && !c.started {
			if c.started = true; b[0] == tlsHandshake {
				c.greeting.Store(1)
			}
		}
		if n == 0 || c.inDelay() == 0 || c.greeting.Load() > 0 {
			return n, err
		}
		c.divertReads(bytes.Clone(b[:n]))
	}
	return c.incoming.Read(b)
}

func (c *slowConn) divertReads(first []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	near, far := net.Pipe()
	c.incoming = near
	near.SetReadDeadline(c.readDeadline)
	c.Conn.SetReadDeadline(time.Time{})
	if c.closed {
		near.Close()
	}
	go func() {
		delayLine(c.inDelay).copy(far, io.MultiReader(bytes.NewReader(first), c.Conn))
		far.Close()
	}()
}

func (c *slowConn) Write(b []byte) (int, error) {
	c.carry(&c.out, len(b))
	if c.greeting.Load() > 0 {
		c.greeting.Add(-1)
		return c.Conn.Write(b)
	}
	return c.writer().Write(b)
}

func (c *slowConn) writer() net.Conn {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.outgoing == nil && (c.outDelay() == 0 || c.closed) {
		return c.Conn
	} else if c.outgoing == nil {
		near, far := net.Pipe()
		c.outgoing, c.sent = near, make(chan struct{})
		near.SetWriteDeadline(c.writeDeadline)
		c.Conn.SetWriteDeadline(time.Time{})
		go func() {
			delayLine(c.outDelay).copy(c.Conn, far)
			far.Close()
			if socket, ok := c.Conn.(*net.TCPConn); ok {
				socket.CloseWrite()
			}
			close(c.sent)
		}()
	}
	return c.outgoing
}

func (c *slowConn) SetDeadline(t time.Time) error {
	if err := c.SetWriteDeadline(t); err != nil {
		return err
	}
	return c.SetReadDeadline(t)
}

func (c *slowConn) SetReadDeadline(t time.Time) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.readDeadline = t
	if c.incoming != nil {
		c.incoming.SetReadDeadline(t) // fails only once the stream has ended, which the next read reports
		return nil
	}
	return c.Conn.SetReadDeadline(t)
}

func (c *slowConn) SetWriteDeadline(t time.Time) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.writeDeadline = t
	if c.outgoing != nil {
		c.outgoing.SetWriteDeadline(t) // likewise
		return nil
	}
	return c.Conn.SetWriteDeadline(t)
}

// CloseWrite lets net/http get an error response to a client that is still sending.
func (c *slowConn) CloseWrite() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.outgoing != nil {
		return c.outgoing.Close()
	}
	return c.Conn.(*net.TCPConn).CloseWrite()
}

// SyscallConn lets a gateway see that its client has closed.
func (c *slowConn) SyscallConn() (syscall.RawConn, error) { return c.Conn.(*net.TCPConn).SyscallConn() }

// Close returns at once, as a socket's does, and what is on its way still arrives.
func (c *slowConn) Close() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.closed = true
	if c.incoming != nil {
		c.incoming.Close()
	}
	if c.outgoing == nil {
		return c.Conn.Close()
	}
	c.outgoing.Close()
	if socket, ok := c.Conn.(*net.TCPConn); ok {
		socket.CloseRead() // which ends a read that waits
	}
	c.Conn.SetWriteDeadline(time.Now().Add(c.outDelay() + lingerLimit))
	go func() {
		<-c.sent
		c.Conn.Close()
	}()
	return nil
}
