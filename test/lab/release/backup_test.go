package release_test

import (
	"net/http"
	"testing"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
)

// 0.1.0 kept an object's checksum and date only in the catalog. In this recording it took a backup, and was then sent the
// nine digits 123456789 twice, with a checksum of each kind.
func TestAnObjectOfAnEarlierReleaseIsRestoredWithItsChecksum(t *testing.T) {
	c, _ := unpack(t, "testdata/checksums-0.1.0.tar.xz")
	c.Up()
	fixture.EraseMembers(c, "")
	fixture.RestoreMetadata(c)
	for algorithm, want := range map[string]string{ // as 0.1.0 answered
		"CRC32":  "y/Q5Jg== Fri, 08 Jan 2027 09:54:35 GMT",
		"SHA256": "FeKw08M4keuw8e9gnsQZQgwg4yDOlMZfvIwzEkSOsiU= Fri, 08 Jan 2027 09:54:37 GMT",
	} {
		var answer *http.Response
		c.Eventually("", func() (err error) {
			head := load.Request{Method: http.MethodHead, Key: algorithm, Header: http.Header{"X-Amz-Checksum-Mode": {"ENABLED"}}}
			answer, err = c.Clients[0].Do(t.Context(), head)
			return err
		})
		answer.Body.Close()
		if got := answer.Header.Get("X-Amz-Checksum-"+algorithm) + " " + answer.Header.Get("Last-Modified"); got != want {
			t.Errorf("its %s and date were %s, and are %s", algorithm, want, got)
		}
	}
}
