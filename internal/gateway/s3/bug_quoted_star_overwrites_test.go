package s3

import (
	"testing"

	"github.com/regrow-archive/regrow/internal/testbed/bug"
)

// A client that puts quotes round every tag sends If-None-Match: "*". A read takes that for the wildcard, and so does
// If-Match on a write. So a write must not take it for a tag that no object has, and overwrite.
func TestAQuotedStarProtectsAKeyAsAPlainOneDoes(t *testing.T) {
	bug.Known(t, "quoted_star_overwrites")
	f := start(t)
	f.want(200, "PUT", "/k", []byte("first"))
	f.want(304, "GET", "/k", nil, "If-None-Match", `"*"`)
	f.want(200, "PUT", "/k", []byte("first"), "If-Match", `"*"`)

	if r := f.send(f.request("PUT", "/k", []byte("second"), "If-None-Match", `"*"`)); r.StatusCode < 400 {
		t.Errorf(`a PUT with If-None-Match: "*" over an object got %s`, r.Status)
	}
	f.holds("/k", []byte("first"))
}
