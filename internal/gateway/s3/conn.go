package s3

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/valyala/fasthttp"
)

const (
	// A client must move stride bytes for each clientTimeout that we spend waiting for it, which is about 3 kB/s.
	// An idle timeout alone would let a byte now and then hold a write's buffers for ever.
	stride        = 64 << 10
	clientTimeout = 20 * time.Second
	writeTries    = 20

	// Linux opens a closed window once a sixteenth of the receive buffer is free, and lets that buffer grow to 32 MiB.
	stepsPerBuffer = 16
	longestStep    = 2 << 20

	// linger is how long we read and drop the rest of a refused upload. Most clients send the whole body before
	// they look for an answer, and closing on them would replace our error with "connection reset".
	linger = 10 * time.Second

	acceptPause = 50 * time.Millisecond
)

// pace is an upload's account of waiting and progress.
type pace struct {
	timeout time.Duration
	waited  time.Duration
	moved   int
}

// run calls move under the deadline that the account allows.
func (p *pace) run(setDeadline func(time.Time) error, move func([]byte) (int, error), b []byte) (int, error) {
	start := time.Now()
	if err := setDeadline(start.Add(p.timeout - p.waited)); err != nil {
		return 0, err
	}
	n, err := move(b)
	p.waited += time.Since(start)
	p.moved += n
	if p.moved >= stride {
		p.moved, p.waited = 0, 0
	}
	return n, err
}

// outflow is the account of a client that takes answers. Its TCP shows nothing of its reading until it has room for a
// whole step, so it may be ahead of the least pace by so much, and then seem to stand still.
type outflow struct {
	timeout time.Duration
	taken   int64
	ahead   time.Duration
}

// note says whether the client is less than a timeout behind.
func (o *outflow) note(bytes int, waited time.Duration) bool {
	perByte := o.timeout / stride
	o.taken += int64(bytes)
	step := min(o.taken/stepsPerBuffer, longestStep) // its buffer holds no more than it has taken
	o.ahead = min(max(o.ahead-waited+time.Duration(bytes)*perByte, -o.timeout), time.Duration(step)*perByte)
	return o.ahead > -o.timeout
}

// withAlarm runs wait, and alarm beside it if it takes too long. Both have ended when it returns.
func withAlarm(after time.Duration, alarm, wait func()) {
	defer setAlarm(after, alarm)()
	wait()
}

// setAlarm runs alarm after a time, unless stop comes first. That may be repeated, and waits for an alarm that has begun.
func setAlarm(after time.Duration, alarm func()) (stop func()) {
	rung := make(chan struct{})
	timer := time.AfterFunc(after, func() {
		defer close(rung)
		alarm()
	})
	return sync.OnceFunc(func() {
		if !timer.Stop() {
			<-rung
		}
	})
}

// listener hands out clientConns.
type listener struct {
	net.Listener
	ctx           context.Context
	timeout, idle time.Duration
	crowd         *crowd
}

// Accept waits out a shortage of descriptors or memory, at which fasthttp would stop serving.
func (l listener) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	for isShortage(err) {
		time.Sleep(acceptPause)
		c, err = l.Listener.Accept()
	}
	if err != nil {
		return nil, err
	}
	ctx, gone := context.WithCancelCause(l.ctx)
	conn := &clientConn{Conn: c, ctx: ctx, gone: gone, crowd: l.crowd, out: outflow{timeout: l.timeout}, unused: l.idle - l.timeout}
	if displaced := l.crowd.join(conn); displaced != nil {
		displaced.cut()
	}
	return conn, nil
}

func isShortage(err error) bool {
	errno, _ := errors.AsType[syscall.Errno](err)
	return errno == syscall.EMFILE || errno == syscall.ENFILE || errno == syscall.ENOBUFS || errno == syscall.ENOMEM
}

