package s3

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"unicode/utf8"

	"github.com/gofiber/fiber/v3"
	"github.com/valyala/fasthttp"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"
	"golang.org/x/net/http/httpguts"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/bill"
	"github.com/regrow-archive/regrow/internal/gateway/admission"
	"github.com/regrow-archive/regrow/internal/logbook"
)

const (
	maxKeyBytes = 1024
	prefetched  = 8 << 10 // the HTTP server has read this much of a body before it calls us
)

// request is one exchange. It must not be used after its answer is complete.
type request struct {
	arriving <-chan struct{} // if it is not nil, the request keeps its ticket until this is closed

	http  *fasthttp.RequestCtx
	fiber fiber.Ctx
	conn  *clientConn
	ctx   context.Context // ends when the client has gone
	// commit is for changes to the catalog. None is sent once the client has gone or its key has been revoked, but one that was sent is seen through.
	commit context.Context

	response   *fasthttp.Response // that of http, until keepAlive
	finishCORS func()
	working    chan struct{} // is closed by keepAlive; nil if the answer may not begin early
	headChosen atomic.Bool   // by whichever comes first: the early answer, or the outcome
	foretold   namedVersions // in an answer that begins early

	op          string
	bucket, key string
	caller      *catalog.AccessKey // the parent, if the credentials are temporary
	permits     catalog.Permits    // which narrow its grants
	sessionEnds time.Time          // zero unless they are temporary
	form        *form              // once its signature has been checked
	stream      io.Reader          // under body
	body        payload
	ticket      *admission.Ticket
	releaseXML  func() // nil unless it holds memory for its parsed body

	// For the access log.
	who, copied string
	began       bool            // a change
	batch       []logbook.Entry // the Key, VersionID, Status and Result of each
}

func newRequest(c *fasthttp.RequestCtx, stream io.Reader) *request {
	conn := underlying(c.Conn())
	return &request{http: c, stream: stream, response: &c.Response, conn: conn, ctx: conn.ctx, op: unrouted, body: payload{err: io.EOF}}
}

func (s *server) handle(c *fasthttp.RequestCtx) {
	if stream := c.RequestBodyStream(); !headOf(c.Conn()).resume(stream, nil) {
		s.exchange(newRequest(c, stream))
	}
}

func (s *server) exchange(r *request) {
	if r.mayBeKeptAlive() {
		s.serveKeptAlive(r)
	} else {
		s.serve(r)
	}
	s.detachDocument(r)
}

// serve makes a request's response, and records it.
func (s *server) serve(r *request) {
	start, id := time.Now(), utils.NewS3RequestID()
	r.fiber = s.fiber.AcquireCtx(r.http)
	defer s.fiber.ReleaseCtx(r.fiber)
	r.response.Header.DisableNormalizing() // clients keep the case of user metadata's names
	r.set("x-amz-request-id", id)

	result := succeeded
	if err := s.answer(r); err != nil {
		if context.Cause(r.ctx) == errClientGone && !inDoubt(err) {
			err = errClientGone
		}
		told := translate(err)
		if told.StatusCode() >= 500 && told.StatusCode() != http.StatusNotImplemented && !errors.Is(err, admission.ErrOverloaded) {
			s.complain(r.op, r.bucket, r.key, err)
		}
		writeError(r.response, told, id)
		r.set("x-amz-bucket-region", s.Region) // a client that has signed for another finds ours here, since a HEAD gets no body
		result = told.BaseError().Code
		// Overload and a full archive are refusals by design, which the status shows in other ways.
		broken := told.StatusCode() == http.StatusInternalServerError || told.StatusCode() == http.StatusServiceUnavailable
		if s.Counter != nil && broken && result != "SlowDown" {
			s.Counter.note(r.began, told.BaseError().Description)
		}
	}
	if w := r.body.wire; w != nil && w.seated {
		s.stallSeats.Release(1)
	}
	if n := r.http.Request.Header.ContentLength(); r.hasBody() && (n < 0 || n > prefetched) && !r.body.complete() {
		r.response.SetConnectionClose()
		r.conn.unread.Store(true)
	} else if r.conn.watched.dropped.Load() {
		r.response.SetConnectionClose()
	}
	if s.Record != nil && r.op != "" {
		s.record(r, id, result, time.Since(start))
	}
	if s.Counter != nil && r.op != "" {
		s.Counter.count(r.began, r.response.StatusCode())
	}
	if s.Observe != nil && r.op != "" {
		s.Observe(r.op, r.response.StatusCode(), time.Since(start))
	}
}

