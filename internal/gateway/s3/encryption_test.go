package s3

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"sync/atomic"
	"testing"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

// upgrading is an Archive that stores plain extents, as releases before 0.3.0 did, until it is finished.
type upgrading struct {
	Archive
	finished   atomic.Bool
	plainTrace atomic.Bool
}

func (u *upgrading) Write(ctx context.Context, g stripe.Group, l stripe.Label, body io.Reader, size int64) (stripe.Written, error) {
	w, err := u.Archive.Write(ctx, g, l, body, size)
	for i := range w.Extents {
		if u.finished.Load() {
			w.Extents[i].Framing = cmp.Or(l.Framing, stripe.Encrypted)
		}
		u.plainTrace.Store(l.Part == catalog.TracePart && w.Extents[i].Framing != stripe.Encrypted)
	}
	return w, err
}

func startUpgrading(t *testing.T) (*fixture, *upgrading) {
	u := new(upgrading)
	return start(t, func(o *Options) { u.Archive, o.Archive, o.Encrypts = o.Archive, u, true }), u
}

func TestTheEncryptionHeaderIsTrueOfEachObject(t *testing.T) {
	f, u := startUpgrading(t)
	says := func(what string, r reply, want string) {
		t.Helper()
		if got := r.Header.Get(encryptionHeader); got != want {
			t.Errorf("%s says %q, want %q", what, got, want)
		}
	}
	ctx, client := t.Context(), f.as(root)
	says("an early PUT", f.want(200, "PUT", "/old", []byte("old")), "")
	upload, err := client.CreateMultipartUpload(ctx, &sdk.CreateMultipartUploadInput{Bucket: new(bucket), Key: new("both")})
	f.must(err)
	part, err := client.UploadPart(ctx, &sdk.UploadPartInput{
		Bucket: new(bucket), Key: new("both"), UploadId: upload.UploadId, PartNumber: new(int32(1)), Body: bytes.NewReader([]byte("part")),
	})
	f.must(err)

	u.finished.Store(true)
	done, err := client.CompleteMultipartUpload(ctx, &sdk.CompleteMultipartUploadInput{
		Bucket: new(bucket), Key: new("both"), UploadId: upload.UploadId,
		MultipartUpload: &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{PartNumber: new(int32(1)), ETag: part.ETag}}},
	})
	if f.must(err); done.ServerSideEncryption != "" || !u.plainTrace.Load() {
		t.Error("an object with a plain part passes for an encrypted one")
	}
	says("a HEAD of an old object", f.want(200, "HEAD", "/old", nil), "")
	says("a PUT that asks", f.want(200, "PUT", "/k", []byte("new"), encryptionHeader, aes256), aes256)
	says("an empty PUT", f.want(200, "PUT", "/empty", nil), aes256)
	says("a GET", f.want(200, "GET", "/k", nil), aes256)
	says("a new upload", f.want(200, "POST", "/k?uploads", nil, encryptionHeader, aes256), aes256)
	says("a copy onto itself", f.want(200, "PUT", "/old", nil, "X-Amz-Copy-Source", bucket+"/old", encryptionHeader, aes256), aes256)
	says("a HEAD after that", f.want(200, "HEAD", "/old", nil), aes256)

	for header, value := range map[string]string{
		encryptionHeader: "aws:kms", encryptionHeader + "-aws-kms-key-id": "a-key", encryptionHeader + "-customer-key": "a-secret",
	} {
		if r := f.want(501, "PUT", "/k", []byte("other"), header, value); !bytes.Contains(r.body, []byte("default")) && !bytes.Contains(r.body, []byte("leave")) ||
			bytes.Contains(r.body, []byte("a-secret")) {
			t.Errorf("%s gives %s", header, r.body)
		}
	}
	f.want(400, "PUT", "/k", []byte("other"), encryptionHeader, "ROT13")
	f.holds("/k", []byte("new"))
}

func TestABucketsEncryptionRuleComesBackAsItWasPut(t *testing.T) {
	f, _ := startUpgrading(t)
	ctx, client := t.Context(), f.as(root)
	put := func(algorithm types.ServerSideEncryption) error {
		return second(client.PutBucketEncryption(ctx, &sdk.PutBucketEncryptionInput{
			Bucket: new(bucket), ServerSideEncryptionConfiguration: &types.ServerSideEncryptionConfiguration{Rules: []types.ServerSideEncryptionRule{{
				ApplyServerSideEncryptionByDefault: &types.ServerSideEncryptionByDefault{SSEAlgorithm: algorithm}, BucketKeyEnabled: new(true),
			}}},
		}))
	}
	want := func(bucketKey bool) {
		t.Helper()
		got, err := client.GetBucketEncryption(ctx, &sdk.GetBucketEncryptionInput{Bucket: new(bucket)})
		f.must(err)
		if r := got.ServerSideEncryptionConfiguration.Rules; len(r) != 1 || r[0].ApplyServerSideEncryptionByDefault.SSEAlgorithm != aes256 || *r[0].BucketKeyEnabled != bucketKey {
			t.Errorf("the rules are %+v", r)
		}
	}
	f.refused("NotImplemented", put(types.ServerSideEncryptionAwsKms))
	want(false)
	f.must(put(aes256))
	want(true)
	f.want(204, "DELETE", "?encryption", nil)
	want(false)
}

func TestALabThatDoesNotEncryptPromisesNoEncryption(t *testing.T) {
	f := start(t)
	f.want(501, "PUT", "/k", nil, encryptionHeader, aes256)
	f.want(501, "DELETE", "?encryption", nil)
	f.want(404, "GET", "?encryption", nil)
	f.refused("ServerSideEncryptionConfigurationNotFoundError", second(f.as(root).GetBucketEncryption(t.Context(), &sdk.GetBucketEncryptionInput{Bucket: new(bucket)})))
	f.want(501, "PUT", "?encryption", []byte("<ServerSideEncryptionConfiguration><Rule><ApplyServerSideEncryptionByDefault><SSEAlgorithm>AES256"+
		"</SSEAlgorithm></ApplyServerSideEncryptionByDefault></Rule></ServerSideEncryptionConfiguration>"))
}
