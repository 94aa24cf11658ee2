package s3

import (
	"testing"
	"time"
)

// A client that puts quotes round every tag sends If-None-Match: "*". A read takes that for the wildcard, and so does
// If-Match on a write. So a write must not take it for a tag that no object has, and overwrite.
func TestAQuotedStarProtectsAKeyAsAPlainOneDoes(t *testing.T) {
	f := start(t)
	f.want(200, "PUT", "/k", []byte("first"))
	f.want(304, "GET", "/k", nil, "If-None-Match", `"*"`)
	f.want(200, "PUT", "/k", []byte("first"), "If-Match", `"*"`)

	if r := f.send(f.request("PUT", "/k", []byte("second"), "If-None-Match", `"*"`)); r.StatusCode < 400 {
		t.Errorf(`a PUT with If-None-Match: "*" over an object got %s`, r.Status)
	}
	f.holds("/k", []byte("first"))
}

func TestEveryLineOfAHeaderCounts(t *testing.T) {
	f := start(t)
	twice := func(method string, body []byte, name, one, two string) reply {
		r := f.request(method, "/k", body)
		r.Header[name] = []string{one, two}
		return f.send(f.sign(r, root, time.Now()))
	}
	for _, name := range []string{"Cache-Control", "Content-Encoding", "X-Amz-Meta-Bands"} {
		twice("PUT", []byte("first"), name, "a", "b")
		if got := f.want(200, "HEAD", "/k", nil).Header.Get(name); got != "a,b" {
			t.Errorf("%s was kept as %q", name, got)
		}
	}
	if r := twice("GET", nil, "If-None-Match", `"other"`, "*"); r.StatusCode != 304 {
		t.Errorf("a read got %s", r.Status)
	}
	for _, h := range [][3]string{
		{"If-None-Match", `"other"`, "*"}, {"If-None-Match", "", "*"}, {"If-Match", "", `"other"`},
		{"X-Amz-Checksum-Crc32", "AAAAAA==", "AAAAAQ=="},
	} {
		if r := twice("PUT", nil, h[0], h[1], h[2]); r.StatusCode < 400 {
			t.Errorf("a PUT with %q got %s", h, r.Status)
		}
	}
	if r := twice("PUT", nil, "If-None-Match", "*", "*"); r.StatusCode != 412 {
		t.Errorf("a PUT with one condition, said twice, got %s", r.Status)
	}
	f.want(412, "PUT", "/k", nil, "If-Match", "")
	f.want(412, "PUT", "/k", nil, "If-None-Match", `W/"*"`)
	f.holds("/k", []byte("first"))
}

func TestACopyIsCheckedAgainstAChecksumThatComesWithIt(t *testing.T) {
	f := start(t)
	right := f.want(200, "PUT", "/k", []byte("x"), "X-Amz-Checksum-Algorithm", "CRC32").Header.Get("X-Amz-Checksum-Crc32")
	for _, path := range []string{"/copy?partNumber=1&uploadId=" + f.createUpload("copy", "", "").id, "/copy"} {
		f.want(400, "PUT", path, nil, "X-Amz-Copy-Source", bucket+"/k", "X-Amz-Checksum-Crc32", "AAAAAA==")
		f.want(404, "HEAD", "/copy", nil)
		f.want(200, "PUT", path, nil, "X-Amz-Copy-Source", bucket+"/k", "X-Amz-Checksum-Crc32", right)
	}
}

func TestAnEmptyObjectIsNotTakenForACompletedUpload(t *testing.T) {
	f := start(t)
	f.want(200, "PUT", "/k", nil)
	f.want(404, "POST", "/k?uploadId=", []byte("<C><Part><PartNumber>1</PartNumber><ETag></ETag></Part></C>"))
}

// A cache replaces the headers that it keeps with those of a 304 (RFC 9111, section 4.3.4).
func TestNotModifiedMisdescribesNoObject(t *testing.T) {
	f := start(t)
	etag := f.want(200, "PUT", "/k", []byte("x"), "Content-Type", "image/tiff").Header.Get("ETag")
	c := f.dial(f.request("GET", "/k", nil, "If-None-Match", etag))
	got := f.answerOn(c)
	if kind := got.Header.Get("Content-Type"); got.StatusCode != 304 || kind != "" && kind != "image/tiff" {
		t.Errorf("an image/tiff is answered with %s and Content-Type: %s", got.Status, kind)
	}
}

func TestNotModifiedSaysHowLongToKeepTheObject(t *testing.T) {
	f := start(t)
	const expires = "Fri, 01 Jan 2100 00:00:00 GMT"
	f.want(200, "PUT", "/k", []byte("x"), "Cache-Control", "max-age=60", "Expires", expires)
	for _, method := range []string{"GET", "HEAD"} {
		h := f.want(304, method, "/k", nil, "If-None-Match", "*").Header
		if h.Get("Cache-Control") != "max-age=60" || h.Get("Expires") != expires || h.Get("ETag") == "" {
			t.Errorf("%s: %v", method, h)
		}
	}
}

// minio-go takes one for a sign that the server has answered a plain GET.
func TestAttributesComeWithoutAnETagHeader(t *testing.T) {
	f := start(t)
	f.want(200, "PUT", "/k", nil)
	if h := f.want(200, "GET", "/k?attributes", nil, "X-Amz-Object-Attributes", "ETag").Header; h.Get("ETag") != "" || h.Get("Last-Modified") == "" {
		t.Errorf("got %v", h)
	}
}
