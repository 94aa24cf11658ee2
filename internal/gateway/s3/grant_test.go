package s3

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/ledger/ledgertest"
)

// answers demands a status for each request, written as "METHOD path [header value]...", made with a key.
func (f *fixture) answers(key aws.Credentials, status int, requests ...string) {
	f.Helper()
	for _, line := range requests {
		words := strings.Split(line+" ", " ")
		r := f.request(words[0], words[1], nil, words[2:max(2, len(words)-1)]...)
		if key == anyone {
			r.Header.Del("Authorization")
		} else {
			f.sign(r, key, time.Now())
		}
		if got := f.send(r); got.StatusCode != status {
			f.Errorf("%s: got %s %s, want %d", line, got.Status, got.code, status)
		}
	}
}

var anyone aws.Credentials

func (f *fixture) beginUpload(as aws.Credentials, key string) string {
	u, err := f.as(as).CreateMultipartUpload(f.Context(), &sdk.CreateMultipartUploadInput{Bucket: new(bucket), Key: &key})
	f.must(err)
	return *u.UploadId
}

func (f *fixture) finishUpload(as aws.Credentials, key, id string) error {
	part, err := f.as(as).UploadPart(f.Context(),
		&sdk.UploadPartInput{Bucket: new(bucket), Key: &key, UploadId: &id, PartNumber: new(int32(1)), Body: strings.NewReader("part")})
	if err != nil {
		return err
	}
	return second(f.as(as).CompleteMultipartUpload(f.Context(), &sdk.CompleteMultipartUploadInput{
		Bucket: new(bucket), Key: &key, UploadId: &id,
		MultipartUpload: &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{PartNumber: new(int32(1)), ETag: part.ETag}}},
	}))
}

func (f *fixture) deleteBatch(as aws.Credentials, keys ...string) (*sdk.DeleteObjectsOutput, error) {
	batch := new(types.Delete)
	for _, key := range keys {
		batch.Objects = append(batch.Objects, types.ObjectIdentifier{Key: &key})
	}
	return f.as(as).DeleteObjects(f.Context(), &sdk.DeleteObjectsInput{Bucket: new(bucket), Delete: batch})
}

func TestAKeyStaysInsideItsPrefix(t *testing.T) {
	f := start(t)
	for _, key := range []string{"/in/k", "/in/kept/k", "/input", "/out"} {
		f.want(200, "PUT", key, []byte("private"))
	}
	key := f.key(map[string]catalog.Access{bucket + "/in/": write, bucket + "/in/kept/": read, bucket + "2": write})
	own, other := f.beginUpload(key, "in/up"), f.beginUpload(root, "out")
	f.answers(key, 200, "HEAD", "GET ?location", "GET /in/kept/k", "PUT /in/new", "PUT /in/../out",
		"PUT /in/copy X-Amz-Copy-Source "+bucket+"/in/kept/k", "GET ?prefix=in/", "GET ?list-type=2&prefix=in/kept", "GET ?uploads&prefix=in/")
	f.answers(key, 403, "GET /out", "HEAD /input", "GET /out?attributes", "PUT /out", "DELETE /out", "POST /out?uploads",
		"PUT /in/kept/k", "DELETE /in/kept/k", "GET", "GET ?prefix=in", "GET ?list-type=2", "GET ?versions", "GET ?uploads",
		"PUT /in/loot X-Amz-Copy-Source "+bucket+"/out", "PUT /out X-Amz-Copy-Source "+bucket+"/in/k",
		"PUT /in/up?partNumber=1&uploadId="+own+" X-Amz-Copy-Source "+bucket+"/out",
		"GET /out?uploadId="+other, "DELETE /out?uploadId="+other, "PUT", "DELETE", "PUT ?cors", "DELETE ?cors")
	f.answers(key, 404, "GET /in/up?uploadId="+other, "PUT /in/loot X-Amz-Copy-Source "+bucket+"/in/../input")
	for _, query := range []string{"?prefix=in/&marker=a", "?prefix=in/&marker=in0", "?prefix=in/&prefix=", "?list-type=2&prefix=in/&start-after=a"} {
		if got := f.send(f.sign(f.request("GET", query, nil), key, time.Now())); bytes.Contains(got.body, []byte("input")) {
			t.Errorf("%s lists %s", query, got.body)
		}
	}
	out, err := f.deleteBatch(key, "out", "in/k", "in/kept/k")
	if f.must(err); len(out.Deleted) != 1 || *out.Deleted[0].Key != "in/k" || len(out.Errors) != 2 || *out.Errors[0].Code != "AccessDenied" {
		t.Errorf("got %+v", out)
	}
	f.holds("/out", []byte("private"))
	f.holds("/in/kept/k", []byte("private"))
	if all, err := f.as(key).ListBuckets(t.Context(), nil); err != nil || len(all.Buckets) != 1 {
		t.Errorf("the key sees %+v, %v", all, err)
	}
}

