package importer

import (
	"context"
	"crypto/md5"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"golang.org/x/sync/errgroup"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/rpc/failover"
)

// Bytes go from the source's answer straight into a request to a gateway, which takes their MD5. No version is published until
// that has been compared with the source's ETag, or with a second reading where the ETag is no MD5.

// A large object or part counts for about as much as a gateway holds of it, so that clients keep their share of that memory.
const (
	largeBytes  = 1 << 20
	leastSeat   = 16 << 20
	mostSeat    = 64 << 20 // a longer one is stored while it arrives
	bytesAtOnce = 16 * mostSeat
	partsAtOnce = bytesAtOnce / leastSeat
)

const (
	headsAtOnce   = 16
	longestPut    = 5 << 30
	shortestPart  = 5 << 20
	ownPartBytes  = 64 << 20 // where the source does not tell its own
	abortLimit    = 10 * time.Second
	checksumStart = "X-Amz-Checksum-"
)

const (
	errSpoilt keyError = "its bytes do not have the MD5 or the checksum that the source states, so it is damaged there or on the way; " +
		"if the source's ETags are no MD5s, run with --read-twice"
	errOvertook keyError = "it changed here meanwhile"
)

// transfer is the copy of one version.
type transfer struct {
	*Job
	version
	step catalog.Import
}

// run says whether the source's ETag has proved the bytes.
func (t transfer) run(ctx context.Context) (byETag bool, err error) {
	if t.isMarker {
		return true, t.call(ctx, func(client *s3.Client) error {
			_, err := client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &t.Bucket, Key: &t.Key}, t.withStep)
			return err
		})
	}
	sum, parts := parseETag(t.ETag)
	if parts == 0 && t.Size <= longestPut {
		return t.whole(ctx, sum)
	}
	return t.inParts(ctx, sum, parts)
}

// parseETag gives no sum for one that has another form than S3's.
func parseETag(etag string) (sum []byte, parts int) {
	digits, count, inParts := strings.Cut(etag, "-")
	sum, err := hex.DecodeString(digits)
	parts, _ = strconv.Atoi(count)
	if err != nil || len(sum) != md5.Size || inParts && (parts < 1 || parts > catalog.MaxParts) {
		return nil, 0
	}
	return sum, parts
}

// hidesMD5 says that the ETag only looks like an MD5, as under KMS.
func (v version) hidesMD5(h http.Header) bool {
	return v.noMD5 || strings.HasPrefix(h.Get("X-Amz-Server-Side-Encryption"), "aws:kms")
}

func (t transfer) whole(ctx context.Context, sum []byte) (byETag bool, _ error) {
	byETag = sum != nil
	err := t.send(ctx, span{0, t.Size}, func(client *s3.Client, from http.Header, body io.Reader) (err error) {
		if sum == nil || byETag && t.hidesMD5(from) {
			byETag = false
			if sum, err = t.sumOf(ctx, span{0, t.Size}); err != nil {
				return err
			}
		}
		kept, err := t.Source.headersFor(ctx, t.version, from, t.catalog.Now())
		if err != nil {
			return err
		}
		if name, value := checksumOf(from); name != "" && !strings.Contains(value, "-") {
			kept.Set(name, value)
		}
		_, err = client.PutObject(ctx, &s3.PutObjectInput{
			Bucket: &t.Bucket, Key: &t.Key, Body: body, ContentLength: &t.Size, ContentMD5: new(base64.StdEncoding.EncodeToString(sum)),
		}, streamed, withHeaders(kept), t.withStep)
		return err
	})
	return byETag, err
}

