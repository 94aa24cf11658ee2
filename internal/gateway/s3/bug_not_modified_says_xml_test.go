package s3

import (
	"testing"

	"github.com/regrow-archive/regrow/internal/testbed/bug"
)

// A cache replaces the headers that it keeps with those of a 304 (RFC 9111, section 4.3.4).
func TestNotModifiedMisdescribesNoObject(t *testing.T) {
	bug.Known(t, "not_modified_says_xml")
	f := start(t)
	etag := f.want(200, "PUT", "/k", []byte("x"), "Content-Type", "image/tiff").Header.Get("ETag")
	c := f.dial(f.request("GET", "/k", nil, "If-None-Match", etag))
	got := f.answerOn(c)
	if kind := got.Header.Get("Content-Type"); got.StatusCode != 304 || kind != "" && kind != "image/tiff" {
		t.Errorf("an image/tiff is answered with %s and Content-Type: %s", got.Status, kind)
	}
}
