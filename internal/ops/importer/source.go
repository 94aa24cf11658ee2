package importer

import (
	"context"
	"crypto/sha256"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/smithy-go/encoding/httpbinding"

	"github.com/regrow-archive/regrow/internal/base/pace"
)

const (
	sourceSilence = time.Minute
	tries         = 5
	firstPause    = 200 * time.Millisecond
	longestAnswer = 64 << 20 // of XML
)

// Source is a bucket of another S3 server. It is only read. The SDK's client is not used, since that parts a key's versions from its
// delete markers, and changes some headers.
type Source struct {
	URL    *url.URL
	Bucket string
	Region string // Open corrects it if the server names another
	Key    aws.Credentials

	transport *http.Transport
	signer    *v4.Signer
	versioned bool // it has, or has had, versioning
	locking   bool
}

// sourceError is a failure of the source, which no other gateway would mend.
type sourceError struct {
	status        int // zero if no answer came
	Code, Message string
	Region        string
}

func (e *sourceError) Error() string {
	if e.status == 0 {
		return "the source failed: " + e.Message
	} else if e.status == http.StatusPreconditionFailed || e.Code == "NoSuchKey" || e.Code == "NoSuchVersion" {
		return "it changed at the source meanwhile"
	}
	return strings.TrimSpace(fmt.Sprintf("the source answered %d %s %.300s", e.status, e.Code, e.Message))
}

func (e *sourceError) passes() bool {
	return e.status == 0 || e.status == http.StatusTooManyRequests || e.status >= 500 && e.status != http.StatusNotImplemented
}

func hasStatus(err error, status int) bool {
	refusal, ok := errors.AsType[*sourceError](err)
	return ok && refusal.status == status
}

func hasCode(err error, codes ...string) bool {
	refusal, ok := errors.AsType[*sourceError](err)
	return ok && slices.Contains(codes, refusal.Code)
}

// retry calls try again, after growing pauses, while its error may pass.
func retry(ctx context.Context, passes func(error) bool, try func() error) error {
	for n := 0; ; n++ {
		if err := try(); err == nil || n == tries-1 || !passes(err) || pace.Sleep(ctx, firstPause<<(2*n)) != nil {
			return err
		}
	}
}

func sourceMayRecover(err error) bool {
	failure, ok := errors.AsType[*sourceError](err)
	return ok && failure.passes()
}

// Open checks the key and the bucket, and learns its settings.
func (s *Source) Open(ctx context.Context) error {
	s.transport = http.DefaultTransport.(*http.Transport).Clone()
	s.transport.DisableCompression = true // or an object with Content-Encoding: gzip would be unpacked
	s.transport.MaxIdleConns, s.transport.MaxIdleConnsPerHost = keysAtOnce, keysAtOnce
	s.signer = v4.NewSigner(func(o *v4.SignerOptions) { o.DisableURIPathEscaping = true })
	var versioning struct{ Status string }
	err := s.document(ctx, "", url.Values{"versioning": {""}}, &versioning)
	if refusal, ok := errors.AsType[*sourceError](err); ok && refusal.Region != "" && refusal.Region != s.Region {
		s.Region = refusal.Region
		err = s.document(ctx, "", url.Values{"versioning": {""}}, &versioning)
	}
	if err != nil && !hasStatus(err, http.StatusNotImplemented) {
		return fmt.Errorf("cannot ask whether %s has versions: %w", s.Bucket, err)
	}
	s.versioned = versioning.Status == "Enabled" || versioning.Status == "Suspended"
	if !s.versioned {
		return nil
	}
	var lock struct{ ObjectLockEnabled string }
	err = s.document(ctx, "", url.Values{"object-lock": {""}}, &lock)
	s.locking = lock.ObjectLockEnabled == "Enabled"
	if sourceMayRecover(err) || hasStatus(err, http.StatusForbidden) { // servers have many other ways to say that there is none
		return fmt.Errorf("cannot ask whether %s has Object Lock: %w", s.Bucket, err)
	}
	return nil
}

// Close ends the idle connections.
func (s *Source) Close() { s.transport.CloseIdleConnections() }

var noBody = fmt.Sprintf("%x", sha256.Sum256(nil))