func (s *server) answer(r *request) (err error) {
	defer func() {
		if p := recover(); p != nil {
			err = fmt.Errorf("panic: %v\n%s", p, debug.Stack())
		}
	}()
	decoded, err := url.QueryUnescape(r.path()) // S3 takes a plus for a space, and writes its own links so
	if err != nil {
		return s3err.GetAPIError(s3err.ErrInvalidURI)
	}
	r.fiber.Path(decoded)
	host := string(r.http.Host())
	hosted, known := s.Cluster().BucketOfHost(host)
	if check := s.healthCheck(r); check != nil && hosted == "" {
		r.op = ""
		r.health(check())
		return nil
	}
	switch path := strings.TrimPrefix(r.path(), "/"); {
	case !known:
		return unknownHost(host)
	case !strings.EqualFold(host, r.header("Host")): // only one of them is signed
		return invalidArgument("The request line and the Host header name different hosts.")
	case hosted != "":
		r.bucket, r.key = hosted, path
	default:
		r.bucket, r.key, _ = strings.Cut(path, "/")
	}
	if err := s.Connected(); err != nil { // or it would wait for the catalog in vain, and the gate would take that for overload
		return err
	}
	if r.http.IsOptions() {
		r.op = "Preflight"
		return s.preflight(r)
	}
	finishCORS, err := s.allowOrigin(r)
	if err != nil {
		return err
	}
	r.finishCORS = sync.OnceFunc(finishCORS)
	defer r.finishCORS()
	if r.forSTS() {
		return s.serveSTS(r)
	}
	if err := s.authenticate(r); err != nil {
		return err
	}
	r.conn.crowd.use(r.conn, r.who)
	r.joinLines()
	op, err := route(r)
	if err != nil {
		return err
	}
	r.op = op.name
	if op.target != onService {
		if err := checkNames(r.bucket, r.key); err != nil {
			return err
		}
	}
	if n := len(r.query("prefix")); r.permits != nil && n > maxKeyBytes+len("/") { // before a policy is matched against it
		return s3err.GetKeyTooLongErr(int64(n), maxKeyBytes)
	} else if !r.allowed(op) {
		return errAccessDenied
	}
	defer r.conn.watched.stopWatching()
	r.commit = catalog.WhileWanted(catalog.MadeWith(s.ctx, r.caller.ID), func() error { return s.stillWanted(r) })
	r.body.atEnd = func() {
		if op.changes() {
			r.conn.watched.present() // so that nothing is stored in vain
		}
		r.conn.watched.watch()
	}
	if !r.hasBody() || r.body.complete() {
		r.body.atEnd()
	}
	if err := s.enter(r, op); err != nil {
		return err
	}
	defer r.leave()
	defer func() {
		if r.releaseXML != nil {
			r.releaseXML()
		}
	}()
	r.ctx = bill.To(admission.WithKey(r.ctx, r.caller.ID), r.account(op))
	if err := s.hideVersions(r); err != nil {
		return err
	}
	if err := s.prepareLog(r, op); err != nil {
		return err
	}
	if r.body.wire != nil {
		r.ctx = admission.WithSender(r.ctx, r.body.wire)
	}
	if op.needs == add && op.method != http.MethodDelete {
		if err := s.rationBytes(r, len(r.key)+len(r.header("X-Amz-Tagging"))); err != nil {
			return err
		}
	}
	// A close of TLS lies behind the body, so a change that has no use for one must read it all the same.
	if op.changes() && r.hasBody() && (op.method == http.MethodDelete || op.copies || op.selector == "uploads") {
		if _, err := io.Copy(io.Discard, &r.body); err != nil {
			return err
		}
	}
	r.began = op.changes()
	if err := op.run(s, r); err != nil {
		return err
	}
	return r.checkForetold()
}

// stillWanted asks for the key again, since a body may take days, and neither a revocation nor a session's end must wait for it.
func (s *server) stillWanted(r *request) error {
	if !r.sessionEnds.IsZero() && !s.Catalog.Now().Before(r.sessionEnds) {
		return errExpiredToken
	} else if r.caller != rootKey {
		if _, err := s.Catalog.AccessKey(s.ctx, r.caller.ID); err != nil {
			return err
		}
	}
	return r.conn.watched.present()
}

func (r *request) account(op *operation) bill.Account {
	a := bill.Account{Cause: bill.Reads, Bucket: r.bucket, Key: r.who}
	if op.changes() {
		a.Cause = bill.Writes
	}
	return a
}