func TestAKeyThatMayOnlyAddDestroysNothing(t *testing.T) {
	f := start(t)
	f.want(200, "PUT", "/k", []byte("kept"))
	grants := map[string]catalog.Access{bucket: add}
	key := f.key(grants)
	f.answers(key, 200, "PUT /new", "GET /k", "GET", "PUT /copy X-Amz-Copy-Source "+bucket+"/k")
	f.answers(key, 403, "PUT /k", "PUT /new", "PUT /k If-Match *", "DELETE /k", "POST /k?uploads", "DELETE", "PUT ?cors",
		"PUT /k X-Amz-Copy-Source "+bucket+"/new", "PUT /k X-Amz-Copy-Source "+bucket+"/k X-Amz-Metadata-Directive REPLACE")
	f.refused("AccessDenied", second(f.deleteBatch(key, "k")))

	f.must(f.finishUpload(key, "parts", f.beginUpload(key, "parts")))
	f.answers(key, 204, "DELETE /up?uploadId="+f.beginUpload(key, "up"))
	for _, starter := range []aws.Credentials{root, f.key(grants)} {
		id := f.beginUpload(starter, "up")
		f.answers(key, 403, "DELETE /up?uploadId="+id, "PUT /up?partNumber=1&uploadId="+id)
	}

	// The object appears after the write was admitted.
	id := f.beginUpload(key, "late")
	f.want(200, "PUT", "/late", []byte("kept"))
	f.refused("AccessDenied", f.finishUpload(key, "late", id))
	f.archive.onWrite.Store(new(func() error {
		f.archive.onWrite.Store(nil)
		f.want(200, "PUT", "/raced", []byte("kept"))
		return nil
	}))
	f.answers(key, 403, "PUT /raced")
	for _, path := range []string{"/k", "/late", "/raced"} {
		f.holds(path, []byte("kept"))
	}
}

func TestAPublicBucketGivesItsObjectsAndNothingElse(t *testing.T) {
	f := start(t)
	f.want(200, "PUT", "/k", []byte("public"))
	for range 2 {
		f.answers(anyone, 403, "GET /k")
		f.must(f.catalog.Publish(t.Context(), bucket))
		f.answers(anyone, 200, "GET /k", "HEAD /k")
		f.answers(anyone, 206, "GET /k Range bytes=1-2")
		f.answers(anyone, 404, "GET /absent")
		f.answers(anyone, 403, "GET /k?response-content-type=text/html")
		for _, op := range operations {
			r := f.example(op)
			r.Header.Del("Authorization")
			if got := f.send(r); got.StatusCode != 403 && op.name != "GetObject" && op.name != "HeadObject" {
				t.Errorf("%s: %s", op.name, got.Status)
			}
		}
		f.must(f.catalog.RevokeAccessKey(t.Context(), catalog.PublicKey(bucket)))
	}

	f.must(f.catalog.Publish(t.Context(), bucket))
	f.answers(root, 204, "DELETE /k", "DELETE")
	f.answers(root, 200, "PUT", "PUT /k")
	f.answers(anyone, 403, "GET /k")
}

// stoppedClock keeps a gateway's caches fresh for ever.
type stoppedClock struct{ time.Time }

func (c stoppedClock) Now() time.Time            { return c.Time }
func (c stoppedClock) Median() time.Time         { return c.Now() }
func (stoppedClock) Await(context.Context) error { return nil }

