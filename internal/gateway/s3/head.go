package s3

import (
	"bytes"
	"context"
	"crypto/tls"
	"net"
	"slices"

	"golang.org/x/sync/semaphore"
)

// headConn leaves out a Content-Length that only repeats the request's first, as rclone's presigned uploads have.
// fasthttp refuses any repeat. It lies above TLS, if there is any.
//
// It must never touch a body, and does not parse one. So it acts only on what fasthttp reads while it has nothing
// buffered and waits for a request, which is certainly a head, and up to the first empty line. A pipelined request is left as it is.
type headConn struct {
	net.Conn
	expecting bool // fasthttp waits for a request
	inHead    bool
	length    []byte // the head's first Content-Length, once that has come. Later lines are passed on only when whole
	line      []byte // so far
	ready     []byte

	size, dropped int // bytes of the head's lines so far

	asked *expectedBody // while fasthttp asks for it
}

func (c *headConn) Read(b []byte) (int, error) {
	if c.expecting {
		c.expecting, c.inHead, c.length, c.line = false, len(c.ready) == 0, nil, nil
		c.size, c.dropped = 0, 0
	}
	for len(c.ready) == 0 {
		n, err := c.Conn.Read(b)
		if n == 0 || !c.inHead {
			return n, err
		}
		c.sift(b[:n]) // an error will come again
	}
	n := copy(b, c.ready)
	if c.ready = c.ready[n:]; len(c.ready) == 0 {
		c.ready = nil
	}
	return n, nil
}

func (c *headConn) sift(arrived []byte) {
	for c.inHead && len(arrived) > 0 {
		end, held := bytes.IndexByte(arrived, '\n')+1, c.length != nil
		whole := end > 0
		if !whole {
			end = len(arrived)
		}
		if !held {
			c.ready = append(c.ready, arrived[:end]...)
		}
		c.line, arrived = append(c.line, arrived[:end]...), arrived[end:]
		if !whole && len(c.line) <= maxHeaderBytes {
			return
		}
		name, value, _ := bytes.Cut(c.line, []byte(":"))
		isLength := bytes.EqualFold(name, []byte("Content-Length"))
		c.size += len(c.line)
		switch {
		case !held && isLength:
			c.length = bytes.Clone(value)
		case !held:
		case c.size > maxHeaderBytes: // fasthttp refuses that, once it is given as much as has come
			c.ready = slices.Concat(c.ready, bytes.Repeat([]byte("x"), c.dropped), c.line)
		case isLength && bytes.Equal(value, c.length):
			c.dropped += len(c.line)
		default:
			c.ready = append(c.ready, c.line...)
		}
		c.inHead, c.line = c.size <= maxHeaderBytes && len(bytes.TrimSpace(c.line)) > 0, c.line[:0]
	}
	c.ready = append(c.ready, arrived...)
}

// secureConn is a headConn that fasthttp knows for TLS.
type secureConn struct {
	*headConn
	secure     *tls.Conn
	handshakes context.Context
}

func (c secureConn) Handshake() error                     { return c.secure.HandshakeContext(c.handshakes) }
func (c secureConn) ConnectionState() tls.ConnectionState { return c.secure.ConnectionState() }

// headListener hands out headConns.
type headListener struct {
	net.Listener
	handshakes context.Context // ends them. When fasthttp stops it closes other silent connections, but waits for those
	pipelined  *semaphore.Weighted
}

func (l headListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	beneath := conn
	secure, isSecure := conn.(*tls.Conn)
	if isSecure {
		beneath = secure.NetConn()
	}
	client := beneath.(*clientConn)
	client.watched = &watchedConn{Conn: conn, client: client, pipelined: l.pipelined}
	c := &headConn{Conn: client.watched, expecting: true}
	if isSecure {
		return secureConn{c, secure, l.handshakes}, nil
	}
	return c, nil
}

// headOf returns the headConn of a connection that the HTTP server holds.
func headOf(c net.Conn) *headConn {
	if secure, ok := c.(secureConn); ok {
		return secure.headConn
	}
	return c.(*headConn)
}