// path is decoded, and keeps its dots and double slashes.
func (r *request) path() string { return string(r.http.URI().PathOriginal()) }

func unknownHost(host string) error {
	return refusal(http.StatusBadRequest, "InvalidRequest", "This archive does not know the host %s, so it "+
		"cannot tell which bucket is meant. Its operator can add the endpoint's name to domains in the cluster file.", host)
}

// healthCheck returns the check that a request asks for, if any. A signed request means a bucket of that name.
func (s *server) healthCheck(r *request) func() error {
	switch path := r.path(); {
	case path != "/healthz" && path != "/livez", !r.http.IsGet() && !r.http.IsHead(), r.signed():
		return nil
	case path == "/healthz":
		return s.Ready
	}
	return s.Live
}

func (r *request) health(err error) {
	r.response.Header.SetContentType("text/plain; charset=utf-8")
	if err != nil {
		r.response.SetStatusCode(http.StatusServiceUnavailable)
		fmt.Fprintln(r.response.BodyWriter(), err)
		return
	}
	fmt.Fprintln(r.response.BodyWriter(), "ok")
}

// ValidBucketName says whether S3 allows a bucket to have this name.
func ValidBucketName(name string) bool {
	labelsWhole := !strings.Contains(name, "..") && !strings.Contains(name, ".-") && !strings.Contains(name, "-.")
	return labelsWhole && utils.IsValidBucketName(name)
}

func checkNames(bucket, key string) error {
	switch {
	case !ValidBucketName(bucket):
		return s3err.GetBucketErr(s3err.ErrInvalidBucketName, bucket)
	case len(key) > maxKeyBytes:
		return s3err.GetKeyTooLongErr(int64(len(key)), maxKeyBytes)
	case !utf8.ValidString(key) || strings.Contains(key, "\x00"):
		return s3err.GetAPIError(s3err.ErrInvalidURI)
	}
	return nil
}

func (r *request) header(name string) string { return string(r.http.Request.Header.Peek(name)) }
func (r *request) query(name string) string  { return string(r.http.QueryArgs().Peek(name)) }
func (r *request) hasQuery(name string) bool { return r.http.QueryArgs().Has(name) }

func (r *request) hasHeader(name string) bool { return len(r.http.Request.Header.PeekAll(name)) > 0 }

// joinLines makes one line of each header that we read and that came on several, which HTTP says means the same.
// Everything else reads only a header's first line.
func (r *request) joinLines() {
	h := &r.http.Request.Header
	lines := make(map[string][]string)
	for name, value := range h.All() {
		lower := strings.ToLower(string(name))
		if hasAnyPrefix(lower, joinedHeaders...) {
			lines[lower] = append(lines[lower], string(value))
		}
	}
	for name, values := range lines {
		if len(values) > 1 {
			if !strings.HasPrefix(name, "x-amz-meta-") {
				values = slices.Compact(values) // a proxy may repeat what the client has said
			}
			h.Del(name)
			h.Set(name, strings.Join(values, ","))
		}
	}
}

var joinedHeaders = []string{"x-amz-", "if-", "content-", "cache-control", "expires", "range"}

func (r *request) hasBody() bool {
	const chunked = -1
	n := r.http.Request.Header.ContentLength()
	return n > 0 || n == chunked
}

// count reads a query parameter that is a number from 0 up, and caps it at most, which is also its default.
func (r *request) count(name string, most int) (int, error) {
	return parseCount(name, r.query(name), most)
}

func parseCount(name, text string, most int) (int, error) {
	if text == "" {
		return most, nil
	}
	n, err := strconv.ParseUint(text, 10, 31)
	if err != nil {
		return 0, invalidArgument("%s must be a whole number from 0 to 2147483647.", name)
	}
	return min(int(n), most), nil
}

// set adds a header to the answer, unless its value is empty.
func (r *request) set(name, value string) {
	if value != "" {
		r.response.Header.Set(name, headerValue(value))
	}
}

// headerValue puts spaces in the place of control characters, for which clients refuse a whole answer. A stored value may have some.
func headerValue(text string) string {
	if httpguts.ValidHeaderFieldValue(text) {
		return text
	}
	return strings.Map(func(c rune) rune {
		if c == 0x7f {
			return ' '
		}
		return max(c, ' ')
	}, text)
}

func (r *request) noContent() error {
	r.response.SetStatusCode(http.StatusNoContent)
	return nil
}

func quoted(etag string) string { return `"` + etag + `"` }