// clientConn gives up on a client that takes its answers too slowly. It lies under TLS, if there is any.
type clientConn struct {
	net.Conn
	ctx    context.Context // ends when the client has gone
	gone   context.CancelCauseFunc
	crowd  *crowd
	out    outflow
	unread atomic.Bool // the client may still be sending a body that we refused

	unused time.Duration // is added to deadlines until the first request begins

	watched *watchedConn
}

// SetReadDeadline lets a new connection lie idle as long as a used one. fasthttp gives it only the time for a request's headers,
// and clients keep spare connections for longer than that, so it would close them under their first requests.
func (c *clientConn) SetReadDeadline(t time.Time) error {
	if c.unused > 0 && !t.IsZero() {
		t = t.Add(c.unused)
	}
	return c.Conn.SetReadDeadline(t)
}

// noteState tells a connection where its requests begin, and begins the time for the first one's headers at their first byte.
func noteState(conn net.Conn, state fasthttp.ConnState) {
	if state != fasthttp.StateActive && state != fasthttp.StateIdle {
		return
	}
	headOf(conn).expecting = state == fasthttp.StateIdle
	c := underlying(conn)
	if state == fasthttp.StateIdle {
		c.crowd.rest(c)
	}
	if c.unused > 0 {
		c.unused = 0
		c.SetReadDeadline(time.Now().Add(c.out.timeout))
	}
}

// look says what has arrived on a connection.
func look(conn net.Conn) (readable, closed bool) {
	if c, ok := conn.(interface{ HungUp() bool }); ok { // a network without sockets
		return false, c.HungUp()
	}
	onSocket(conn, func(fd uintptr) { readable, closed = poll(fd) })
	return readable, closed
}

// limitUnsent makes writes wait while the kernel holds so many bytes that it cannot send yet.
func (c *clientConn) limitUnsent(bytes int) {
	onSocket(c.Conn, func(fd uintptr) { limitUnsent(fd, bytes) })
}

// onSocket does nothing for a connection that is none.
func onSocket(conn net.Conn, do func(fd uintptr)) {
	if c, ok := conn.(syscall.Conn); ok {
		if socket, err := c.SyscallConn(); err == nil {
			socket.Control(do)
		}
	}
}

// Read takes what has arrived, even after the deadline. That may have passed while this process stood still.
func (c *clientConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	for n == 0 && errors.Is(err, os.ErrDeadlineExceeded) {
		if readable, _ := look(c.Conn); !readable {
			break
		}
		c.Conn.SetReadDeadline(time.Now().Add(stallTime))
		n, err = c.Conn.Read(b)
		c.Conn.SetReadDeadline(passedDeadline)
	}
	return n, err
}

// Write tries again several times within the timeout. A kernel takes as many more bytes as the client has taken, but
// wakes a writer only once much of its buffer is free, which may be megabytes later.
func (c *clientConn) Write(b []byte) (int, error) {
	try := c.out.timeout / writeTries
	for sent := 0; ; {
		start := time.Now()
		if err := c.SetWriteDeadline(start.Add(try)); err != nil {
			return sent, err
		}
		n, err := c.Conn.Write(b[sent:])
		sent += n
		onPace := c.out.note(n, min(time.Since(start), try)) // beyond that, it is this process that has stood still
		if !onPace || !errors.Is(err, os.ErrDeadlineExceeded) {
			return sent, err
		}
	}
}

// cut ends the connection at once, with no answer. Anyone may call it.
func (c *clientConn) cut() {
	c.gone(errClientGone)
	c.Conn.Close()
}

func (c *clientConn) Close() error {
	defer c.crowd.leave(c)
	c.gone(errClientGone)
	if half, ok := c.Conn.(interface{ CloseWrite() error }); ok && c.unread.Swap(false) {
		if half.CloseWrite() == nil && c.SetReadDeadline(time.Now().Add(linger)) == nil {
			io.Copy(io.Discard, c.Conn)
		}
	}
	return c.Conn.Close()
}

// underlying returns the clientConn beneath a connection that the HTTP server holds.
func underlying(c net.Conn) *clientConn { return headOf(c).Conn.(*watchedConn).client }