// send follows no redirect, so the key signs only for the host that was named.
func (s *Source) send(ctx context.Context, method, key string, query url.Values, header http.Header) (*http.Response, error) {
	target := *s.URL
	target.Path = strings.TrimSuffix(target.Path, "/") + "/" + s.Bucket
	if key != "" {
		target.Path += "/" + key
	}
	target.RawPath, target.RawQuery = httpbinding.EscapePath(target.Path, false), query.Encode()
	r := &http.Request{Method: method, URL: &target, Header: http.Header{"X-Amz-Content-Sha256": {noBody}}}
	for name, values := range header {
		r.Header[name] = values
	}
	if err := s.signer.SignHTTP(ctx, s.Key, r, noBody, "s3", s.Region, time.Now()); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	body := &sourceBody{cancel: cancel, silence: time.AfterFunc(sourceSilence, func() { cancel(errors.New("it has stopped sending")) })}
	answer, err := s.transport.RoundTrip(r.WithContext(ctx))
	body.silence.Stop()
	if err != nil {
		cancel(nil)
		return nil, &sourceError{Message: err.Error()}
	}
	body.ReadCloser, answer.Body = answer.Body, body
	if answer.StatusCode < 300 {
		return answer, nil
	}
	defer body.Close()
	refusal := &sourceError{status: answer.StatusCode, Region: answer.Header.Get("X-Amz-Bucket-Region")}
	_ = xml.NewDecoder(io.LimitReader(body, longestAnswer)).Decode(refusal) // a HEAD or a proxy gives none
	return nil, refusal
}

// sourceBody bounds each wait for bytes, and marks its errors as the source's.
type sourceBody struct {
	io.ReadCloser
	cancel  context.CancelCauseFunc
	silence *time.Timer
}

func (b *sourceBody) Read(p []byte) (int, error) {
	b.silence.Reset(sourceSilence)
	defer b.silence.Stop()
	n, err := b.ReadCloser.Read(p)
	if err != nil && err != io.EOF {
		return n, &sourceError{Message: err.Error()}
	}
	return n, err
}

func (b *sourceBody) Close() error {
	defer b.cancel(nil)
	return b.ReadCloser.Close()
}

func (s *Source) document(ctx context.Context, key string, query url.Values, into any) error {
	var text []byte
	err := retry(ctx, sourceMayRecover, func() error {
		answer, err := s.send(ctx, http.MethodGet, key, query, nil)
		if err != nil {
			return err
		}
		defer answer.Body.Close()
		text, err = io.ReadAll(io.LimitReader(answer.Body, longestAnswer))
		return err
	})
	if err != nil {
		return err
	} else if err := xml.Unmarshal(text, into); err != nil {
		return fmt.Errorf("the source's answer is not S3's: %w", err)
	}
	return nil
}

func (v version) query() url.Values {
	if v.VersionId == "" {
		return url.Values{}
	}
	return url.Values{"versionId": {v.VersionId}}
}

// pinned are the headers of a read that must be of the version as it was listed.
func (v version) pinned() http.Header {
	return http.Header{"If-Match": {`"` + v.ETag + `"`}, "X-Amz-Checksum-Mode": {"ENABLED"}}
}

// head describes a version, or with a number one of its parts.
func (s *Source) head(ctx context.Context, v version, part int) (answer *http.Response, err error) {
	query := v.query()
	if part > 0 {
		query.Set("partNumber", fmt.Sprint(part))
	}
	err = retry(ctx, sourceMayRecover, func() error {
		if answer, err = s.send(ctx, http.MethodHead, v.Key, query, v.pinned()); err != nil {
			return err
		}
		return answer.Body.Close()
	})
	return answer, err
}

// span is some of a version's bytes.
type span struct{ offset, length int64 }

func (s *Source) get(ctx context.Context, v version, sp span) (*http.Response, error) {
	header, wanted := v.pinned(), ""
	if sp.length != v.Size {
		wanted = fmt.Sprintf("bytes %d-%d/%d", sp.offset, sp.offset+sp.length-1, v.Size)
		header.Set("Range", fmt.Sprintf("bytes=%d-%d", sp.offset, sp.offset+sp.length-1))
	}
	answer, err := s.send(ctx, http.MethodGet, v.Key, v.query(), header)
	if err == nil && (answer.Header.Get("Content-Range") != wanted || answer.ContentLength >= 0 && answer.ContentLength != sp.length) {
		answer.Body.Close()
		return nil, &sourceError{status: answer.StatusCode, Message: fmt.Sprintf("with %d bytes in the place of %d from %d", answer.ContentLength, sp.length, sp.offset)}
	}
	return answer, err
}
