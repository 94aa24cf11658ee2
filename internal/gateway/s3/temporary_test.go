package s3

import (
	"context"
	"crypto/sha256"
	"encoding/base64"
	"encoding/xml"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/ledger/ledgertest"
)

// setClock stands still until it is moved, and so keeps caches fresh.
type setClock struct{ millis atomic.Int64 }

func (c *setClock) Now() time.Time            { return time.UnixMilli(c.millis.Load()) }
func (c *setClock) Median() time.Time         { return c.Now() }
func (*setClock) Await(context.Context) error { return nil }
func (c *setClock) advance(d time.Duration)   { c.millis.Add(d.Milliseconds()) }

func startWithClock(t *testing.T) (*fixture, *setClock) {
	clock := new(setClock)
	clock.millis.Store(time.Now().Unix() * 1000)
	return start(t, func(o *Options) {
		o.Catalog = catalog.New([]*clientv3.Client{ledgertest.Start(t)}).WithClock(clock)
		o.Catalog.SetPatience(5 * time.Minute)
	}), clock
}

func (f *fixture) expiringKey(after time.Duration) aws.Credentials {
	k := catalog.NewAccessKey("", map[string]catalog.Access{bucket: write})
	k.Expires = f.catalog.Now().Add(after)
	f.must(f.catalog.CreateAccessKey(f.Context(), k))
	return aws.Credentials{AccessKeyID: k.ID, SecretAccessKey: k.Secret}
}

// assume asks for temporary credentials, with parameters given as name, value... It gives the code of a refusal.
func (f *fixture) assume(parent aws.Credentials, parameters ...string) (aws.Credentials, string) {
	asked := url.Values{"Action": {"AssumeRole"}, "Version": {"2011-06-15"}, "RoleArn": {"arn:any"}}
	for i := 0; i < len(parameters); i += 2 {
		asked.Set(parameters[i], parameters[i+1])
	}
	r, err := http.NewRequest("POST", "http://"+f.addr, strings.NewReader(asked.Encode()))
	f.must(err)
	r.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	f.must(signer().SignHTTP(f.Context(), parent, r, fmt.Sprintf("%x", sha256.Sum256([]byte(asked.Encode()))), "sts", region, time.Now()))
	var answer struct {
		Given struct {
			AccessKeyId, SecretAccessKey, SessionToken string
			Expiration                                 time.Time
		} `xml:"AssumeRoleResult>Credentials"`
		Code string `xml:"Error>Code"`
	}
	f.must(xml.Unmarshal(f.send(r).body, &answer))
	g := answer.Given
	return aws.Credentials{AccessKeyID: g.AccessKeyId, SecretAccessKey: g.SecretAccessKey, SessionToken: g.SessionToken, Expires: g.Expiration}, answer.Code
}

func (f *fixture) session(parent aws.Credentials, parameters ...string) aws.Credentials {
	f.Helper()
	given, code := f.assume(parent, parameters...)
	if code != "" {
		f.Fatalf("AssumeRole with %q got %s", parameters, code)
	}
	return given
}

// allowing writes a policy whose statements are given as "ACTION RESOURCE [PREFIX]". B stands for the bucket.
func allowing(principal string, statements ...string) string {
	for i, s := range statements {
		words := strings.Fields(s)
		statements[i] = fmt.Sprintf(`{"Effect": "Allow", %s"Action": "s3:%s", "Resource": "arn:aws:s3:::%s"`, principal, words[0], strings.Replace(words[1], "B", bucket, 1))
		if len(words) > 2 {
			statements[i] += fmt.Sprintf(`, "Condition": {"StringLike": {"s3:prefix": %q}}`, words[2])
		}
	}
	return `{"Version": "2012-10-17", "Statement": [` + strings.Join(statements, "}, ") + "}]}"
}

