package s3

import (
	"bytes"
	"encoding/xml"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/regrow-archive/regrow/internal/catalog"
)

// A copy can take longer than a client waits for its next byte. So S3 says 200 early, sends spaces while it works, and tells
// the outcome in the body. We do that only for clients which are known to look for a failure there. GDAL, for one, goes by the
// status alone, and deletes the source of a rename whose copy has failed. See journal/long-answers.md.

const keepAliveEvery = time.Second

// readLateErrors are the user agents of those clients. AWS's SDKs for C++ and Rust are not known to have always done so.
var readLateErrors = []string{"aws-cli/", "boto3/", "botocore/", "aiobotocore/", "rclone/", "aws-sdk-go", "aws-sdk-java/", "aws-sdk-js/", "aws-sdk-nodejs/"}

// failInBody are the operations whose answer every such client searches for an error. For others the connection is broken.
var failInBody = []string{"CopyObject", "UploadPartCopy", "CompleteMultipartUpload"}

var errOtherVersion = refusal(http.StatusServiceUnavailable, "ServiceUnavailable",
	"The change was made, but its source or the bucket's versioning changed meanwhile, so this answer's version ids are wrong.")

// mayBeKeptAlive is decided before the request is routed, so that most need no goroutine of their own.
func (r *request) mayBeKeptAlive() bool {
	mayTakeLong := r.http.IsPost() || r.hasHeader("X-Amz-Copy-Source")
	chunked := r.http.Request.Header.IsHTTP11() // or a broken answer would look whole
	return mayTakeLong && chunked && hasAnyPrefix(strings.ToLower(r.header("User-Agent")), readLateErrors...)
}

// keepAlive is for an operation that has passed its checks, so that a refusal keeps its own status. Its answer may begin
// from now on, with the headers that it has so far, and those that foretell sets, which only an early answer keeps.
func (r *request) keepAlive(foretell func()) {
	if r.working == nil || r.response != &r.http.Response {
		return
	}
	r.finishCORS()
	final := new(fasthttp.Response)
	r.response.CopyTo(final)
	foretell()
	r.foretold, r.response = versionsIn(r.response), final
	close(r.working)
}

// keepWriteAlive is keepAlive for an operation that expects to write a version.
func (s *server) keepWriteAlive(r *request, id string, foreseen *catalog.Object, encrypted bool) {
	r.keepAlive(func() {
		r.set(versionHeader, writtenVersion(id))
		r.setEncrypted(encrypted)
		s.describeExpiration(r, foreseen)
	})
}

// namedVersions are those that an answer says were read and written.
type namedVersions struct{ source, written string }

func versionsIn(answer *fasthttp.Response) namedVersions {
	return namedVersions{string(answer.Header.Peek(sourceVersionHeader)), string(answer.Header.Peek(versionHeader))}
}

// checkForetold is for a request that has been done. From now on its answer cannot begin early.
func (r *request) checkForetold() error {
	if beganEarly := r.headChosen.Swap(true); beganEarly && versionsIn(r.response) != r.foretold {
		return errOtherVersion
	}
	return nil
}

// serveKeptAlive returns when the request has been served, or has been at work for so long that its answer must begin.
func (s *server) serveKeptAlive(r *request) {
	r.working = make(chan struct{})
	served, answer := make(chan struct{}), &r.http.Response
	go func() {
		defer close(served)
		s.serve(r)
	}()
	select {
	case <-served:
	case <-r.working:
		select {
		case <-served:
		case <-time.After(keepAliveEvery):
			if r.headChosen.Swap(true) {
				<-served
				break
			}
			answer.Header.SetContentType("application/xml")
			answer.Header.Set("X-Accel-Buffering", "no") // or nginx would hold the spaces back
			answer.SetBodyStream(&lateBody{server: s, request: r, served: served, start: strings.NewReader(xml.Header)}, -1)
			return
		}
	}
	if r.response != answer {
		r.response.CopyTo(answer)
	}
}

// lateBody is that of an answer which began before its outcome was known.
type lateBody struct {
	server  *server
	request *request
	served  chan struct{}
	start   *strings.Reader
	outcome io.ReadCloser // nil until it is served
}

func (b *lateBody) Read(p []byte) (int, error) {
	if b.start.Len() > 0 {
		return b.start.Read(p)
	}
	if r := b.request; b.outcome == nil {
		select {
		case <-time.After(keepAliveEvery):
			return copy(p, " "), nil
		case <-b.served:
		}
		if r.response.StatusCode() != http.StatusOK && !slices.Contains(failInBody, r.op) {
			return 0, errors.New("the request failed after its answer had begun")
		}
		b.outcome = b.server.newDocument(r.conn, bytes.TrimPrefix(r.response.SwapBody(nil), []byte(xml.Header)))
	}
	return b.outcome.Read(p)
}

// Close waits for the operation, since the HTTP server then reuses the request.
func (b *lateBody) Close() error {
	if b.outcome != nil {
		return b.outcome.Close()
	}
	b.request.conn.gone(errClientGone)
	<-b.served
	return nil
}