func TestABucketThatIsMadeAgainIsPrivateAtEveryGatewayAtOnce(t *testing.T) {
	groups := []*clientv3.Client{ledgertest.Start(t)}
	elsewhere := catalog.New(groups)
	f := start(t, func(o *Options) { o.Catalog = catalog.New(groups).WithClock(stoppedClock{time.Now()}) })
	for _, c := range []struct {
		request   string
		writeOnce bool
	}{{"GET /k", false}, {"HEAD /k", false}, {"GET /absent", false}, {"GET /k", true}} {
		f.must(f.catalog.Publish(t.Context(), bucket))
		f.answers(anyone, 404, "GET /absent")
		f.must(elsewhere.Delete(t.Context(), bucket, "k", catalog.Condition{}))
		f.must(elsewhere.DeleteBucket(t.Context(), bucket))
		f.must(elsewhere.CreateBucket(t.Context(), bucket, c.writeOnce))
		f.want(200, "PUT", "/k", []byte("private"))
		if c.writeOnce {
			go f.catalog.Watch(t.Context())
			f.eventually("reads need no quorum", func() bool { return f.catalog.Final(t.Context(), bucket, "k") != nil })
		}
		f.answers(anyone, 403, c.request)
	}
}

func TestCORS(t *testing.T) {
	f := start(t)
	f.want(200, "PUT", "/k", []byte("private"))
	const page, ask = "https://maps.example.org", " Access-Control-Request-Method "
	f.answers(root, 404, "GET ?cors")
	f.answers(anyone, 403, "OPTIONS /k Origin "+page+ask+"GET")
	put := func(rules ...types.CORSRule) error {
		return second(f.PutBucketCors(t.Context(),
			&sdk.PutBucketCorsInput{Bucket: new(bucket), CORSConfiguration: &types.CORSConfiguration{CORSRules: rules}}))
	}
	rule := types.CORSRule{
		AllowedOrigins: []string{"https://*.example.org"}, AllowedMethods: []string{"GET", "PUT"},
		AllowedHeaders: []string{"range"}, ExposeHeaders: []string{"ETag"}, MaxAgeSeconds: new(int32(60)),
	}
	f.refused("MalformedXML", put(types.CORSRule{AllowedOrigins: []string{}, AllowedMethods: []string{"GET"}}))
	f.refused("MaxMessageLengthExceeded", put(types.CORSRule{AllowedOrigins: []string{strings.Repeat("a", maxCORSBytes)}, AllowedMethods: []string{"GET"}}))
	f.must(put(rule))
	if got, err := f.GetBucketCors(t.Context(), &sdk.GetBucketCorsInput{Bucket: new(bucket)}); err != nil || *got.CORSRules[0].MaxAgeSeconds != 60 {
		t.Fatalf("got %+v, %v", got, err)
	}
	f.answers(anyone, 200, "OPTIONS /k Origin "+page+ask+"PUT Access-Control-Request-Headers Range")
	f.answers(anyone, 400, "OPTIONS /k", "OPTIONS /k Origin "+page)
	f.answers(anyone, 403, "OPTIONS /k Origin "+page+ask+"DELETE", "OPTIONS /k Origin https://example.com"+ask+"GET",
		"OPTIONS /k Origin "+page+ask+"GET Access-Control-Request-Headers x-other", "GET /k Origin "+page)

	told := func(status int, path, origin, want string) {
		t.Helper()
		h := f.want(status, http.MethodGet, path, nil, "Origin", origin).Header
		if got := h.Get("Access-Control-Allow-Origin") + h.Get("Access-Control-Expose-Headers"); got != want || h.Get("Vary") != "Origin" {
			t.Errorf("%s from %q got %v", path, origin, h)
		}
	}
	told(200, "/k", page, page+"ETag")
	told(404, "/absent", page, page+"ETag")
	told(200, "/k", "https://example.com", "")
	told(200, "/k", "", "")
	f.answers(root, 204, "DELETE ?cors")
	told(200, "/k", page, "")
}

func TestABucketThatIsMadeAgainHasNoCORSRulesAtAnyGateway(t *testing.T) {
	const rules = "<CORSConfiguration><CORSRule><AllowedOrigin>*</AllowedOrigin><AllowedMethod>GET</AllowedMethod></CORSRule></CORSConfiguration>"
	const preflight = "OPTIONS /k Origin https://maps.example.org Access-Control-Request-Method GET"
	groups := []*clientv3.Client{ledgertest.Start(t)}
	elsewhere := catalog.New(groups)
	f := start(t, func(o *Options) { o.Catalog = catalog.New(groups).WithClock(stoppedClock{time.Now()}) })
	f.want(200, "PUT", "?cors", []byte(rules))
	f.answers(anyone, 200, preflight)
	f.must(elsewhere.DeleteBucket(t.Context(), bucket))
	f.must(elsewhere.CreateBucket(t.Context(), bucket, false))
	f.answers(anyone, 403, preflight)
}