func TestAKeyEndsWhenItExpires(t *testing.T) {
	f, clock := startWithClock(t)
	key := f.expiringKey(time.Hour)
	child := f.session(key, "DurationSeconds", "7200")
	if want := clock.Now().Add(time.Hour); !child.Expires.Equal(want) {
		t.Errorf("temporary credentials are said to last until %v, and their key until %v", child.Expires, want)
	}
	clock.advance(time.Hour - time.Millisecond)
	f.answers(key, 200, "PUT /k")
	f.answers(child, 200, "GET /k")
	f.archive.onWrite.Store(new(func() error { clock.advance(time.Millisecond); return nil }))
	f.answers(key, 403, "PUT /late", "GET /k") // although the key is cached
	f.answers(child, 400, "GET /k")
	f.answers(root, 404, "GET /late")
	if _, code := f.assume(key); code != "InvalidAccessKeyId" {
		t.Errorf("AssumeRole with an expired key got %q", code)
	}
}

func TestTemporaryCredentialsAreNoWiderThanTheirKeyAndEndWithIt(t *testing.T) {
	f, clock := startWithClock(t)
	f.answers(root, 200, "PUT /in/k", "PUT /out")
	parent := f.key(map[string]catalog.Access{bucket + "/in/": add})
	plain, greedy := f.session(parent, "DurationSeconds", "900"), f.session(parent, "Policy", allowing("", "* *"))
	for i, child := range []aws.Credentials{plain, greedy} {
		f.answers(child, 200, "GET /in/k", fmt.Sprint("PUT /in/", i), "GET ?prefix=in/")
		f.answers(child, 403, "GET /out", "PUT /in/k", "DELETE /in/k", "GET", "PUT ?versioning")
		if _, code := f.assume(child); code != "AccessDenied" {
			t.Errorf("temporary credentials that ask for others got %q", code)
		}
	}
	link, err := sdk.NewPresignClient(f.as(greedy)).PresignGetObject(t.Context(), &sdk.GetObjectInput{Bucket: new(bucket), Key: new("in/k")})
	f.must(err)
	if got := f.read(http.Get(link.URL)); got.StatusCode != 200 {
		t.Errorf("their link got %s", got.body)
	}
	clock.advance(900 * time.Second)
	f.refused("ExpiredToken", second(f.as(plain).ListBuckets(t.Context(), nil)))
	f.answers(greedy, 200, "GET /in/k")
	f.must(f.catalog.RevokeAccessKey(t.Context(), parent.AccessKeyID))
	f.answers(greedy, 403, "GET /in/k")
	if got := f.read(http.Get(link.URL)); got.StatusCode != 403 {
		t.Errorf("their link got %s after the key was revoked", got.Status)
	}
}

func TestAChangedTokenOpensNothing(t *testing.T) {
	f := start(t)
	f.answers(root, 200, "PUT /k")
	narrow := f.session(root, "Policy", allowing("", "GetObject B/other"))
	wider, bare, borrowed := narrow, narrow, narrow
	wider.SessionToken = base64.RawURLEncoding.EncodeToString(sessionFormat.Encode(session{narrow.AccessKeyID, root.AccessKeyID, narrow.Expires.Unix(), nil}))
	bare.SessionToken, borrowed.SessionToken = "", f.session(root).SessionToken
	f.answers(narrow, 403, "GET /k")
	f.answers(wider, 403, "GET /k")
	f.answers(bare, 403, "GET /k")
	f.answers(borrowed, 400, "GET /k")
	if _, code := f.assume(aws.Credentials{AccessKeyID: root.AccessKeyID, SecretAccessKey: "guess"}); code != "SignatureDoesNotMatch" {
		t.Errorf("a wrong secret got %q", code)
	}
}

