// Package s3 is the archive's S3 face: it turns requests into calls on the catalog and the archive.
//
// versitygw checks signatures, decodes signed chunks and words the errors. Routing and the operations are ours,
// so that a request costs no catalog round trip but its own.
//
// It keeps to these rules:
//   - Nothing is read or revealed, health and CORS rules aside, before the signature and the key's grant are checked.
//   - A request whose parameters or x-amz headers ask for something that would not be done is answered NotImplemented.
//   - A request to a host that we do not know is refused, since its bucket may be in the host or in the path.
//   - A body reaches io.EOF only if it is complete and matches every checksum that came with it.
//   - No byte of an object is sent before a linearizable lookup has confirmed its version, unless it can never change.
//   - A whole object is neither sent to its end nor copied unless its bytes have the MD5 that the catalog has, or its CRC if they are authenticated.
//   - A read that fails after its first byte breaks the connection.
//   - An answer says 200 before its outcome is known only to a client that then looks for a failure in its body.
//   - A request is admitted or refused before it asks for its body or takes memory, and ends when its client has gone.
//   - No change is sent to the catalog once its client's close has arrived.
//   - Every request is recorded before its client hears the outcome, and never with its query, which may hold a signature.
//
// docs/s3.md lists the operations and the limits.
package s3

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log"
	"log/slog"
	"net"
	"sync/atomic"
	"time"

	"github.com/gofiber/fiber/v3"
	"github.com/valyala/fasthttp"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/gateway/admission"
	"github.com/regrow-archive/regrow/internal/logbook"
	"github.com/regrow-archive/regrow/internal/rpc/pki"
	dialing "github.com/regrow-archive/regrow/internal/rpc/route"
)

// Archive stores and fetches objects' bytes.
type Archive interface {
	// Write reads body to io.EOF, and returns once the bytes are durable. After an error nothing stays for long,
	// and an extent is given only if the object may be whole on the nodes until then.
	// If it has to wait for memory, it first calls the body's Yield.
	Write(ctx context.Context, group stripe.Group, label stripe.Label, body io.Reader, size int64) (stripe.Written, error)
	// Read returns once the first bytes are fetched and verified.
	Read(ctx context.Context, extents []stripe.Extent, offset, length int64) (io.ReadCloser, error)
}

// Stream is what the result of an Archive's Read may tell besides.
type Stream interface {
	// Authenticated says that no node and no other gateway can have forged any of its bytes.
	Authenticated() bool
	// Arrived is nil unless Read has returned ahead of its first stripe. It is closed when that has come, or failed.
	Arrived() <-chan struct{}
}

// Options configure Serve.
type Options struct {
	Catalog *catalog.Catalog
	Archive Archive
	// LogRoom is set if the catalog keeps its log on the nodes, and is nil once that can be stored. A change that adds
	// something gets stripe.ErrNoSpace from a full archive, whose last room is for deletes.
	LogRoom func(_ context.Context, adds bool) error
	// Lost, if set, gives those of some extents' stripes that the nodes no longer have.
	Lost func(context.Context, []stripe.Extent) ([]stripe.ID, error)
	// Encrypts says whether the archive encrypts all that it takes. Only a lab's may not.
	Encrypts bool
	// Keys finds those of the key ring. Without it no sealed secret opens.
	Keys func(context.Context) stripe.KeyFinder

	Gate      *admission.Gate
	RoundTrip func() time.Duration // to the farthest site
	// Held, if it is not nil, gives the delays that no load has caused, and that requests cannot go round.
	Held func() (reads, writes time.Duration)

	Cluster                func() *topology.Cluster // for its hosts
	Region                 string
	RootAccess, RootSecret string       // a key that may do everything
	Certificate            *pki.KeyPair // nil: plain HTTP

	// How many slow clients may keep the archive's memory. Each holds a stripe.
	SlowUploads, SlowDownloads int
	// The bytes that requests' XML may take as it arrives, and once it is parsed. Zero is no limit.
	XMLText, XMLParsed int
	SlowAnswers        int // the bytes of XML that may wait for slow clients

	Ready, Live func() error                                    // answer GET /healthz and /livez
	Connected   func() error                                    // its error is the answer to every other request
	Observe     func(op string, status int, took time.Duration) // as each outcome is known; may be nil
	Record      func(logbook.Kind, ...logbook.Entry)            // likewise
	Counter     *Counter                                        // may be nil
	Rations     *Rations                                        // may be nil
	Log         *slog.Logger

	timeout, idle time.Duration // for tests
	pipelined     int64         // likewise
}

