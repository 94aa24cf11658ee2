package wire

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"time"

	"github.com/regrow-archive/regrow/internal/pki"
	"github.com/regrow-archive/regrow/internal/route"
	"github.com/regrow-archive/regrow/internal/topology"
)

const (
	dialLimit = 10 * time.Second
	nearIdle  = time.Minute
	farIdle   = 10 * time.Minute
	// QuickLimit is the most bytes that a call on the Quick lane should move.
	QuickLimit = 1536 << 10
)

// Lane picks the connections for a call to another site, where a new one costs two round trips
// and some billed kilobytes. Inside a site, Quick and Bulk are one pool.
type Lane int

// The lanes.
const (
	Control Lane = iota // one shared connection that data never delays
	Quick               // one shared connection for small transfers
	Bulk                // a connection for each transfer
	near
	lanes
)

// Client makes calls from one process.
type Client struct {
	site       topology.SiteID
	cluster    func() *topology.Cluster
	id         *pki.Identity
	transports [lanes]*http.Transport
	turns      turns
}

// NewClient returns a client for a process in the given site.
func NewClient(cluster func() *topology.Cluster, site topology.SiteID, id *pki.Identity) *Client {
	c := &Client{site: site, cluster: cluster, id: id}
	for lane := range lanes {
		t := &http.Transport{
			Protocols:           new(http.Protocols),
			DisableCompression:  true,
			MaxIdleConnsPerHost: 64,
			MaxConnsPerHost:     512,
			IdleConnTimeout:     farIdle,
			WriteBufferSize:     16 << 10,
		}
		protocol := "http/1.1"
		switch lane {
		case near:
			t.MaxIdleConns, t.IdleConnTimeout = 4096, nearIdle
		case Control, Quick:
			protocol, t.MaxConnsPerHost, t.HTTP2 = "h2", 1, http2Config()
			// A cut link sends no resets, so only silence shows that the connection is gone.
			t.HTTP2.SendPingTimeout, t.HTTP2.PingTimeout = 15*time.Second, 15*time.Second
		}
		t.Protocols.SetHTTP1(protocol != "h2")
		t.Protocols.SetHTTP2(protocol == "h2")
		t.DialTLSContext = func(ctx context.Context, _, addr string) (net.Conn, error) {
			if lane == near {
				release, err := c.turns.take(ctx, addr)
				if err != nil {
					return nil, err
				}
				defer release()
			}
			return c.dial(ctx, addr, protocol)
		}
		c.transports[lane] = t
	}
	return c
}

// Close ends the idle connections.
func (c *Client) Close() {
	for _, t := range c.transports {
		t.CloseIdleConnections()
	}
}

func (c *Client) dial(ctx context.Context, addr, protocol string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialLimit)
	defer cancel()
	name, cluster := strings.TrimSuffix(addr, ":443"), c.cluster()
	to := cluster.Process(name)
	if to == nil {
		return nil, fmt.Errorf("%s is not in the cluster file", name)
	}
	raw, err := route.Dial(ctx, cluster, c.site, to)
	if err != nil {
		return nil, err
	}
	config := c.id.Client(name).Clone()
	config.NextProtos, config.DynamicRecordSizingDisabled = []string{protocol}, true
	conn := tls.Client(&corked{Conn: raw}, config)
	if err := conn.HandshakeContext(ctx); err != nil {
		raw.Close()
		return nil, err
	}
	return conn, nil
}

// Call asks a process, and waits as long as ctx allows. The question's payload is the caller's
// again on return, and the caller releases the answer's.
func (e Endpoint[Q, A]) Call(ctx context.Context, c *Client, lane Lane, to *topology.Process, q *Q) (*A, error) {
	chunks, size, err := encode(q)
	if err != nil {
		return nil, err
	}
	loan := &loan{chunks: chunks}
	defer loan.end()
	if p := payloadOf(q); p != nil {
		loan.before = p.Before
	}
	ended := make(chan struct{})
	defer close(ended)
	request := (&http.Request{
		Method:        http.MethodPost,
		URL:           &url.URL{Scheme: "https", Host: to.Name, Path: "/v1/" + e.Name},
		ContentLength: int64(size),
		Body:          &loanReader{loan: loan},
		GetBody:       func() (io.ReadCloser, error) { return &loanReader{loan: loan}, nil },
		// Neither is sent. The first lets net/http try again when a pooled connection has died.
		Header: http.Header{"Idempotency-Key": nil, "User-Agent": nil},
	}).WithContext(context.WithValue(ctx, callEnded{}, ended))
	if len(chunks) == 1 {
		request.Body = inMemory(chunks[0])
	}
	if to.Site == c.site && lane != Control {
		lane = near
	}
	response, err := c.transports[lane].RoundTrip(request)
	if err != nil {
		return nil, fmt.Errorf("%s on %s: %w", e.Name, to.Name, err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		text, _ := io.ReadAll(io.LimitReader(response.Body, maxError))
		return nil, &RemoteError{e.Name, to.Name, strings.TrimSpace(string(text))}
	}
	answer := new(A)
	if err := Decode(response.Body, response.ContentLength, answer); err != nil {
		return nil, fmt.Errorf("%s on %s: %w", e.Name, to.Name, err)
	}
	return answer, nil
}

// RemoteError is a refusal by a process that was reached.
type RemoteError struct{ Call, Process, Text string }

func (e *RemoteError) Error() string { return e.Call + " on " + e.Process + ": " + e.Text }

// inMemory is a body that net/http knows, and so sends in one packet with the header.
func inMemory(b []byte) io.ReadCloser { return io.NopCloser(strings.NewReader(string(b))) }

// loan lends chunks to net/http, which may go on reading a body after a cancelled call has
// returned and its buffers have been reused.
type loan struct {
	mu     sync.Mutex
	chunks [][]byte
	before func(n int) error
	ended  bool
}

func (l *loan) end() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.ended = true
}

type loanReader struct {
	*loan
	chunk, offset int
}

func (r *loanReader) Read(p []byte) (int, error) {
	if r.before == nil {
		return r.fill(p)
	}
	n, err := r.fill(p[:min(len(p), paceStep)])
	if refusal := r.before(n); refusal != nil {
		return 0, refusal
	}
	return n, err
}

func (r *loanReader) fill(p []byte) (n int, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for n < len(p) && r.chunk < len(r.chunks) {
		if r.ended {
			return 0, io.ErrClosedPipe
		}
		copied := copy(p[n:], r.chunks[r.chunk][r.offset:])
		n, r.offset = n+copied, r.offset+copied
		if r.offset == len(r.chunks[r.chunk]) {
			r.chunk, r.offset = r.chunk+1, 0
		}
	}
	if r.chunk == len(r.chunks) {
		err = io.EOF
	}
	return n, err
}

func (r *loanReader) Close() error { return nil }
