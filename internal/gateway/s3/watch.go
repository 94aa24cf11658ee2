package s3

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

// A request that takes longer than watchAfter has its connection watched, for up to watchBytes.
const (
	watchAfter = 200 * time.Millisecond
	watchBytes = 4 << 10

	mostPipelined = 16 << 20 // is what all connections together may keep beyond watchBytes
	mostArrived   = 64 << 20 // is more than a socket's receive buffer holds
)

var passedDeadline = time.Unix(1, 0) // ends a read that has taken what has arrived

// watchedConn finds out that a client has closed while its request is carried out. It lies above TLS, if there is any, since a client
// may close TLS and keep TCP open until it is answered, as Python's asyncio does.
type watchedConn struct {
	net.Conn
	client *clientConn

	mu      sync.Mutex
	unwatch func() // nil unless it is being watched
	early   []byte // what the watch has read

	pipelined *semaphore.Weighted // has mostPipelined
	borrowed  atomic.Int64        // of that, for early
	dropped   atomic.Bool         // some pipelined bytes, so the connection ends with the answer under way
}

func (c *watchedConn) Read(b []byte) (int, error) {
	if c.dropped.Load() {
		return 0, io.EOF
	} else if len(c.early) == 0 {
		return c.Conn.Read(b)
	}
	n := copy(b, c.early)
	if c.early = c.early[n:]; len(c.early) == 0 {
		c.forgetEarly()
	}
	return n, nil
}

func (c *watchedConn) forgetEarly() {
	c.early = nil
	c.pipelined.Release(c.borrowed.Swap(0))
}

func (c *watchedConn) Close() error {
	defer c.pipelined.Release(c.borrowed.Swap(0))
	return c.Conn.Close()
}

// watch listens for the client's close, until stopWatching. Nobody else may read meanwhile.
func (c *watchedConn) watch() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.unwatch == nil {
		c.startWatching()
	}
}

func (c *watchedConn) startWatching() {
	c.SetReadDeadline(time.Time{})
	ended := make(chan struct{})
	timer := time.AfterFunc(watchAfter, func() {
		defer close(ended)
		c.readAhead()
	})
	c.unwatch = func() {
		if !timer.Stop() {
			c.SetReadDeadline(passedDeadline)
			<-ended
			c.SetReadDeadline(time.Time{})
		}
	}
}

// readAhead reads until the deadline, the close or watchBytes.
func (c *watchedConn) readAhead() {
	more, err := io.ReadAll(io.LimitReader(c.Conn, int64(watchBytes-len(c.early))))
	c.early = append(c.early, more...)
	if len(c.early) < watchBytes && !errors.Is(err, os.ErrDeadlineExceeded) {
		c.client.gone(errClientGone)
	}
}

func (c *watchedConn) stopWatching() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.unwatch != nil {
		c.unwatch()
		c.unwatch = nil
	}
}

// present gives errClientGone if the client's close has arrived, and then ends the client's context. The watch would find that only
// later, or never if more requests lie before it. Anyone may call this at any time.
func (c *watchedConn) present() error {
	if _, closed := look(c.client.Conn); closed {
		c.client.gone(errClientGone)
	} else if c.Conn != c.client {
		c.catchUp()
	}
	return context.Cause(c.client.ctx)
}

// catchUp has the watch read all that has arrived. Only then does TLS show its close.
func (c *watchedConn) catchUp() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.unwatch != nil {
		c.unwatch()
		c.SetReadDeadline(passedDeadline)
		if c.readAhead(); len(c.early) >= watchBytes {
			c.readPipelined()
		}
		c.startWatching()
	}
}

// readPipelined keeps the requests that it passes while there is room. Otherwise it drops them, and HTTP has their client send
// them again (RFC 9112, section 9.3.2).
func (c *watchedConn) readPipelined() {
	var err error
	some := make([]byte, maxHeaderBytes)
	for read, n := 0, 0; err == nil && read < mostArrived; read += n {
		if n, err = c.Conn.Read(some); n == 0 || c.dropped.Load() {
			continue
		} else if c.pipelined.TryAcquire(int64(n)) {
			c.borrowed.Add(int64(n))
			c.early = append(c.early, some[:n]...)
		} else {
			c.dropped.Store(true)
			c.client.unread.Store(true)
			c.forgetEarly()
		}
	}
	if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
		c.client.gone(errClientGone)
	}
}
