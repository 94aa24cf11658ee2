package importer

import (
	"bytes"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

// The SDK reads the source's answers. This file adds what it lacks: a bound on silence, a check that a document is the one that was
// asked for, and errors that cannot be taken for a gateway's.

const (
	sourceSilence = time.Minute
	longestAnswer = 64 << 20 // of XML

	notImplemented = "NotImplemented"
)

// noLock are the codes by which S3, MinIO, Ceph and SeaweedFS say that a bucket has no Object Lock, or a version no retention or hold.
var noLock = []string{"NoSuchObjectLockConfiguration", "ObjectLockConfigurationNotFoundError", "NoSuchObjectLegalHold"}

// sourceError is a failure of the source, which no other gateway would mend.
type sourceError struct {
	status        int // zero if no answer came
	code, message string
	brokenOff     bool // in the middle of a body, after which the SDK does not try again
}

var errChanged = &sourceError{status: http.StatusNotFound, code: "NoSuchVersion"}

func (e *sourceError) Error() string {
	if e.status == 0 {
		return fmt.Sprintf("the source failed: %.300q", e.message)
	} else if e.code == "NoSuchKey" || e.code == "NoSuchVersion" {
		return "it changed at the source meanwhile"
	}
	return fmt.Sprintf("the source answered %d %.300q", e.status, strings.TrimSpace(e.code+" "+e.message))
}

// aboutTheKey says that the source serves, and has refused this one key, as it does with one that is archived.
func (e *sourceError) aboutTheKey() bool {
	return e.status/100 == 4 && e.status != http.StatusRequestTimeout && e.status != http.StatusTooManyRequests
}

// fromSource turns an error of the SDK's into a sourceError.
func fromSource(err error) error {
	if err == nil {
		return nil
	}
	failure := &sourceError{message: err.Error()}
	if answer, ok := errors.AsType[*smithyhttp.ResponseError](err); ok {
		failure.status, failure.message = answer.HTTPStatusCode(), answer.Err.Error()
	}
	if told, ok := errors.AsType[smithy.APIError](err); ok {
		failure.code, failure.message = told.ErrorCode(), told.ErrorMessage()
	}
	return failure
}

func hasStatus(err error, statuses ...int) bool {
	refusal, ok := errors.AsType[*sourceError](err)
	return ok && slices.Contains(statuses, refusal.status)
}

// hasCode is false of a denial, whatever its code.
func hasCode(err error, codes ...string) bool {
	refusal, ok := errors.AsType[*sourceError](err)
	return ok && slices.Contains(codes, refusal.code) && refusal.status != http.StatusForbidden
}

// roundTrip follows no redirect, so the key signs only for the host that was named.
func (s *Source) roundTrip(r *http.Request) (*http.Response, error) {
	ctx, cancel := context.WithCancelCause(r.Context())
	body := &sourceBody{cancel: cancel, silence: time.AfterFunc(sourceSilence, func() { cancel(errors.New("it has stopped sending")) })}
	answer, err := s.Transport.RoundTrip(r.WithContext(ctx))
	body.silence.Stop()
	if err != nil {
		cancel(nil)
		return nil, err
	}
	body.ReadCloser, answer.Body = answer.Body, body
	if answer.StatusCode >= 300 {
		answer.Body = http.MaxBytesReader(nil, body, longestAnswer)
	}
	return answer, nil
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
		return n, &sourceError{message: err.Error(), brokenOff: true}
	}
	return n, err
}

func (b *sourceBody) Close() error {
	defer b.cancel(nil)
	return b.ReadCloser.Close()
}

// element is one of a document's, without its content.
type element struct{ XMLName xml.Name }

// expect makes a call fail, and be tried again, unless it gets a whole document whose root's name ends with root. The SDK would take
// an empty answer, or another document, for one that says "none". children, unless it is nil, is given the root's in their order.
func expect(root string, children *[]element) func(*s3.Options) {
	return func(o *s3.Options) {
		next := o.HTTPClient
		o.HTTPClient = smithyhttp.ClientDoFunc(func(r *http.Request) (*http.Response, error) {
			answer, err := next.Do(r)
			if err != nil || answer.StatusCode >= 300 {
				return answer, err
			}
			defer answer.Body.Close()
			text, err := io.ReadAll(io.LimitReader(answer.Body, longestAnswer))
			if err != nil {
				return nil, err
			}
			var document struct {
				XMLName  xml.Name
				Children []element `xml:",any"`
			}
			if xml.Unmarshal(text, &document) != nil || !strings.HasSuffix(document.XMLName.Local, root) {
				return nil, fmt.Errorf("its answer is no <%s>, but: %.100s", root, text)
			}
			if children != nil {
				*children = document.Children
			}
			buffered := *answer
			buffered.Body = io.NopCloser(bytes.NewReader(text))
			return &buffered, nil
		})
	}
}
