package s3

import (
	"io"
	"net/http"

	"github.com/valyala/fasthttp"
)

// fasthttp says 100 Continue, and reads a body's start, before it calls the handler. So a request that waits for that word is served
// from an earlier hook, on a goroutine of its own, and fasthttp goes on only when the request first reads its body.

// expectedBody is one that its client has not been asked for yet.
type expectedBody struct {
	asked, given, served chan struct{}

	stream io.Reader
	err    error
}

func (b *expectedBody) Read(p []byte) (int, error) {
	select {
	case <-b.given:
	default:
		close(b.asked)
		<-b.given
	}
	if b.err != nil {
		return 0, b.err
	}
	return b.stream.Read(p)
}

// expect gives the first status for a request with Expect: 100-continue. After any other than 100, the connection is closed.
func (s *server) expect(c *fasthttp.RequestCtx) int {
	body := &expectedBody{asked: make(chan struct{}), given: make(chan struct{}), served: make(chan struct{})}
	r := newRequest(c, body)
	if !r.hasBody() {
		return http.StatusContinue
	}
	go func() {
		defer close(body.served)
		s.exchange(r)
	}()
	select {
	case <-body.asked:
		headOf(c.Conn()).asked = body
		return http.StatusContinue
	case <-body.served:
		r.conn.unread.Store(true) // a client need not wait to be asked
		return c.Response.StatusCode()
	}
}

// resume lets a request that has asked for its body run to its end, and says whether there was one. Whichever way fasthttp
// goes on, this must come before it reuses the request.
func (c *headConn) resume(stream io.Reader, err error) bool {
	body := c.asked
	if body == nil {
		return false
	}
	c.asked, body.stream, body.err = nil, stream, err
	close(body.given)
	<-body.served
	return true
}

// Write ends a request whose 100 Continue cannot be sent, since fasthttp calls no handler then.
func (c *headConn) Write(b []byte) (int, error) {
	n, err := c.Conn.Write(b)
	if err != nil {
		c.resume(nil, err)
	}
	return n, err
}