// inParts cuts the copy where the original was cut, on which its ETag depends.
func (t transfer) inParts(ctx context.Context, sum []byte, count int) (byETag bool, _ error) {
	described, err := t.Source.head(ctx, t.version)
	if err != nil {
		return false, err
	}
	spans, err := t.sourceParts(ctx, count)
	if err != nil {
		return false, err
	}
	byETag = spans != nil && !t.hidesMD5(described)
	if spans == nil {
		spans = evenParts(t.Size)
	}
	upload, err := t.begin(ctx, described)
	if err != nil {
		return false, err
	}
	parts, sums := make([]types.CompletedPart, len(spans)), make([][]byte, len(spans))
	copies, copying := errgroup.WithContext(ctx)
	copies.SetLimit(partsAtOnce)
	for i, sp := range spans {
		copies.Go(func() (err error) {
			sums[i], err = t.part(copying, upload, i+1, sp, !byETag)
			parts[i] = types.CompletedPart{PartNumber: new(int32(i + 1)), ETag: new(hex.EncodeToString(sums[i]))}
			return err
		})
	}
	err = copies.Wait()
	if err == nil && byETag && md5.Sum(slices.Concat(sums...)) != [md5.Size]byte(sum) {
		err = errSpoilt
	} else if err == nil {
		err = t.call(ctx, func(client *s3.Client) error {
			_, err := client.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{
				Bucket: &t.Bucket, Key: &t.Key, UploadId: upload, MultipartUpload: &types.CompletedMultipartUpload{Parts: parts},
			}, t.withStep)
			return err
		})
	}
	if err != nil {
		t.abort(ctx, upload)
	}
	return byETag, err
}

// sourceParts is nil if the source does not say where it has cut the version, or the archive could not cut it there.
func (t transfer) sourceParts(ctx context.Context, count int) ([]span, error) {
	spans := make([]span, count)
	heads, asking := errgroup.WithContext(ctx)
	heads.SetLimit(headsAtOnce)
	for i := range spans {
		heads.Go(func() (err error) {
			spans[i].length, err = t.Source.partLength(asking, t.version, i+1)
			return err
		})
	}
	if err := heads.Wait(); err != nil {
		return nil, err
	}
	var end int64
	for i, sp := range spans {
		if sp.length < 0 || sp.length > longestPut || sp.length < shortestPart && i < count-1 {
			return nil, nil
		}
		spans[i].offset, end = end, end+sp.length
	}
	if end != t.Size || count == 0 {
		return nil, nil
	}
	return spans, nil
}

func evenParts(size int64) (spans []span) {
	length := max(ownPartBytes, size/catalog.MaxParts+1)
	for at := int64(0); at < size || spans == nil; at += length {
		spans = append(spans, span{at, min(length, size-at)})
	}
	return spans
}

func (t transfer) begin(ctx context.Context, from http.Header) (upload *string, _ error) {
	kept, err := t.Source.headersFor(ctx, t.version, from, t.catalog.Now())
	if err != nil {
		return nil, err
	}
	if name, value := checksumOf(from); name != "" {
		algorithm := strings.ToUpper(strings.TrimPrefix(name, checksumStart))
		kept.Set(checksumStart+"Algorithm", algorithm)
		if strings.HasPrefix(algorithm, "CRC") && !strings.Contains(value, "-") {
			kept.Set(checksumStart+"Type", string(types.ChecksumTypeFullObject))
		}
	}
	err = t.call(ctx, func(client *s3.Client) error {
		out, err := client.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: &t.Bucket, Key: &t.Key}, withHeaders(kept), t.withStep)
		if err == nil {
			upload = out.UploadId
		}
		return err
	})
	return upload, err
}

// part gives the MD5 of what the gateway has stored.
func (t transfer) part(ctx context.Context, upload *string, number int, sp span, twice bool) (sum []byte, _ error) {
	err := t.send(ctx, sp, func(client *s3.Client, _ http.Header, body io.Reader) error {
		out, err := client.UploadPart(ctx, &s3.UploadPartInput{
			Bucket: &t.Bucket, Key: &t.Key, UploadId: upload, PartNumber: new(int32(number)), Body: body, ContentLength: &sp.length,
		}, streamed)
		if err != nil {
			return err
		}
		sum, _ = parseETag(strings.Trim(aws.ToString(out.ETag), `"`))
		if !twice {
			return nil
		}
		again, err := t.sumOf(ctx, sp)
		if err == nil && !slices.Equal(sum, again) {
			return errSpoilt
		}
		return err
	})
	return sum, err
}

// abort may fail, since the upload then expires.
func (t transfer) abort(ctx context.Context, upload *string) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), abortLimit)
	defer cancel()
	_ = t.call(ctx, func(client *s3.Client) error {
		_, err := client.AbortMultipartUpload(ctx, &s3.AbortMultipartUploadInput{Bucket: &t.Bucket, Key: &t.Key, UploadId: upload})
		return err
	})
}

