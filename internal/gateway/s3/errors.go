package s3

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"

	"github.com/valyala/fasthttp"
	"github.com/versity/versitygw/s3err"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/gateway/admission"
)

var (
	errAccessDenied = s3err.GetAPIError(s3err.ErrAccessDenied)
	errSignature    = s3err.GetAPIError(s3err.ErrSignatureDoesNotMatch)
	errMalformedXML = s3err.GetAPIError(s3err.ErrMalformedXML)
	errNotModified  = s3err.GetAPIError(s3err.ErrNotModified)
	errNoMatch      = s3err.GetPreconditionFailedErr(s3err.ConditionIfMatch)
	errOvertaken    = refusal(http.StatusServiceUnavailable, "SlowDown", "The object is replaced faster than it is read.")
	errSlowClient   = refusal(http.StatusBadRequest, "RequestTimeout", "The request was sent too slowly.")
	// 499 is nginx's name for it. Only the metrics see it, unless the client has closed just its own direction.
	errClientGone = refusal(499, "ClientClosedRequest", "The client closed its connection before the answer.")
)

func refusal(status int, code, format string, args ...any) s3err.APIError {
	return s3err.APIError{HTTPStatusCode: status, Code: code, Description: fmt.Sprintf(format, args...)}
}

func invalidArgument(format string, args ...any) s3err.APIError {
	return refusal(http.StatusBadRequest, "InvalidArgument", format, args...)
}

func notImplemented(format string, args ...any) s3err.APIError {
	return refusal(http.StatusNotImplemented, "NotImplemented", "This archive does not offer "+format+".", args...)
}

// answers are the S3 names of the archive's and the catalog's errors. The client also gets their text.
var answers = []struct {
	cause  error
	status int
	code   string
}{
	{catalog.ErrNoSuchBucket, http.StatusNotFound, "NoSuchBucket"},
	{catalog.ErrNoSuchKey, http.StatusNotFound, "NoSuchKey"},
	{catalog.ErrNoSuchVersion, http.StatusNotFound, "NoSuchVersion"},
	{catalog.ErrNoSuchUpload, http.StatusNotFound, "NoSuchUpload"},
	{catalog.ErrNoSuchAccessKey, http.StatusForbidden, "InvalidAccessKeyId"},
	{catalog.ErrBucketExists, http.StatusConflict, "BucketAlreadyOwnedByYou"},
	{catalog.ErrBucketNotEmpty, http.StatusConflict, "BucketNotEmpty"},
	{catalog.ErrVersionedWriteOnce, http.StatusConflict, "InvalidBucketState"},
	{catalog.ErrNotEnabled, http.StatusConflict, "InvalidBucketState"},
	{catalog.ErrLockedVersioning, http.StatusConflict, "InvalidBucketState"},
	{catalog.ErrLocked, http.StatusForbidden, "AccessDenied"},
	{catalog.ErrNoLocking, http.StatusBadRequest, "InvalidRequest"},
	{catalog.ErrPastDate, http.StatusBadRequest, "InvalidArgument"},
	{catalog.ErrPrecondition, http.StatusPreconditionFailed, "PreconditionFailed"},
	{catalog.ErrReplaced, http.StatusConflict, "OperationAborted"},
	{catalog.ErrWriteOnce, http.StatusForbidden, "AccessDenied"},
	{catalog.ErrNotPublic, http.StatusForbidden, "AccessDenied"},
	{catalog.ErrAddOnly, http.StatusForbidden, "AccessDenied"},
	{catalog.ErrQuota, http.StatusForbidden, "QuotaExceeded"},
	{catalog.ErrPartChanged, http.StatusBadRequest, "InvalidPart"},
	{catalog.ErrInvalid, http.StatusBadRequest, "InvalidRequest"},
	{catalog.ErrAbandoned, http.StatusServiceUnavailable, "ServiceUnavailable"},
	{catalog.ErrUnavailable, http.StatusServiceUnavailable, "ServiceUnavailable"},
	{catalog.ErrUnknown, http.StatusServiceUnavailable, "ServiceUnavailable"},
	{catalog.ErrContended, http.StatusServiceUnavailable, "SlowDown"},
	{catalog.ErrEnding, http.StatusServiceUnavailable, "SlowDown"},
	{admission.ErrOverloaded, http.StatusServiceUnavailable, "SlowDown"},
	{catalog.ErrFull, http.StatusInsufficientStorage, "InsufficientStorage"},
	{stripe.ErrNoSpace, http.StatusInsufficientStorage, "InsufficientStorage"},
	{stripe.ErrNoPlacement, http.StatusServiceUnavailable, "ServiceUnavailable"},
	{stripe.ErrNoKey, http.StatusServiceUnavailable, "ServiceUnavailable"},
	{stripe.ErrUnreadable, http.StatusServiceUnavailable, "ServiceUnavailable"},
	{context.DeadlineExceeded, http.StatusServiceUnavailable, "ServiceUnavailable"},
}

// translate says what the client is told about an error.
// sentences are S3's own, for the refusals that clients such as Terraform's provider recognise by their message.
var sentences = map[error]string{
	catalog.ErrLockedVersioning: "An Object Lock configuration is present on this bucket, so the versioning state cannot be changed",
	catalog.ErrNoLocking:        "Bucket is missing Object Lock Configuration",
}

func translate(err error) s3err.S3Error {
	if known, ok := errors.AsType[s3err.S3Error](err); ok {
		return known
	}
	if unmet, ok := errors.AsType[catalog.UnmetCondition](err); ok { // clients tell by its name that a key exists
		return s3err.GetPreconditionFailedErr(s3err.Condition(unmet))
	}
	for _, a := range answers {
		if sentence := sentences[a.cause]; sentence != "" && errors.Is(err, a.cause) {
			return refusal(a.status, a.code, "%s (%v).", sentence, err)
		} else if errors.Is(err, a.cause) {
			return refusal(a.status, a.code, "%v", err)
		}
	}
	return s3err.GetAPIError(s3err.ErrInternalError)
}

func writeError(answer *fasthttp.Response, e s3err.S3Error, requestID string) {
	answer.SetStatusCode(e.StatusCode())
	if e.StatusCode() == http.StatusNotModified { // it has no body, and a cache gives its headers to the object
		return
	}
	answer.Header.SetContentType("application/xml")
	answer.SetBody(e.XMLBody(requestID, ""))
}

// refuseUnparsed answers a request that never reached handle.
func refuseUnparsed(c *fasthttp.RequestCtx, err error) {
	if headOf(c.Conn()).resume(nil, err) {
		underlying(c.Conn()).unread.Store(true)
		return
	}
	if _, bare := err.(net.Error); bare && len(c.Request.Header.RawHeaders()) == 0 {
		// Not a byte came: fasthttp wraps the error once one has. A client that opened the connection
		// for later would take an error for its first request's answer.
		underlying(c.Conn()).Close()
		return
	}
	underlying(c.Conn()).unread.Store(true)
	var answer s3err.S3Error = s3err.GetAPIError(s3err.ErrCannotParseHTTPRequest)
	if _, ok := errors.AsType[*fasthttp.ErrSmallBuffer](err); ok {
		answer = s3err.GetRequestHeaderSectionTooLargeErr(maxHeaderBytes)
	} else if e, ok := errors.AsType[net.Error](err); ok && e.Timeout() {
		answer = errSlowClient
	} else if errors.Is(err, io.ErrUnexpectedEOF) {
		answer = s3err.GetAPIError(s3err.ErrIncompleteBody)
	}
	writeError(&c.Response, answer, "")
}
