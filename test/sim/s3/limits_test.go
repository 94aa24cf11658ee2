package s3_test

import (
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// Names and headers go into labels, verdicts and records, which have limits of their own.
func TestTheLongestKeysAndHeadersAreCopiedAndRestored(t *testing.T) {
	labtest.Simulate(t, fixture.IdlesCheaply, func(t *testing.T, c *labtest.Cluster) {
		header := http.Header{"Content-Disposition": {strings.Repeat("d", 2<<10)}}
		for i := range 128 { // 2 KiB of metadata, and with that the 8 KiB of headers that S3 allows
			header.Set(fmt.Sprintf("X-Amz-Meta-%03d", i), "thirteen long")
		}
		var objects []load.Object
		for i, size := range []int64{0, 1, 1 << 20} {
			o := load.Object{Key: fmt.Sprintf("%02d%s", i, strings.Repeat("é", 511)), Size: size}
			put := load.Request{Method: http.MethodPut, Key: o.Key, Header: header.Clone(), Body: o.Reader(0, size), Size: size}
			c.Must(fixture.SendAndClose(t.Context(), c.Clients[0], put))
			put.Header.Set("X-Amz-Copy-Source", labtest.Bucket+"/"+url.PathEscape(o.Key))
			put.Header.Set("X-Amz-Metadata-Directive", "REPLACE")
			put.Size = 0
			c.Must(fixture.SendAndClose(t.Context(), c.Clients[1], put))
			objects = append(objects, o)
		}
		fixture.EraseMembers(c, "catalog")
		fixture.RestoreMetadata(c, "--no-backup")
		for _, o := range objects {
			c.Eventually("it is restored", func() error { return c.Clients[2].Get(t.Context(), o) })
			answer, err := c.Clients[2].Do(t.Context(), load.Request{Method: http.MethodHead, Key: o.Key})
			c.Must(err)
			for name := range header {
				if got := answer.Header.Get(name); got != header.Get(name) {
					t.Fatalf("an object of %d bytes has %s: %q", o.Size, name, got)
				}
			}
		}
	})
}
