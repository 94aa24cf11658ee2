package undelete

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/rpc/failover"
)

const (
	copiesAtOnce = 16 // of objects or parts, so that a gateway keeps most of its memory for clients
	abortLimit   = 10 * time.Second
)

// Gateways runs a call on one gateway after another, until it succeeds or gives a failover.Final error.
type Gateways func(context.Context, func(*s3.Client) error) error

// copier has gateways copy versions, as any S3 client could. So quotas, admission and the access log all apply.
type copier struct {
	gateways Gateways
	bucket   string
	seats    *semaphore.Weighted
}

func newCopier(gateways Gateways, bucket string) copier {
	return copier{gateways, bucket, semaphore.NewWeighted(copiesAtOnce)}
}

// copy makes a new version with o's bytes, headers, ETag and lock. Its catalog.Basis is that o is kept, and that over is the newest.
func (c copier) copy(ctx context.Context, o, over *catalog.Object) error {
	condition := s3.WithAPIOptions(
		smithyhttp.SetHeaderValue(catalog.NewestHeader, over.Stamp()), smithyhttp.SetHeaderValue(catalog.KeptHeader, o.Stamp()))
	write := c.whole
	if len(o.Parts) > 0 {
		write = c.inParts
	}
	return c.gateways(ctx, func(client *s3.Client) error {
		err := write(ctx, client, o, condition)
		if hasEnded(err) { // which only the gateway's clock can say
			unretained := *o
			unretained.Lock.Retention = catalog.Retention{}
			err = write(ctx, client, &unretained, condition)
		}
		if refusal, ok := errors.AsType[smithy.APIError](err); ok {
			switch refusal.ErrorCode() {
			case "PreconditionFailed", "NoSuchKey":
				return failover.Final(catalog.ErrPrecondition)
			case "InvalidBucketState":
				return failover.Final(catalog.ErrNotEnabled)
			case "NoSuchVersion", "QuotaExceeded", "InsufficientStorage", "AccessDenied":
				return failover.Final(errors.New(refusal.ErrorMessage()))
			}
		}
		return err
	})
}

// hasEnded says that a gateway has refused a retention for its date.
func hasEnded(err error) bool {
	refusal, is := errors.AsType[smithy.APIError](err)
	return is && strings.Contains(refusal.ErrorMessage(), catalog.ErrPastDate.Error())
}

type option = func(*s3.Options)

func withHeader(name, value string) option {
	return s3.WithAPIOptions(smithyhttp.SetHeaderValue(name, value))
}

func withLock(l catalog.Lock) option {
	return func(o *s3.Options) {
		if l.Hold == catalog.HoldOn {
			withHeader("X-Amz-Object-Lock-Legal-Hold", string(l.Hold))(o)
		}
		if l.Mode != "" {
			withHeader("X-Amz-Object-Lock-Mode", string(l.Mode))(o)
			withHeader("X-Amz-Object-Lock-Retain-Until-Date", l.Date().UTC().Format(time.RFC3339Nano))(o)
		}
	}
}

func (c copier) source(o *catalog.Object) *string {
	return new(c.bucket + "/" + url.QueryEscape(o.Key) + "?versionId=" + o.VersionID)
}

func (c copier) whole(ctx context.Context, client *s3.Client, o *catalog.Object, condition option) error {
	if err := c.seats.Acquire(ctx, 1); err != nil {
		return err
	}
	defer c.seats.Release(1)
	_, err := client.CopyObject(ctx, &s3.CopyObjectInput{Bucket: &c.bucket, Key: &o.Key, CopySource: c.source(o)}, condition, withLock(o.Lock))
	return err
}

// inParts cuts the copy where the original was cut, on which its ETag depends.
func (c copier) inParts(ctx context.Context, client *s3.Client, o *catalog.Object, condition option) error {
	upload, err := c.begin(ctx, client, o)
	if err != nil {
		return err
	}
	parts := make([]types.CompletedPart, len(o.Parts))
	copies, copying := errgroup.WithContext(ctx)
	copies.SetLimit(copiesAtOnce)
	var end int64
	for i, p := range o.Parts {
		offset := end
		end += p.Size
		parts[i].PartNumber = new(int32(p.Number))
		copies.Go(func() (err error) {
			parts[i].ETag, err = c.part(copying, client, o, upload, p, offset)
			return err
		})
	}
	if err = copies.Wait(); err == nil {
		_, err = client.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{
			Bucket: &c.bucket, Key: &o.Key, UploadId: upload, MultipartUpload: &types.CompletedMultipartUpload{Parts: parts},
		}, condition)
	}
	if err != nil {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), abortLimit)
		defer cancel()
		// If this fails too, the upload expires.
		_, _ = client.AbortMultipartUpload(ctx, &s3.AbortMultipartUploadInput{Bucket: &c.bucket, Key: &o.Key, UploadId: upload})
	}
	return err
}

func (c copier) begin(ctx context.Context, client *s3.Client, o *catalog.Object) (upload *string, _ error) {
	h := o.Headers
	in := &s3.CreateMultipartUploadInput{
		Bucket: &c.bucket, Key: &o.Key, Metadata: h.User, ChecksumAlgorithm: types.ChecksumAlgorithm(o.Checksum.Algorithm),
		ContentType: &h.ContentType, ContentEncoding: &h.ContentEncoding, ContentDisposition: &h.ContentDisposition,
		ContentLanguage: &h.ContentLanguage, CacheControl: &h.CacheControl,
	}
	if len(o.Tags) > 0 {
		tags := make(url.Values)
		for _, t := range o.Tags {
			tags.Set(t.Key, t.Value)
		}
		in.Tagging = new(tags.Encode())
	}
	if o.Checksum.Composite {
		in.ChecksumType = types.ChecksumTypeComposite
	} else if o.Checksum.Algorithm != "" {
		in.ChecksumType = types.ChecksumTypeFullObject
	}
	out, err := client.CreateMultipartUpload(ctx, in, withLock(o.Lock), withHeader("Expires", h.Expires)) // which need not be a date
	if err != nil {
		return nil, err
	}
	return out.UploadId, nil
}

func (c copier) part(
	ctx context.Context, client *s3.Client, o *catalog.Object, upload *string, p catalog.PartSize, offset int64,
) (etag *string, _ error) {
	if err := c.seats.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer c.seats.Release(1)
	number := new(int32(p.Number))
	if p.Size == 0 { // which no range can name
		out, err := client.UploadPart(ctx, &s3.UploadPartInput{Bucket: &c.bucket, Key: &o.Key, UploadId: upload, PartNumber: number})
		if err != nil {
			return nil, err
		}
		return out.ETag, nil
	}
	out, err := client.UploadPartCopy(ctx, &s3.UploadPartCopyInput{
		Bucket: &c.bucket, Key: &o.Key, UploadId: upload, PartNumber: number,
		CopySource: c.source(o), CopySourceRange: new(fmt.Sprintf("bytes=%d-%d", offset, offset+p.Size-1)),
	})
	if err != nil {
		return nil, err
	}
	return out.CopyPartResult.ETag, nil
}
