package s3

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	sdk "github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/regrow-archive/regrow/internal/catalog"
)

// example makes a request for an operation, on a key that exists.
func (f *fixture) example(op operation) *http.Request {
	path := map[target]string{onObject: "/k"}[op.target]
	if op.selector != "" {
		path += "?" + op.selector + "=2"
	}
	r := f.request(op.method, path, nil)
	if op.target == onService {
		r.URL.Path = "/"
	}
	if op.copies {
		r.Header.Set("X-Amz-Copy-Source", bucket+"/other")
	}
	return r
}

func TestEveryOperationNeedsASignatureAndAGrant(t *testing.T) {
	f := start(t)
	f.want(200, "PUT", "/k", []byte("private"))
	reader := f.key(map[string]catalog.Access{bucket: read})
	stranger := f.key(map[string]catalog.Access{"elsewhere": write})
	now := time.Now()
	for _, op := range operations {
		bare := f.example(op)
		bare.Header.Del("Authorization")
		moved := f.sign(f.example(op), root, now)
		moved.URL.RawQuery += "&x-changed=1"
		attempts := map[string]*http.Request{
			"unsigned":     bare,
			"changed":      moved,
			"wrong secret": f.sign(f.example(op), aws.Credentials{AccessKeyID: "ROOT", SecretAccessKey: "guess"}, now),
			"unknown key":  f.sign(f.example(op), aws.Credentials{AccessKeyID: "NOBODY", SecretAccessKey: "x"}, now),
			"an hour old":  f.sign(f.example(op), root, now.Add(-time.Hour)),
		}
		if op.target != onService {
			attempts["another bucket's key"] = f.sign(f.example(op), stranger, now)
		}
		if op.method != "GET" && op.method != "HEAD" {
			attempts["read-only key"] = f.sign(f.example(op), reader, now)
		} else if r := f.send(f.sign(f.example(op), reader, now)); r.StatusCode == 403 {
			t.Errorf("%s is closed to a read-only key", op.name)
		}
		for what, request := range attempts {
			if r := f.send(request); r.StatusCode != 403 {
				t.Errorf("%s, %s: %s", op.name, what, r.Status)
			}
		}
	}
	f.holds("/k", []byte("private"))
}

func (f *fixture) key(grants map[string]catalog.Access) aws.Credentials {
	k := catalog.NewAccessKey("", grants)
	f.must(f.catalog.CreateAccessKey(f.Context(), k))
	return aws.Credentials{AccessKeyID: k.ID, SecretAccessKey: k.Secret}
}

func TestAKeySeesOnlyItsBucketsUntilItIsRevoked(t *testing.T) {
	f := start(t)
	f.want(200, "PUT", "/k", []byte("private"))
	key := f.key(map[string]catalog.Access{"own": write})
	client := f.as(key)
	f.must(second(client.CreateBucket(t.Context(), &sdk.CreateBucketInput{Bucket: new("own")})))
	f.refused("AccessDenied", second(client.CopyObject(t.Context(),
		&sdk.CopyObjectInput{Bucket: new("own"), Key: new("loot"), CopySource: new(bucket + "/k")})))
	out, err := client.ListBuckets(t.Context(), nil)
	if f.must(err); len(out.Buckets) != 1 || *out.Buckets[0].Name != "own" {
		t.Errorf("the key sees %d buckets", len(out.Buckets))
	}
	f.must(f.catalog.RevokeAccessKey(t.Context(), key.AccessKeyID))
	f.eventually("the key is refused", func() bool { return second(client.ListBuckets(t.Context(), nil)) != nil })
	f.refused("InvalidAccessKeyId", second(client.ListBuckets(t.Context(), nil)))
}

func (f *fixture) presigned(method, path string, body []byte, at time.Time) *http.Request {
	r, err := http.NewRequest(method, "http://"+f.addr+"/"+bucket+path, nil)
	f.must(err)
	r.URL.RawQuery += "&X-Amz-Expires=600"
	signed, _, err := signer().PresignHTTP(f.Context(), root, r, unsigned, "s3", region, at)
	f.must(err)
	r, err = http.NewRequest(method, signed, bytes.NewReader(body))
	f.must(err)
	return r
}