func TestAPageIsShownAnswersOnlyByTheRulesOfTheBucketThatExists(t *testing.T) {
	const rules = "<CORSConfiguration><CORSRule><AllowedOrigin>*</AllowedOrigin><AllowedMethod>GET</AllowedMethod>" +
		"<ExposeHeader>%s</ExposeHeader></CORSRule></CORSConfiguration>"
	groups := []*clientv3.Client{ledgertest.Start(t)}
	elsewhere := catalog.New(groups)
	f := start(t, func(o *Options) { o.Catalog = catalog.New(groups).WithClock(stoppedClock{time.Now()}) })
	shown := func(want string) {
		t.Helper()
		if h := f.want(404, "GET", "/k", nil, "Origin", "https://maps.example.org").Header; h.Get("Access-Control-Expose-Headers") != want {
			t.Errorf("got %v, want the rule that exposes %q", h, want)
		}
	}
	for _, next := range []string{"", "New", "no bucket"} {
		f.want(200, "PUT", "?cors", fmt.Appendf(nil, rules, "Old"))
		shown("Old")
		f.must(elsewhere.DeleteBucket(t.Context(), bucket))
		if next == "no bucket" {
			shown("")
			break
		}
		f.must(elsewhere.CreateBucket(t.Context(), bucket, false))
		if next != "" {
			f.must(elsewhere.Configure(t.Context(), bucket, func(s *catalog.Settings) { s.CORS = fmt.Sprintf(rules, next) }))
		}
		shown(next)
	}
}

func TestObjectAttributes(t *testing.T) {
	f := start(t)
	get := func(key string, after *string, wanted ...types.ObjectAttributes) *sdk.GetObjectAttributesOutput {
		out, err := f.GetObjectAttributes(t.Context(),
			&sdk.GetObjectAttributesInput{Bucket: new(bucket), Key: &key, ObjectAttributes: wanted, PartNumberMarker: after})
		f.must(err)
		return out
	}
	all := types.ObjectAttributes("").Values()
	etag := f.want(200, "PUT", "/k", nil, "X-Amz-Checksum-Crc32", "AAAAAA==").Header.Get("ETag")
	if a := get("k", nil, all...); quoted(*a.ETag) != etag || *a.ObjectSize != 0 || *a.Checksum.ChecksumCRC32 != "AAAAAA==" || a.ObjectParts != nil {
		t.Errorf("got %+v", a)
	}
	f.must(f.finishUpload(root, "parts", f.beginUpload(root, "parts")))
	if a := get("parts", nil, types.ObjectAttributesObjectParts); a.ETag != nil || *a.ObjectParts.TotalPartsCount != 1 || *a.ObjectParts.Parts[0].Size != 4 {
		t.Errorf("got %+v", a)
	}
	if a := get("parts", new("1"), all...); len(a.ObjectParts.Parts) != 0 {
		t.Errorf("got %+v", a.ObjectParts)
	}
}

// Write-once "binds every key, the root key too, and cannot be undone". An operator sets it before the first object arrives.
func TestAKeyCannotUndoWriteOnceByMakingTheBucketAgain(t *testing.T) {
	f := start(t)
	f.must(f.catalog.SetWriteOnce(t.Context(), bucket))
	key := f.key(map[string]catalog.Access{bucket: write})
	send := func(method, path string, body []byte) reply {
		return f.send(f.sign(f.request(method, path, body), key, time.Now()))
	}
	// It is as good to refuse these as to keep the setting.
	t.Log("removing the bucket:", send("DELETE", "", nil).Status, "; making it:", send("PUT", "", nil).Status)

	if got := send("PUT", "/k", []byte("first")); got.StatusCode != 200 {
		t.Fatalf("the first write got %s", got.Status)
	}
	if got := send("PUT", "/k", []byte("second")); got.StatusCode != 403 {
		t.Errorf("an overwrite in a bucket that was made write-once got %s", got.Status)
	}
	if got := send("DELETE", "/k", nil); got.StatusCode != 403 {
		t.Errorf("a delete in a bucket that was made write-once got %s", got.Status)
	}
}
