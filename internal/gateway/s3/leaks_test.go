package s3

import (
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/regrow-archive/regrow/internal/catalog"
)

func TestAPublicBucketsKeySignsNothing(t *testing.T) {
	f := start(t)
	f.answers(root, 200, "PUT /private")
	f.must(f.catalog.PublishPrefix(t.Context(), bucket, "open/", false))
	k, err := f.catalog.Publication(t.Context(), bucket)
	f.must(err)
	if secret, err := k.OpenSecret(nil); err == nil {
		t.Errorf("the row has the secret %q", secret)
	}

	old := catalog.NewAccessKey("as 0.3.0 stored it", map[string]catalog.Access{bucket: read})
	old.ID = catalog.PublicKey("other")
	f.must(f.catalog.CreateAccessKey(t.Context(), old))
	id, secret, token := newSession(credential{id: old.ID, secret: old.Secret}, time.Now().Add(time.Hour), nil)
	f.answers(aws.Credentials{AccessKeyID: id, SecretAccessKey: secret, SessionToken: token}, 403, "GET /private")
	if got := f.byLinkV2(old.ID, old.Secret, "GET", "/private", ""); got.code != "InvalidAccessKeyId" {
		t.Errorf("a link with its secret got %s", got.Status)
	}
}

// byLinkV2 sends a request by a link of version 2, with more parameters that it has not signed.
func (f *fixture) byLinkV2(id, secret, method, path, more string) reply {
	expires := strconv.FormatInt(time.Now().Add(time.Hour).Unix(), 10)
	query := url.Values{"AWSAccessKeyId": {id}, "Expires": {expires}, "Signature": {signV2(secret, method+"\n\n\n"+expires+"\n/"+bucket+path)}}
	r, err := http.NewRequest(method, "http://"+f.addr+"/"+bucket+path+"?"+query.Encode()+more, nil)
	f.must(err)
	return f.send(r)
}

func TestAKeyForAPrefixLearnsNoOtherName(t *testing.T) {
	f := start(t)
	f.answers(root, 200, "PUT /bo/there")
	ana := f.key(map[string]catalog.Access{bucket + "/ana/": read})
	list := "GET ?versions&prefix=ana/&version-id-marker=" + strings.Repeat("0", 32) + "&key-marker="
	f.answers(ana, 200, list+"bo/absent", list+"bo/there", "GET ?versioning", "GET ?location")
	f.answers(ana, 403, "GET ?policy", "GET ?lifecycle", "GET ?notification")
	f.answers(f.key(map[string]catalog.Access{bucket + "/": read}), 404, "GET ?policy", "GET ?lifecycle")
}

func TestNamesAreMeasuredBeforeAPolicyIsMatched(t *testing.T) {
	f := start(t)
	padded := fmt.Sprintf(`{"Statement": {"Effect": "Allow", "Action": "*", "Resource": "arn:aws:s3:::*%2048sb"}}`, "")
	if _, code := f.assume(root, "Policy", padded); code != "PackedPolicyTooLarge" {
		t.Errorf("a policy with spaces in a pattern got %q", code)
	}
	nothing := f.session(root, "Policy", allowing("", "* elsewhere")+strings.Repeat(" ", 2048))
	long := strings.Repeat("k", 2*maxKeyBytes)
	out, err := f.deleteBatch(nothing, long)
	if f.must(err); len(out.Errors) != 1 || *out.Errors[0].Code != "KeyTooLongError" {
		t.Errorf("a long key in a batch got %+v", out.Errors)
	}
	f.refused("KeyTooLongError", second(f.as(nothing).ListObjects(t.Context(), &sdk.ListObjectsInput{Bucket: new(bucket), Prefix: &long})))
}

func TestAPolicyIsAskedAboutTagsLocksAndETags(t *testing.T) {
	f := startLocked(t)
	f.answers(root, 200, "PUT /k X-Amz-Tagging a=b X-Amz-Object-Lock-Legal-Hold ON X-Amz-Object-Lock-Mode GOVERNANCE X-Amz-Object-Lock-Retain-Until-Date 2999-01-01T00:00:00Z")
	narrow := f.session(root, "Policy", allowing("", "GetObject B/k", "PutObject B/*", "DeleteObject B/*", "CreateBucket *"))
	for key, told := range map[aws.Credentials]bool{narrow: false, f.session(root, "Policy", allowing("", "Get* B/k")): true} {
		got := f.send(f.sign(f.request("HEAD", "/k", nil), key, time.Now()))
		for _, name := range []string{lockModeHeader, lockUntilHeader, legalHoldHeader, "x-amz-tagging-count"} {
			if got.StatusCode != 200 || (got.Header.Get(name) != "") != told {
				t.Errorf("got %s with %s: %q; it should be told: %v", got.Status, name, got.Header.Get(name), told)
			}
		}
	}
	copying := "PUT /copy X-Amz-Copy-Source " + bucket + "/k"
	f.answers(narrow, 403, copying)
	f.answers(narrow, 200, copying+" X-Amz-Tagging-Directive REPLACE")
	f.answers(f.session(root, "Policy", allowing("", "GetObject* B/k", "PutObject* B/copy")), 200, copying)

	tagged := &types.CreateBucketConfiguration{Tags: []types.Tag{{Key: new("a"), Value: new("b")}}}
	f.refused("AccessDenied", second(f.as(narrow).CreateBucket(t.Context(), &sdk.CreateBucketInput{Bucket: new("tagged"), CreateBucketConfiguration: tagged})))

	guess := &types.Delete{Objects: []types.ObjectIdentifier{{Key: new("copy"), ETag: new("guess")}}}
	out, err := f.as(narrow).DeleteObjects(t.Context(), &sdk.DeleteObjectsInput{Bucket: new(bucket), Delete: guess})
	if f.must(err); len(out.Errors) != 1 || *out.Errors[0].Code != "AccessDenied" {
		t.Errorf("a guess at the ETag of an object that may not be read got %+v", out.Errors)
	}
}

func TestAnUploadEndsWithItsSession(t *testing.T) {
	f, clock := startWithClock(t)
	session := f.session(root, "DurationSeconds", "3")
	f.archive.onWrite.Store(new(func() error { clock.advance(3 * time.Second); return nil }))
	f.refused("ExpiredToken", second(f.as(session).PutObject(t.Context(), &sdk.PutObjectInput{Bucket: new(bucket), Key: new("late"), Body: strings.NewReader("x")})))
	f.answers(root, 404, "GET /late")
}