func TestPresignedURLs(t *testing.T) {
	f := start(t)
	now, data := time.Now(), random(100_000)
	f.rejects("a checksum in the URL", "BadDigest",
		f.send(f.presigned("PUT", "/k?x-amz-checksum-crc32=AAAAAA%3D%3D", data, now)))
	f.rejects("an ACL in the URL", "NotImplemented", f.send(f.presigned("PUT", "/k?x-amz-acl=public-read", data, now)))
	f.rejects("expired", "AccessDenied", f.send(f.presigned("PUT", "/k", data, now.Add(-11*time.Minute))))
	f.rejects("dated ahead", "AccessDenied", f.send(f.presigned("PUT", "/k", data, now.Add(time.Hour))))
	r := f.presigned("GET", "/k", data, now)
	r.Method = "PUT"
	f.rejects("another method", "SignatureDoesNotMatch", f.send(r))
	r = f.presigned("PUT", "/k", nil, now)
	r.Header.Set("X-Amz-Copy-Source", bucket+"/secret")
	f.rejects("an added header", "AccessDenied", f.send(r))

	f.send(f.presigned("PUT", "/k?x-amz-meta-via=url", data, now))
	if got := f.send(f.presigned("GET", "/k", nil, now)); !bytes.Equal(got.body, data) ||
		got.Header.Get("X-Amz-Meta-Via") != "url" {
		t.Errorf("got %s %v", got.Status, got.Header)
	}
}

func TestAPresignedURLMaySignItsBodysHash(t *testing.T) {
	f := start(t)
	data := []byte("pinned")
	hashOf := func(b []byte) string { return fmt.Sprintf("%x", sha256.Sum256(b)) }
	put := func(key aws.Credentials, at time.Time, body []byte) *http.Request {
		r, err := http.NewRequest("PUT", "http://"+f.addr+"/"+bucket+"/k?X-Amz-Expires=600", nil)
		f.must(err)
		r.Header.Set("X-Amz-Content-Sha256", hashOf(data))
		signed, _, err := signer().PresignHTTP(f.Context(), key, r, hashOf(data), "s3", region, at, func(o *v4.SignerOptions) { o.DisableHeaderHoisting = true })
		f.must(err)
		r, err = http.NewRequest("PUT", signed, bytes.NewReader(body))
		f.must(err)
		r.Header.Set("X-Amz-Content-Sha256", hashOf(data))
		return r
	}
	now, forged := time.Now(), aws.Credentials{AccessKeyID: root.AccessKeyID, SecretAccessKey: "another"}
	f.rejects("another body", "XAmzContentSHA256Mismatch", f.send(put(root, now, []byte("other"))))
	f.rejects("another secret", "SignatureDoesNotMatch", f.send(put(forged, now, data)))
	f.rejects("expired", "AccessDenied", f.send(put(root, now.Add(-time.Hour), data)))
	f.rejects("no grant", "AccessDenied", f.send(put(f.key(map[string]catalog.Access{bucket: read}), now, data)))
	for _, hash := range []string{hashOf([]byte("other")), unsigned} {
		r := put(root, now, []byte("other"))
		r.Header.Set("X-Amz-Content-Sha256", hash)
		f.rejects("another hash", "SignatureDoesNotMatch", f.send(r))
	}
	r := put(root, now, data)
	r.ContentLength = maxWriteBytes + 1
	c := f.dial(r)
	f.must(second(c.Write(make([]byte, prefetched))))
	f.rejects("too large", "EntityTooLarge", f.answerOn(c))

	f.send(put(f.key(map[string]catalog.Access{bucket: add}), now, data))
	f.holds("/k", data)
}