const (
	maxConnections = 10000
	maxHeaderBytes = 16 << 10
	idleTimeout    = 2 * time.Minute
	drainTimeout   = 30 * time.Second
	lastHandshake  = 5 * time.Second // into a stop, which is as long as fasthttp waits for a new connection's request
)

type server struct {
	Options
	ctx                context.Context     // outlives Serve's, until requests have drained
	fiber              *fiber.App          // only lends versitygw its view of a request
	slowSeats          *semaphore.Weighted // for downloads
	stallSeats         *semaphore.Weighted // for uploads
	slowAnswers        *semaphore.Weighted // in bytes
	unsent             atomic.Int64        // the bytes of all documents
	xmlText, xmlParsed *admission.Share
	left               leftTransfers
	complaints         rate.Sometimes
}

// Serve answers S3 requests until ctx ends, and then lets those under way finish, for up to 30 s.
func Serve(ctx context.Context, l net.Listener, o Options) error {
	defer l.Close()
	if o.RootAccess == "" || o.RootSecret == "" {
		return errors.New("s3: the root key is empty")
	}
	o.timeout, o.idle = cmp.Or(o.timeout, clientTimeout), cmp.Or(o.idle, idleTimeout)
	work, abandon := context.WithCancel(context.WithoutCancel(ctx))
	defer abandon()
	connections := min(maxConnections, dialing.Descriptors()/2)
	l = listener{l, work, o.timeout, o.idle, newCrowd(connections)}
	if o.Certificate != nil {
		l = tls.NewListener(l, &tls.Config{
			GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return o.Certificate.Current(), nil },
		})
	}

	s := &server{
		Options:     o,
		ctx:         work,
		fiber:       fiber.New(fiber.Config{Immutable: true}),
		slowSeats:   semaphore.NewWeighted(int64(o.SlowDownloads)),
		stallSeats:  semaphore.NewWeighted(int64(o.SlowUploads)),
		slowAnswers: semaphore.NewWeighted(int64(o.SlowAnswers)),
		xmlText:     admission.NewShare(o.XMLText),
		xmlParsed:   admission.NewShare(o.XMLParsed),
		complaints:  rate.Sometimes{First: 20, Interval: time.Second},
	}
	http := &fasthttp.Server{
		Name:                         "regrow",
		Handler:                      s.handle,
		ExpectHandler:                s.expect,
		ErrorHandler:                 refuseUnparsed,
		Concurrency:                  2 * connections, // the request of one that was cut takes a moment to end
		ReadBufferSize:               maxHeaderBytes,
		WriteBufferSize:              maxHeaderBytes,
		ReadTimeout:                  o.timeout, // for the headers; a body has its pace
		IdleTimeout:                  o.idle,
		ConnState:                    noteState,
		StreamRequestBody:            true,
		DisablePreParseMultipartForm: true,
		NoDefaultContentType:         true,
		CloseOnShutdown:              true,
		Logger:                       log.New(io.Discard, "", 0), // it quotes requests, signatures included
	}
	handshakes, endHandshakes := context.WithCancel(work)
	defer endHandshakes()
	failed := make(chan error, 1)
	go func() {
		failed <- http.Serve(headListener{l, handshakes, semaphore.NewWeighted(cmp.Or(o.pipelined, mostPipelined))})
	}()
	select {
	case err := <-failed:
		return fmt.Errorf("s3: %w", cmp.Or(err, net.ErrClosed))
	case <-ctx.Done():
	}
	defer time.AfterFunc(lastHandshake, endHandshakes).Stop()
	drain, stop := context.WithTimeout(work, drainTimeout)
	defer stop()
	if err := http.ShutdownWithContext(drain); err != nil {
		o.Log.Warn("stopped with S3 requests unfinished", "err", err)
	}
	return nil
}

// complain logs a failure of ours, but not thousands of them a second.
func (s *server) complain(op, bucket, key string, err error) {
	s.complaints.Do(func() { s.Log.Warn("S3 request failed", "op", op, "bucket", bucket, "key", key, "err", err) })
}