func (t transfer) open(ctx context.Context, sp span) (http.Header, io.ReadCloser, error) {
	if sp.length == 0 && t.Size > 0 { // a last part, which no range can name
		return nil, http.NoBody, nil
	}
	return t.Source.get(ctx, t.version, sp)
}

func (t transfer) sumOf(ctx context.Context, sp span) ([]byte, error) {
	_, body, err := t.open(ctx, sp)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	sum := md5.New()
	if _, err := io.Copy(sum, body); err != nil {
		return nil, err
	}
	return sum.Sum(nil), nil
}

// send opens some bytes at the source anew for each try at a gateway.
func (t transfer) send(ctx context.Context, sp span, put func(*s3.Client, http.Header, io.Reader) error) error {
	if sp.length >= largeBytes {
		seat := min(max(sp.length, leastSeat), mostSeat)
		if err := t.seats.Acquire(ctx, seat); err != nil {
			return err
		}
		defer t.seats.Release(seat)
	}
	err := t.call(ctx, func(client *s3.Client) error {
		from, body, err := t.open(ctx, sp)
		if err != nil {
			return err
		}
		defer body.Close()
		return put(client, from, body)
	})
	if err == nil {
		t.sent.Add(sp.length)
	}
	return err
}

// call tries one gateway after another, and after a pause all again, unless one refuses.
func (j *Job) call(ctx context.Context, try func(*s3.Client) error) error {
	for tried := 1; ; tried++ {
		var lasting bool
		err := j.Gateways(ctx, func(client *s3.Client) error {
			err := try(client)
			if failure, ok := errors.AsType[*sourceError](err); ok {
				lasting = !failure.brokenOff
				return failover.Final(failure)
			} else if refusal := refusalIn(err); refusal != nil {
				lasting = true
				return failover.Final(refusal)
			}
			return err
		})
		if err == nil || lasting || tried == tries || pace.Sleep(ctx, pauseAfter(tried)) != nil {
			return err
		}
	}
}

// refusalIn is nil unless another try would fail too.
func refusalIn(err error) error {
	told, isS3 := errors.AsType[smithy.APIError](err)
	answer, answered := errors.AsType[*smithyhttp.ResponseError](err)
	switch {
	case errors.Is(err, errSpoilt), isS3 && told.ErrorCode() == "BadDigest":
		return errSpoilt
	case !isS3 || !answered || slices.Contains([]string{"RequestTimeout", "IncompleteBody", "InternalError", "ServiceUnavailable", "SlowDown"}, told.ErrorCode()):
		return nil
	case told.ErrorCode() == "PreconditionFailed":
		return errOvertook
	case answer.HTTPStatusCode() == http.StatusBadGateway || answer.HTTPStatusCode() == http.StatusServiceUnavailable || answer.HTTPStatusCode() == http.StatusGatewayTimeout:
		return nil // from a load balancer
	}
	refusal := fmt.Sprintf("the archive answered %s: %s", told.ErrorCode(), told.ErrorMessage())
	if answer.HTTPStatusCode() == http.StatusBadRequest { // as for too long a name
		return keyError(refusal)
	}
	return errors.New(refusal)
}

// checksumOf gives the header of a version's checksum, if it has one.
func checksumOf(from http.Header) (name, value string) {
	for _, algorithm := range types.ChecksumAlgorithm("").Values() {
		if name := checksumStart + string(algorithm); from.Get(name) != "" {
			return name, from.Get(name)
		}
	}
	return "", ""
}

func (t transfer) withStep(o *s3.Options) {
	o.APIOptions = append(o.APIOptions, smithyhttp.SetHeaderValue(catalog.ImportHeader, t.step.String()))
	o.Retryer = aws.NopRetryer{} // call does that
}

func withHeaders(h http.Header) func(*s3.Options) {
	return func(o *s3.Options) {
		for name := range h {
			o.APIOptions = append(o.APIOptions, smithyhttp.SetHeaderValue(name, h.Get(name)))
		}
	}
}

// streamed lets the SDK send a body that it can read only once.
func streamed(o *s3.Options) {
	o.APIOptions = append(o.APIOptions, v4.SwapComputePayloadSHA256ForUnsignedPayloadMiddleware)
	o.RequestChecksumCalculation, o.Retryer = aws.RequestChecksumCalculationWhenRequired, aws.NopRetryer{}
}
