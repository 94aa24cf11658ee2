package importer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awsmiddleware "github.com/aws/aws-sdk-go-v2/aws/middleware"
	"github.com/aws/aws-sdk-go-v2/aws/ratelimit"
	"github.com/aws/aws-sdk-go-v2/aws/retry"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

const (
	tries      = 5
	firstPause = 200 * time.Millisecond
)

// pauseAfter is the wait after a number of tries, from 1 on.
func pauseAfter(tried int) time.Duration { return firstPause << (2 * (tried - 1)) }

// Source is a bucket of another S3 server. It is only read.
type Source struct {
	URL    *url.URL
	Bucket string
	Region string // Open corrects it if the server names another
	Key    aws.Credentials
	// ReadTwice says that its ETags only look like MD5s.
	ReadTwice bool
	// Transport is nil for the network.
	Transport http.RoundTripper

	client      *s3.Client
	versioned   bool // it has, or has had, versioning
	locking     bool
	randomETags bool // see noteRandomETags
}

// Open checks the key and the bucket, and learns its settings.
func (s *Source) Open(ctx context.Context) error {
	if s.Transport == nil {
		t := http.DefaultTransport.(*http.Transport).Clone()
		t.DisableCompression = true // or an object with Content-Encoding: gzip would be unpacked
		t.MaxIdleConns, t.MaxIdleConnsPerHost = keysAtOnce, keysAtOnce
		s.Transport = t
	}
	s.connect()
	_, err := s.client.HeadBucket(ctx, &s3.HeadBucketInput{Bucket: &s.Bucket}, func(o *s3.Options) { o.Retryer = aws.NopRetryer{} })
	if refusal, ok := errors.AsType[*smithyhttp.ResponseError](err); ok && refusal.Response.Header.Get("X-Amz-Bucket-Region") != "" {
		s.Region = refusal.Response.Header.Get("X-Amz-Bucket-Region")
		s.connect()
	}

	versioning, err := s.client.GetBucketVersioning(ctx, &s3.GetBucketVersioningInput{Bucket: &s.Bucket}, expect("VersioningConfiguration", nil))
	if err = fromSource(err); hasCode(err, notImplemented) || err == nil && versioning.Status == "" {
		return nil
	} else if err != nil {
		return fmt.Errorf("cannot ask whether %s has versions: %w", s.Bucket, err)
	}
	s.versioned = true

	lock, err := s.client.GetObjectLockConfiguration(ctx, &s3.GetObjectLockConfigurationInput{Bucket: &s.Bucket}, expect("ObjectLockConfiguration", nil))
	if err = fromSource(err); err != nil && !hasCode(err, append(noLock, notImplemented)...) {
		return fmt.Errorf("cannot ask whether %s has Object Lock: %w", s.Bucket, err)
	}
	s.locking = err == nil && lock.ObjectLockConfiguration.ObjectLockEnabled == types.ObjectLockEnabledEnabled
	return nil
}

func (s *Source) connect() {
	s.client = s3.New(s3.Options{
		BaseEndpoint: new(s.URL.String()), UsePathStyle: true, Region: s.Region, Credentials: credentials.StaticCredentialsProvider{Value: s.Key},
		HTTPClient: smithyhttp.ClientDoFunc(s.roundTrip),
		Retryer: retry.NewStandard(func(o *retry.StandardOptions) {
			o.MaxAttempts, o.RateLimiter = tries, ratelimit.None
			o.Backoff = retry.BackoffDelayerFunc(func(tried int, _ error) (time.Duration, error) { return pauseAfter(tried), nil })
			o.Retryables = append(o.Retryables, retry.RetryableHTTPStatusCode{Codes: map[int]struct{}{http.StatusRequestTimeout: {}, http.StatusTooManyRequests: {}}})
		}),
	})
}

// Close ends the idle connections.
func (s *Source) Close() { (&http.Client{Transport: s.Transport}).CloseIdleConnections() }

// id is nil in a bucket that has never had versioning.
func (v version) id() *string {
	if v.VersionId == "" {
		return nil
	}
	return &v.VersionId
}

// withChecksum asks for a version's checksum. With ChecksumMode the SDK would also compute it, which the gateway does anyway.
var withChecksum = s3.WithAPIOptions(smithyhttp.SetHeaderValue("X-Amz-Checksum-Mode", string(types.ChecksumModeEnabled)))

// headersOf gives an answer's as they came, since the SDK's fields leave out or rewrite some.
func headersOf(m middleware.Metadata) http.Header {
	return awsmiddleware.GetRawResponse(m).(*smithyhttp.Response).Header
}

func bareETag(etag *string) string {
	return strings.Trim(strings.TrimPrefix(aws.ToString(etag), "W/"), `"`)
}

// checkETag says whether an answer is of the version as it was listed. If-Match would not do: SeaweedFS compares that with
// the current version, whichever is asked for.
func (v version) checkETag(etag *string) error {
	if got := bareETag(etag); got != v.ETag && got != "" && v.ETag != "" {
		return errChanged
	}
	return nil
}

// head gives a version's headers.
func (s *Source) head(ctx context.Context, v version) (http.Header, error) {
	out, err := s.client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: &s.Bucket, Key: &v.Key, VersionId: v.id()}, withChecksum)
	if err != nil {
		return nil, fromSource(err)
	}
	return headersOf(out.ResultMetadata), v.checkETag(out.ETag)
}

// partLength is negative if the source does not say.
func (s *Source) partLength(ctx context.Context, v version, part int) (int64, error) {
	out, err := s.client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: &s.Bucket, Key: &v.Key, VersionId: v.id(), PartNumber: new(int32(part))})
	if err = fromSource(err); err == nil && out.ContentLength != nil {
		return *out.ContentLength, nil
	} else if hasStatus(err, http.StatusBadRequest, http.StatusRequestedRangeNotSatisfiable, http.StatusNotImplemented) {
		err = nil
	}
	return -1, err
}

// has says whether a key has a current version.
func (s *Source) has(ctx context.Context, key string) (bool, error) {
	_, err := s.client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: &s.Bucket, Key: &key})
	if err = fromSource(err); hasStatus(err, http.StatusNotFound) {
		return false, nil
	}
	return true, err
}

// span is some of a version's bytes.
type span struct{ offset, length int64 }

func (s *Source) get(ctx context.Context, v version, sp span) (http.Header, io.ReadCloser, error) {
	in, wanted := &s3.GetObjectInput{Bucket: &s.Bucket, Key: &v.Key, VersionId: v.id()}, ""
	if sp.length != v.Size {
		wanted = fmt.Sprintf("bytes %d-%d/%d", sp.offset, sp.offset+sp.length-1, v.Size)
		in.Range = new(fmt.Sprintf("bytes=%d-%d", sp.offset, sp.offset+sp.length-1))
	}
	out, err := s.client.GetObject(ctx, in, withChecksum, func(o *s3.Options) { o.ResponseChecksumValidation = aws.ResponseChecksumValidationWhenRequired })
	if err != nil {
		return nil, nil, fromSource(err)
	}
	err = v.checkETag(out.ETag)
	if err == nil && (aws.ToString(out.ContentRange) != wanted || out.ContentLength != nil && *out.ContentLength != sp.length) {
		err = &sourceError{status: http.StatusOK, message: fmt.Sprintf("with %d bytes in the place of %d from %d", aws.ToInt64(out.ContentLength), sp.length, sp.offset)}
	}
	if err != nil {
		out.Body.Close()
		return nil, nil, err
	}
	return headersOf(out.ResultMetadata), out.Body, nil
}
