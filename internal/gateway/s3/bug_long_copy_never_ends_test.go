package s3

import (
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/testbed/bug"
)

// The client waits half as long for an answer as the copy takes, and tries twice.
func TestALongCopyEndsForAClientThatGetsNoEarlyAnswer(t *testing.T) {
	bug.Known(t, "long_copy_never_ends")
	const patience = 2 * keepAliveEvery
	f := start(t)
	f.want(200, "PUT", "/k", []byte("scene"))
	f.archive.onRead.Store(new(func(r io.Reader) (io.Reader, error) {
		time.Sleep(2 * patience)
		return r, nil
	}))
	client := &http.Client{Transport: &http.Transport{ResponseHeaderTimeout: patience}}
	for range 2 {
		answer, err := client.Do(f.request("PUT", "/copy", nil, "X-Amz-Copy-Source", bucket+"/k", "User-Agent", "GDAL/3.10.0"))
		if err == nil {
			f.read(answer, nil)
			break
		}
		t.Log(err)
	}
	time.Sleep(2 * patience)
	f.want(200, "HEAD", "/copy", nil)
}
