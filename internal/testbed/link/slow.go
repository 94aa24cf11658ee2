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
	slowWindow   = 64 << 20 // lets a connection carry 128 MB/s while slowed by 500 ms
	tlsHandshake = 0x16     // the first byte that a TLS client sends
)

// Slowable wraps a listener so that SetDelay and SetRate on its address take effect, also on connections that are open.
// Every byte then arrives that much later, so a request is delayed once however many packets it has.
func (b *Board) Slowable(l net.Listener) net.Listener {
	return slowListener{l, &slowPort{delay: b.delay(l.Addr().String()), rate: b.rate(l.Addr().String())}}
}

type slowListener struct {
	net.Listener
	port *slowPort
}

// slowPort is what all of a listener's connections share.
type slowPort struct {
	delay, rate *atomic.Int64
	in, out     shaper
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

// slowConn costs an atomic load for each read until it first meets a delay. From then on it reads through a line.
type slowConn struct {
	net.Conn
	*slowPort

	// A TLS greeting is let through, or the first request on a connection would wait twice.
	started, isTLS bool
	answered       atomic.Bool

	mu       sync.Mutex
	delayed  net.Conn // the line's far end, once there is one; only Read sets it
	deadline time.Time
	closed   bool
}

func (c *slowConn) Read(b []byte) (int, error) {
	n, err := c.readDelayed(b)
	c.carry(&c.in, n)
	return n, err
}

func (c *slowConn) readDelayed(b []byte) (int, error) {
	if c.delayed == nil {
		n, err := c.Conn.Read(b)
		if n > 0 && !c.started {
			c.started, c.isTLS = true, b[0] == tlsHandshake
		}
		if n == 0 || c.delay.Load() == 0 || c.isTLS && !c.answered.Load() {
			return n, err
		}
		c.divert(bytes.Clone(b[:n]))
	}
	return c.delayed.Read(b)
}

func (c *slowConn) divert(first []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	near, far := net.Pipe()
	c.delayed = far
	far.SetReadDeadline(c.deadline)
	c.Conn.SetReadDeadline(time.Time{})
	if c.closed {
		far.Close()
	}
	l := line{window: slowWindow, quantum: slabSize}
	l.admit = func(int) time.Time { return time.Now().Add(time.Duration(c.delay.Load())) }
	go func() {
		l.copy(near, io.MultiReader(bytes.NewReader(first), c.Conn))
		near.Close()
	}()
}

func (c *slowConn) Write(b []byte) (int, error) {
	c.answered.Store(true)
	c.carry(&c.out, len(b))
	return c.Conn.Write(b)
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
	c.deadline = t
	if c.delayed != nil {
		c.delayed.SetReadDeadline(t) // fails only once the stream has ended, which the next read reports
		return nil
	}
	return c.Conn.SetReadDeadline(t)
}

// CloseWrite lets net/http get an error response to a client that is still sending.
func (c *slowConn) CloseWrite() error { return c.Conn.(*net.TCPConn).CloseWrite() }

// SyscallConn lets a gateway see that its client has closed.
func (c *slowConn) SyscallConn() (syscall.RawConn, error) { return c.Conn.(*net.TCPConn).SyscallConn() }

func (c *slowConn) Close() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.closed = true
	if c.delayed != nil {
		c.delayed.Close()
	}
	return c.Conn.Close()
}
