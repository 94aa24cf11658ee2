package s3

import (
	"bytes"
	"testing"
	"time"
)

func TestAHeaderThatAsksForNothingIsAccepted(t *testing.T) {
	f := start(t)
	data := []byte("scene")
	for _, h := range [][]string{
		{"X-Amz-Object-Annotation-Directive", "EXCLUDE"}, {"X-Amz-Object-Annotation-Directive", "COPY"},
		{"X-Amz-Tagging-Directive", "REPLACE"}, {"X-Amz-Not-Invented-Yet-Directive", "EXCLUDE"},
		{"X-Amz-Not-Invented-Yet", ""}, {"X-Amz-Server-Side-Encryption", ""}, {"X-Amz-Grant-Read", ""},
		{"X-Amz-Server-Side-Encryption-Bucket-Key-Enabled", "False"}, {"X-Amz-Storage-Class", "standard"},
		{"X-Amz-Object-Lock-Legal-Hold", "OFF"}, {"X-Amz-Object-Lock-Event-Hold", "OFF"},
		{"X-Amz-Acl", "bucket-owner-read"}, {"X-Amz-Grant-Full-Control", `id="regrow"`},
		{"X-Amz-Expected-Bucket-Owner", "regrow"}, {"X-Amz-Source-Expected-Bucket-Owner", "regrow"},
		{"X-Amz-Object-Ownership", "ObjectWriter"}, {"X-Amz-Bucket-Namespace", "global"},
		{"X-Amz-Cf-Id", "abc"}, {"X-Amz-Request-Id", "abc"}, {"X-Amz-Mfa", "device 123456"},
		{"X-Amz-Tagging-Count", "1"}, {"X-Amz-Mp-Parts-Count", "2"}, {"X-Amz-Expiration", `rule-id="a"`}, {"X-Amz-Bucket-Region", "us-east-1"},
	} {
		f.want(200, "PUT", "/k", data, h...)
		f.want(200, "PUT", "/copy", nil, append(h, "X-Amz-Copy-Source", bucket+"/k")...)
		if got := f.want(200, "GET", "/copy", nil, h...).body; !bytes.Equal(got, data) {
			t.Errorf("with %q the copy is %q", h, got)
		}
		f.want(204, "DELETE", "/copy", nil, h...)
	}
	f.want(200, "PUT", "/k", data, "Content-Range", "bytes 0-4/5")
	f.want(501, "PUT", "/k", data, "Content-Range", "bytes 0-4/6")
	f.answers(root, 200, "GET ?list-type=2 X-Amz-Optional-Object-Attributes RestoreStatus", "GET /k X-Amz-Acl public-read", "HEAD /k X-Amz-New 1")
	f.want(200, "PUT", "-new", []byte("<CreateBucketConfiguration><Tags> </Tags><Location/></CreateBucketConfiguration>"))
	f.want(501, "PUT", "-zonal", []byte("<CreateBucketConfiguration><Location><Name>a</Name></Location></CreateBucketConfiguration>"))
}

func TestAParameterThatAsksForNothingIsAccepted(t *testing.T) {
	f := start(t)
	data := []byte("tile")
	if r := f.send(f.presigned("PUT", "/k?job=7", data, time.Now())); r.StatusCode != 200 {
		t.Fatalf("%s", r.body)
	}
	f.must(f.catalog.Publish(t.Context(), bucket))
	for _, query := range []string{
		"v=3", "_=1700000000", "1700000000", "utm_source=mail&fbclid=", "session=1&location=oslo&prefix=a", "x-amz-cf-id=abc",
		"Expires=1700000000&Signature=abc&Key-Pair-Id=K1&Policy=abc", "x-amz-request-payer=requester", "versionId=null", "partNumber=",
	} {
		signed := f.request("GET", "/k?"+query, nil)
		bare := signed.Clone(t.Context())
		bare.Header.Del("Authorization")
		if a, b := f.send(signed).body, f.send(bare).body; !bytes.Equal(a, data) || !bytes.Equal(b, data) {
			t.Errorf("?%s gives %s, and without a key %s", query, a, b)
		}
	}
	f.answers(root, 200, "GET ?list-type=2&marker=&_=1", "HEAD ?v=3", "GET /k?annotation&max-annotation-results=5")
	f.answers(root, 204, "DELETE /k?job=7")
	for name, listed := range map[string]bool{region: true, "": true, "eu-north-1": false} {
		r := f.request("GET", "?bucket-region="+name, nil)
		r.URL.Path = "/"
		if got := f.send(f.sign(r, root, time.Now())); got.StatusCode != 200 || bytes.Contains(got.body, []byte(bucket)) != listed {
			t.Errorf("the buckets of region %q: %s", name, got.body)
		}
	}
}

func TestWhatWouldNotBeDoneIsNeverIgnored(t *testing.T) {
	f := start(t)
	f.want(200, "PUT", "/k", []byte("kept"))
	f.answers(root, 501,
		"PUT /k?notInventedYet", "DELETE /k?notInventedYet&name=a", "DELETE ?notInventedYet", "PUT /k?acl=true", "DELETE ?replication=1",
		"PUT /k?annotation&annotationName=a", "GET /k?annotation&annotationName=a", "DELETE /k?annotation&annotationName=a", "PUT /k?renameObject",
		"DELETE /?uploadId=1", "DELETE /k?uploadid=1", "DELETE /k?version_id=7", "PUT /k?upload-id=1&part-number=1", "PUT /k?partNumber=",
		"PUT /k?x-amz-meta-by=ana", "PUT /k?x-amz-acl=public-read", "PUT /k?x-amz-acl=public-read&X-Amz-Signature=",
		"GET /k?acl", "HEAD /k?tagging", "GET /k?torrent=1", "GET /k?versionid=7", "GET ?start-after=a", "GET ?list-type=2&marker=a", "GET ?metrics&id=1",
		"PUT /k X-Amz-Not-Invented-Yet false", "PUT /k X-Amz-Not-Invented-Yet-Directive MERGE", "DELETE /k X-Amz-If-Match-Size 1",
		"GET /k X-Amz-Expected-Bucket-Owner 111122223333", "GET /k X-Amz-Server-Side-Encryption-Customer-Algorithm AES256",
	)
	f.want(501, "DELETE", "/k", nil, "X-Amz-If-Match-Size", "")
	f.want(501, "PUT", "/k", nil, "X-Amz-Write-Offset-Bytes", "")
	f.holds("/k", []byte("kept"))
}

func TestEveryRefusalNamesTheRegion(t *testing.T) {
	const own = "tidewater-1"
	f := start(t, func(o *Options) { o.Region = own })
	for _, path := range []string{"", "/k"} {
		for _, method := range []string{"HEAD", "GET"} {
			elsewhere, bare := f.request(method, path, nil), f.request(method, path, nil)
			bare.Header.Del("Authorization")
			for status, r := range map[int]reply{400: f.send(elsewhere), 403: f.send(bare)} {
				if named := r.Header.Get("X-Amz-Bucket-Region"); r.StatusCode != status || named != own {
					t.Errorf("%s %s: %s names the region %q", method, path, r.Status, named)
				}
			}
		}
	}
}