func TestWhatIsNotOfferedIsRefused(t *testing.T) {
	f := start(t)
	for _, c := range [][]string{
		{"PUT", "/k", "X-Amz-Server-Side-Encryption", "AES256"},
		{"PUT", "/k", "X-Amz-Server-Side-Encryption-Customer-Algorithm", "AES256"},
		{"DELETE", "/k", "X-Amz-Tagging", "a=b"},
		{"PUT", "/k", "X-Amz-Acl", "public-read"},
		{"PUT", "/k", "X-Amz-Grant-Read", "id=someone"},
		{"PUT", "/k", "X-Amz-Storage-Class", "GLACIER"},
		{"PUT", "/k", "X-Amz-Object-Lock-Event-Hold", "ON"},
		{"PUT", "/k", "X-Amz-Write-Offset-Bytes", "5"},
		{"PUT", "/k", "If-None-Match", `"one", "two"`},
		{"PUT", "/k", "Content-Range", "bytes 5-9/10"},
		{"PUT", "/k?uploadId=1&partNumber=1", "X-Amz-Object-Lock-Mode", "COMPLIANCE"},
		{"PUT", "/k", "X-Amz-Bucket-Object-Lock-Enabled", "true"},
		{"POST", "/k?tagging"}, {"DELETE", "/k?retention"}, {"PUT", "/k?acl"}, {"PUT", "/k?partNumber=1"},
		{"DELETE", "?versioning"}, {"POST", "?lifecycle"}, {"PUT", "?encryption"}, {"PUT", "?replication"},
		{"DELETE", "?replication"}, {"DELETE", "/k?legal-hold"}, {"DELETE", "?object-lock"}, {"PUT", "/k?versionId=null"},
		{"GET", "/k?torrent"}, {"GET", "?website"}, {"POST", ""}, {"POST", "/k?restore"}, {"PATCH", "/k"},
	} {
		f.rejects(strings.Join(c, " "), "NotImplemented", f.send(f.request(c[0], c[1], nil, c[2:]...)))
	}
	f.want(200, "HEAD", "", nil)
}

func TestSecretsReachNoLogAndNoAnswer(t *testing.T) {
	var log bytes.Buffer
	f := start(t, func(o *Options) {
		o.Log = slog.New(slog.NewTextHandler(&log, &slog.HandlerOptions{Level: slog.LevelDebug}))
	})
	f.archive.onWrite.Store(new(func() error { return errors.New("an inner detail") }))
	request := f.presigned("PUT", "/k", []byte("x"), time.Now())
	answers := f.send(request).body
	answers = append(answers, f.send(f.sign(f.request("GET", "/k", nil),
		aws.Credentials{AccessKeyID: "ROOT", SecretAccessKey: "guess"}, time.Now())).body...)
	f.must(f.stop())
	if !strings.Contains(log.String(), "an inner detail") || bytes.Contains(answers, []byte("an inner detail")) {
		t.Errorf("an internal error belongs in the log alone:\n%s\n%s", &log, answers)
	}
	io.Copy(&log, bytes.NewReader(answers))
	for _, secret := range []string{root.SecretAccessKey, request.URL.Query().Get("X-Amz-Signature")} {
		if strings.Contains(log.String(), secret) {
			t.Errorf("%s leaked:\n%s", secret, &log)
		}
	}
}

// The HTTP server keeps a header apart if the request has announced it as a trailer.
func TestNoUnsignedHeaderTurnsOffWhatAPresignedURLPins(t *testing.T) {
	f := start(t)
	data := []byte("approved")
	put := func(query string, body []byte) reply {
		c, err := net.Dial("tcp", f.addr)
		f.must(err)
		defer c.Close()
		fmt.Fprintf(c, "PUT %s HTTP/1.1\r\nHost: %s\r\nTrailer: x-amz-checksum-crc32, x-amz-meta-by, x-amz-acl\r\nContent-Length: %d\r\n\r\n%s",
			f.presigned("PUT", "/k?"+query, nil, time.Now()).URL.RequestURI(), f.addr, len(body), body)
		return f.answerOn(c)
	}
	pins := "x-amz-meta-by=ana&x-amz-checksum-crc32=" + url.QueryEscape(crcOf(data))
	f.rejects("other bytes", "BadDigest", put(pins, []byte("other")))
	f.rejects("an ACL", "NotImplemented", put("x-amz-acl=public-read", data))
	if r := put(pins, data); r.StatusCode != 200 {
		t.Fatalf("%s", r.body)
	}
	if by := f.want(200, "HEAD", "/k", nil).Header.Get("X-Amz-Meta-By"); by != "ana" {
		t.Errorf("the metadata is %q", by)
	}
}