func TestAPolicyNarrowsTemporaryCredentials(t *testing.T) {
	f := start(t)
	f.answers(root, 200, "PUT /ana/k", "PUT /bo/k", "PUT /in/old")
	nothing := f.session(root, "Policy", allowing("", "* elsewhere*"))
	for _, op := range operations {
		if got := f.send(f.sign(f.example(op), nothing, time.Now())); got.StatusCode != 403 && op.name != "DeleteObjects" {
			t.Errorf("%s got %s under a policy for another bucket", op.name, got.Status)
		}
	}
	ana := f.session(root, "Policy", allowing("", "GetObject B/ana/*", "ListBucket B ana/*", "PutObject B/in/*", "DeleteObject B/in/old"))
	f.answers(ana, 200, "GET /ana/k", "HEAD /ana/k", "GET ?prefix=ana/", "GET ?list-type=2&prefix=ana/k", "PUT /in/k", "PUT /in/k",
		"PUT /in/copy X-Amz-Copy-Source "+bucket+"/ana/k", "PUT /in/k X-Amz-Object-Lock-Legal-Hold OFF")
	f.answers(ana, 403, "GET /bo/k", "GET /in/k", "GET", "GET ?prefix=an", "GET ?prefix=absent/", "GET ?versions&prefix=ana/", "GET /ana/k?versionId=null",
		"PUT /ana/k", "DELETE /in/k", "DELETE /in/old?versionId=null", "PUT /in/k X-Amz-Tagging a=b", "PUT /in/k If-Match x",
		"PUT /in/copy X-Amz-Copy-Source "+bucket+"/bo/k", "PUT /in/k X-Amz-Object-Lock-Legal-Hold ON", "PUT ?policy", "DELETE")
	f.must(f.finishUpload(ana, "in/parts", f.beginUpload(ana, "in/parts")))
	if out, err := f.deleteBatch(ana, "in/old", "in/k", "bo/k"); err != nil || len(out.Deleted) != 1 || *out.Deleted[0].Key != "in/old" {
		t.Errorf("a batch gave %+v, %v", out, err)
	}
}

func TestAssumeRoleRefusesWhatItWouldNotDo(t *testing.T) {
	f := start(t)
	policy := allowing("", "GetObject B/*")
	for _, c := range [][]string{
		{"NotImplemented", "Action", "GetSessionToken"},
		{"NotImplemented", "PolicyArns.member.1.arn", "arn:aws:iam::aws:policy/ReadOnly"},
		{"NotImplemented", "Policy", strings.Replace(policy, "Allow", "Deny", 1)},
		{"ValidationError", "DurationSeconds", "43201"},
		{"ValidationError", "DurationSeconds", "1h"},
		{"MalformedPolicyDocument", "Policy", ""},
		{"MalformedPolicyDocument", "Policy", `{"Statement": []}`},
		{"MalformedPolicyDocument", "Policy", strings.Replace(allowing("", "ListBucket B a"), `"a"`, "[]", 1)}, // which would be stored as no condition
		{"PackedPolicyTooLarge", "Policy", allowing("", "GetObject B/"+strings.Repeat("a", maxSessionPolicyBytes))},
	} {
		if _, code := f.assume(root, c[1:]...); code != c[0] {
			t.Errorf("%.100q got %q", c, code)
		}
	}
}

func TestAKeyThatUploadsLearnsNothing(t *testing.T) {
	f := start(t)
	f.want(200, "PUT", "/in/k", []byte("kept"))
	station := f.key(map[string]catalog.Access{bucket + "/in/": catalog.UploadOnly})
	f.answers(station, 200, "PUT /in/new", "PUT /in/other If-None-Match *", "HEAD", "GET ?location")
	f.answers(station, 403, "GET /in/new", "HEAD /in/k", "GET /in/absent", "GET ?prefix=in/", "GET ?uploads&prefix=in/", "GET /in/k?tagging",
		"PUT /in/k", "PUT /out", "DELETE /in/new", "PUT /in/k If-Match wrong", "PUT /in/copy X-Amz-Copy-Source "+bucket+"/in/k", "GET ?policy")
	f.must(f.finishUpload(station, "in/parts", f.beginUpload(station, "in/parts")))
	f.refused("AccessDenied", f.finishUpload(station, "in/theirs", f.beginUpload(root, "in/theirs")))
	f.holds("/in/k", []byte("kept"))

	for readable, hides := range map[string]bool{"*": false, bucket: false, bucket + "/": false, bucket + "/i": false, bucket + "/in/more": true, bucket[:3]: true} {
		k := catalog.NewAccessKey("", map[string]catalog.Access{bucket + "/in/": catalog.UploadOnly, readable: read})
		if err := f.catalog.CreateAccessKey(t.Context(), k); (err == nil) != hides {
			t.Errorf("a key that uploads to in/ and may list %s: %v", readable, err)
		}
	}
}
